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

// The loop of each call. The simulator has several on one thread.
using CallToken = std::shared_ptr<const EventLoop*>;
thread_local std::vector<CallToken::weak_type> running_calls;

Task<int> AwaitCall(Task<int> result, CallToken /*token*/) { co_return co_await result; }

}  // namespace

bool LoopbackCall::IsThreadOfAnyCall(pid_t thread) {
  RunningThreads& threads = GetRunningThreads();
  if (threads.is_empty) return false;
  const std::lock_guard lock(threads.mutex);
  return threads.ids.contains(thread);
}

bool LoopbackCall::IsAnyRunning() {
  return std::ranges::any_of(running_calls, [](const CallToken::weak_type& call) {
    const CallToken token = call.lock();
    return token && *token == &EventLoop::GetCurrent();
  });
}

Task<int> LoopbackCall::Run(Function<bool()> call) const { return Run(std::move(call), GetLoopbackCallPool()); }

Task<int> LoopbackCall::Run(Function<bool()> call, WorkerPool& pool) const {
  const CallToken token = std::make_shared<const EventLoop*>(&EventLoop::GetCurrent());
  std::erase_if(running_calls, [](const auto& entry) { return entry.expired(); });
  if (!is_lock_probe_) running_calls.push_back(token);
  auto run_call = [call = std::move(call), thread = thread_, token = token]() mutable {
    const CallToken held_token = std::move(token);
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
  };
  return AwaitCall(pool.Run(std::move(run_call)), token);
}

}  // namespace firn
