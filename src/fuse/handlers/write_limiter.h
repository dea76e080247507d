#pragma once

#include "fuse/callers/fault_suspender.h"
#include "fuse/handlers/open_file.h"

namespace firn {

// The kernel holds the inode's lock for all requests of a write(2). This limits what the whole call may take; see
// InodeLockMonitor.
class WriteLimiter {
 public:
  WriteLimiter(const ClusterConfig& config, FaultSuspender& faults, OpenFileTable& files)
      : config_(config), faults_(faults), files_(files) {}

  // Whether the throttle may delay this request.
  Task<bool> MayDelayWrite(const Request& request, fuse_file_info info, uint64_t offset, size_t length);
  // Whether a short count is to end the system call, for another call that waits for the lock.
  Task<bool> ShouldEndWriteCall(const Request& request, fuse_file_info info, size_t length);
  // Moves the system call to the end of the lock's queue, for another call that has waited too long in it. If it
  // returns true, the request must fail with ESTALE. With `may_end_call`, the result may be a short count instead.
  Task<bool> RestartWriteCall(const Request& request, fuse_file_info info, size_t length, bool may_end_call);

 private:
  // After kMaxWriteRestartCount restarts a thread is exempt for this time, so that waiters cannot starve it.
  static constexpr Duration kWriteRestartInterval = 3s;
  // A restarted thread can take the lock again before the woken waiter has a CPU.
  static constexpr int kMaxWriteRestartCount = 8;
  static constexpr size_t kMaxRestartedThreadCount = 16384;

  const ClusterConfig& config_;
  FaultSuspender& faults_;
  OpenFileTable& files_;
  ExpiringMap<pid_t, int> restarted_writers_{kMaxRestartedThreadCount, kWriteRestartInterval};
};

}  // namespace firn
