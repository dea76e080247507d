#pragma once

#include <map>

#include "client/session_pool.h"
#include "sim/cluster/application.h"

namespace firn::sim {

// The locks that workers have been granted and have not begun to release, by session.
using HeldLocks = std::map<uint64_t, pb::FileLock>;

// Takes and releases random file locks on the root directory, in a session of its own. It checks that no two live
// sessions ever hold locks that conflict.
class LockWorker {
 public:
  // Runs in the process of `router` until `is_stopping`.
  LockWorker(RunContext& context, ShardRouter& router, HeldLocks& held_locks, const bool& is_stopping);

 private:
  Task<> RunRounds();
  Task<Result<pb::MutateResponse>> SetLock(pb::FileLock lock);
  void CheckExclusion(uint64_t session_id, const pb::FileLock& lock) const;

  RunContext& context_;
  HeldLocks& held_locks_;
  const bool& is_stopping_;
  const ClientOptions options_;
  SessionPool sessions_;
  TaskScope tasks_;
};

}  // namespace firn::sim
