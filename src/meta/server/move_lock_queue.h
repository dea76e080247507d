#pragma once

#include <map>
#include <set>
#include <utility>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Decides which prepare takes the directory-move lock next: the one whose call began first. The lock is an intent, and
// this order is only the leader's soft state, on which no result depends.
//
// A lock is exclusive only for kExclusiveDuration, because its coordinator may have lost its majority. The next lock
// then coexists with it, and its response names the earlier lock's directory. See CheckForLoop for why that is safe.
class MoveLockQueue {
 public:
  static constexpr Duration kExclusiveDuration = 2s;

  explicit MoveLockQueue(LeaderCore& core) : core_(core) {}

  // Like PrepareIntent. Fails with BUSY before the attempt of the caller would time out; the ticket of a repeat
  // restores its position.
  Task<Result<pb::PrepareResponse>> Acquire(pb::Command& command);

  // Call this just before `finish` is proposed. If it ends the lock, the next prepare follows it in the log at once.
  void HandleFinish(const pb::FinishIntent& finish);

  static bool IsMoveLock(const pb::PrepareRequest& prepare);

 private:
  using Position = std::pair<TimePoint /*start of the call*/, uint64_t /*arrival sequence*/>;

  bool MayPropose(const pb::PrepareRequest& prepare, Position position) const;

  LeaderCore& core_;
  std::set<Position> waiters_;
  uint64_t last_sequence_ = 0;
  int proposal_count_ = 0;
  uint64_t released_intent_ = 0;
  uint64_t newest_intent_ = 0;  // The last lock that this leader has granted, if any.
  TimePoint exclusive_end_ = GetNow() + kExclusiveDuration;
  uint64_t reserved_ticket_id_ = 0;
  TimePoint reservation_end_ = TimePoint::min();
  std::map<ShardId, uint64_t> coordinator_terms_;
  Notifier changed_;
};

}  // namespace firn::meta
