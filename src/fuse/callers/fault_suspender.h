#pragma once

#include "client/client.h"
#include "client/expiring_map.h"
#include "io/task_scope.h"
#include "runtime/worker_pool.h"

namespace firn {

// Makes a page fault on released data wait for the restore without holding any kernel lock. The read still fails at
// once, but the thread has been asked to stop with PTRACE_INTERRUPT, so the kernel abandons the fault instead of
// raising SIGBUS. When the thread is detached it repeats the instruction. See journal/page-faults.md.
class FaultSuspender {
 public:
  explicit FaultSuspender(Client& client) : client_(client) {}

  // Call it before failing a page-fill read by `thread`. Returns false unless that is a fault in user mode and the
  // thread can be traced.
  Task<bool> Suspend(pid_t thread, FileHandle file);

  // Whether the restore for which `thread` has just waited failed. Its repeated fault must then get SIGBUS.
  bool HasRestoreFailed(pid_t thread, FileHandle file);

 private:
  static constexpr size_t kMaxFailureCount = 65536;
  static constexpr Duration kFailureLifetime = 1s;

  Task<> TraceThread(pid_t thread, FileHandle file, Future<bool> is_interrupted);
  Task<> HoldThread(pid_t thread, FileHandle file);
  Task<> WaitUntilResident(pid_t thread, FileHandle file, Notifier& finished);

  Client& client_;
  ExpiringMap<std::pair<pid_t, FileHandle>, TimePoint> failure_expiries_{kMaxFailureCount, kFailureLifetime};
  // Not the event loop: PTRACE_SEIZE waits for an execve in the same process, which may be waiting for this mount.
  WorkerPool tracer_{"firn-tracer", 1};
  TaskScope tasks_;
};

}  // namespace firn
