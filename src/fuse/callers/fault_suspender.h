#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "client/expiring_map.h"
#include "fuse/callers/thread_status.h"
#include "io/task_scope.h"
#include "runtime/worker_pool.h"

namespace firn {

// Makes a read of released data into the page cache wait for the restore without holding any kernel lock. The read
// still fails at once, but the thread has been asked to stop with PTRACE_INTERRUPT. The kernel then abandons a page
// fault instead of raising SIGBUS, and the thread repeats the instruction when it is detached. A system call such as
// sendfile that has failed without effect is restarted. See journal/page-faults.md.
class FaultSuspender {
 public:
  explicit FaultSuspender(Client& client) : client_(client) {}

  // The error of such a read. It makes copy tools fall back to read(2) if the thread cannot be traced.
  static constexpr int kErrorNumber = EINVAL;

  // Call it before failing a read by `thread`. Returns false unless that is a fault in user mode or a system call that
  // can be restarted, and the thread can be traced.
  Task<bool> Suspend(pid_t thread, FileHandle file) { return StopThread(thread, file, /*allows_faults=*/true); }

  // Call it before failing a request with ESTALE. The thread then repeats its page fault or its system call at once.
  // Returns false if it cannot. Unless `allows_faults`, the thread must be in a system call.
  Task<bool> Restart(pid_t thread, bool allows_faults) { return StopThread(thread, std::nullopt, allows_faults); }

  // Call it before failing a lookup with ENOMEM, which keeps the dentry. As Restart otherwise.
  Task<bool> RestartPathWalk(pid_t thread);

  // The error of the restore for which `thread` has just waited. Its repeated read must then fail.
  Status GetRestoreError(pid_t thread, FileHandle file);

  // While it is false, stopped threads go on at once, and repeat their faults or calls.
  void SetWaiting(bool is_waiting) { is_waiting_ = is_waiting; }
  bool IsTracing(pid_t thread) const { return tracers_.contains(thread); }
  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }
  void Transfer(auto& archive) { archive(failures_); }

 private:
  using FailureCheck = bool (*)(pid_t thread, const SystemCall& call);

  static constexpr size_t kMaxFailureCount = 65536;
  static constexpr Duration kFailureLifetime = 1s;

  // The thread waits until `file` is resident, if that is set.
  Task<bool> StopThread(pid_t thread, std::optional<FileHandle> file, bool allows_faults);
  Task<bool> StartTracing(pid_t thread, std::optional<FileHandle> file, SystemCall call, FailureCheck check_failure);
  Task<> TraceThread(pid_t thread, std::optional<FileHandle> file, SystemCall call, FailureCheck check_failure,
                     Future<bool> is_interrupted);
  Task<> ConfirmTracing(pid_t thread, Future<bool> is_interrupted);
  // Returns the signal to deliver at the detach, or 0. Unset if the thread has exited.
  Task<std::optional<intptr_t>> HoldThread(pid_t thread, std::optional<FileHandle> file, SystemCall call,
                                           FailureCheck check_failure);
  Task<> WaitUntilResident(pid_t thread, FileHandle file, Notifier& finished);

  Client& client_;
  bool is_waiting_ = true;
  // By traced thread. PTRACE_SEIZE waits for an execve in the same process, which may be waiting for a restore.
  absl::flat_hash_map<pid_t, std::shared_ptr<WorkerPool>> tracers_;
  ExpiringMap<std::pair<pid_t, FileHandle>, std::pair<TimePoint, Status>> failures_{kMaxFailureCount, kFailureLifetime};
  TaskScope tasks_;
};

}  // namespace firn
