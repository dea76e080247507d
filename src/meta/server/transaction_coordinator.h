#pragma once

#include <set>
#include <vector>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Drives the changes that span shards, by two-phase commit with presumed abort.
//
// The order of waits is what rules out deadlock: first the directory-move lock, if a directory changes its parent;
// then the other shards' intents in ascending order, each shard's all at once; then this shard's steps, whose log
// entry is also the decision.
class TransactionCoordinator {
 public:
  explicit TransactionCoordinator(LeaderCore& core);

  bool NeedsTransaction(const Steps& steps) const;

  // Prepares the remote steps of `command`, and proposes it with the local ones. After an error nothing changed.
  Task<Result<LeaderCore::Applied>> Run(pb::Command& command);

  Task<Result<pb::ResolveResponse>> Resolve(const CallContext& context, const pb::ResolveRequest& request);

 private:
  struct Transaction {
    pb::PrepareRequest prepare;  // Carries the facts from shard to shard.
    pb::Decision decision;
    TimePoint deadline;
  };

  // Leaves the local steps in `steps`.
  Task<Status> PrepareRemoteSteps(Transaction& transaction, Steps& steps);
  Task<Status> Prepare(Transaction& transaction, ShardId shard, Steps steps);
  Task<Status> CheckForLoop(Transaction& transaction, const pb::Step::ChangeLinks& move);

  // Participants learn of a commit only once `change` is visible: until then a client may still cache this shard's
  // half of the old state.
  Task<> Commit(pb::Decision decision, std::shared_ptr<PendingChange> change);
  Task<> FinishIntent(pb::IntentId intent, bool commit);
  Task<> ForgetDecisions();

  LeaderCore& core_;
  uint64_t last_sequence_ = 0;
  std::set<uint64_t> undecided_sequences_;
  pb::TransactionList finished_transactions_;
  Notifier transaction_finished_;
  TaskScope tasks_;
};

}  // namespace firn::meta
