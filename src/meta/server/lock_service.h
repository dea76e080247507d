#pragma once

#include <list>
#include <map>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Tests file locks and lets clients wait for them. Taking a lock is a mutation; all state here is advice that only
// saves log entries and orders the waiters.
class LockService {
 public:
  explicit LockService(LeaderCore& core) : core_(core), locks_(core.GetLocks()) {}

  Task<Result<pb::TestLockResponse>> Test(const CallContext& context, const pb::TestLockRequest& request);
  void HandleApplied(const pb::Command& command, const Effects& effects);

 private:
  // A waiter that was told to try. Conflicting waiters go on waiting until it has, so that one release costs one log
  // entry instead of one for each waiter.
  struct Turn {
    uint64_t session_id = 0;
    pb::FileLock lock;
    TimePoint expiry;
  };
  struct WaitQueue {
    size_t waiter_count = 0;
    std::list<Turn> turns;
    Notifier changed;
  };

  // Returns false at `deadline`.
  Task<bool> WaitForTurn(const pb::TestLockRequest& request, TimePoint deadline);

  LeaderCore& core_;
  const LockStore& locks_;
  std::map<Fid, WaitQueue> queues_;
};

}  // namespace firn::meta
