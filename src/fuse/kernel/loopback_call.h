#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>

#include "common/function.h"
#include "io/task.h"

namespace firn {

class WorkerPool;

// System calls that the mount makes on its own file system, for what FUSE has no notification.
class LoopbackCall {
 public:
  // Such a call changes nothing, whichever process answers its requests.
  static LoopbackCall CreateLockProbe() {
    LoopbackCall call;
    call.is_lock_probe_ = true;
    return call;
  }

  // Runs `call` on a new thread that has no descriptors and its own working directory. `call` returns whether it has
  // succeeded, and Run returns 0 or the errno. Waits for kernel locks, without a timeout.
  Task<int> Run(Function<bool()> call) const;
  // The same for a `call` that may wait for another LoopbackCall, and so must not occupy a worker of their common pool.
  Task<int> Run(Function<bool()> call, WorkerPool& pool) const;

  // Whether the request of `thread` belongs to this call.
  bool IsThread(pid_t thread) const { return *thread_ == thread; }
  // Any thread may call.
  static bool IsThreadOfAnyCall(pid_t thread);

  // For the calls of the current event loop, except lock probes. One runs until both its thread and its task have
  // ended.
  static bool IsAnyRunning();

 private:
  bool is_lock_probe_ = false;
  std::shared_ptr<std::atomic<pid_t>> thread_ = std::make_shared<std::atomic<pid_t>>(-1);
};

}  // namespace firn
