#include "fuse/kernel/loopback_call.h"

#include <mutex>

#include <absl/container/flat_hash_set.h>

#include "runtime/kernel.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

// Not the shared pool: these calls wait for kernel locks whose holders need that pool for their replies.
WorkerPool& GetLoopbackCallPool() {
  static auto* const pool = new WorkerPool("firn-loopback", 256);
  return *pool;
}

struct RunningThreads {
  std::mutex mutex;
  absl::flat_hash_set<pid_t> ids;
  std::atomic<bool> is_empty = true;

  void SetRunning(pid_t thread, bool is_running) {
    const std::lock_guard lock(mutex);
    is_running ? void(ids.insert(thread)) : void(ids.erase(thread));
    is_empty = ids.empty();
  }
};

// Never destroyed, because workers can outlive main.
RunningThreads& GetRunningThreads() {
  static auto* const threads = new RunningThreads;
  return *threads;
}

}  // namespace

bool LoopbackCall::IsThreadOfAnyCall(pid_t thread) {
  RunningThreads& threads = GetRunningThreads();
  if (threads.is_empty) return false;
  const std::lock_guard lock(threads.mutex);
  return threads.ids.contains(thread);
}

Task<int> LoopbackCall::Run(Function<bool()> call) const { return Run(std::move(call), GetLoopbackCallPool()); }

Task<int> LoopbackCall::Run(Function<bool()> call, WorkerPool& pool) const {
  return pool.Run([call = std::move(call), thread = thread_]() mutable {
    return GetKernel().RunOnPrivateThread([&](pid_t private_thread) {
      *thread = private_thread;
      GetRunningThreads().SetRunning(private_thread, true);
      const bool has_succeeded = call();
      const int error_number = errno;
      GetRunningThreads().SetRunning(private_thread, false);
      errno = error_number;
      *thread = -1;
      return has_succeeded;
    });
  });
}

}  // namespace firn
