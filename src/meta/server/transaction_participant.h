#pragma once

#include <set>

#include "meta/server/leader_core.h"
#include "meta/server/move_lock_queue.h"

namespace firn::meta {

// Proposes command.prepare(), and votes once the intent is durable and no client caches what it covers. After an error
// this call has made no intent; BUSY means that a prepare with no_wait met another intent.
Task<Result<pb::PrepareResponse>> PrepareIntent(LeaderCore& core, pb::Command& command);

// Takes and ends this shard's intents for transactions that other leaders drive.
class TransactionParticipant {
 public:
  explicit TransactionParticipant(LeaderCore& core);

  Task<Result<pb::PrepareResponse>> Prepare(const CallContext& context, pb::PrepareRequest& request);
  // Repeats the vote of an earlier Prepare, or fails with NOT_FOUND.
  Task<Result<pb::PrepareResponse>> FindIntent(const CallContext& context, const pb::PrepareRequest& request);
  Task<Result<pb::Empty>> Finish(const CallContext& context, const pb::FinishIntent& request);
  // For the loop check of a directory's move. Waits for no intent on a name in the directory. STALE if it is absent.
  Task<Result<pb::GetParentResponse>> GetParent(const CallContext& context, const pb::GetParentRequest& request);

 private:
  // Asks the coordinators of old intents whether they still know them, since a coordinator that fails before its
  // decision leaves no record.
  Task<> ResolveOldIntents();
  Task<> Resolve(uint64_t index, pb::TransactionId transaction);

  LeaderCore& core_;
  MoveLockQueue move_lock_queue_;
  std::set<uint64_t> resolving_intents_;
  TaskScope tasks_;
};

}  // namespace firn::meta
