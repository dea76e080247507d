#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "io/future.h"
#include "runtime/kernel.h"
#include "runtime/system_loop.h"

namespace firn {

// Threads for blocking calls, started on demand. The most recently used thread gets the next job, because it may still
// be polling and so need no wakeup. A thread exits after `idle_timeout` without a job, which frees its stack and its
// allocator cache, unless it is the only one. Destruction waits for all submitted jobs.
class WorkerPool {
 public:
  WorkerPool(std::string name, size_t max_thread_count, Duration poll_duration = Duration::zero(),
             Duration idle_timeout = 10s);
  ~WorkerPool();

  // Any thread may call.
  void Submit(Function<void()> job);

  // Runs `function` on a worker and resumes on the calling loop with its result, which must not be void. If the task is
  // cancelled, `function` still runs, so it must own all that it uses.
  template <typename Callable>
  Task<std::invoke_result_t<Callable>> Run(Callable function) {
    co_return co_await Start(std::move(function)).Take();
  }

  template <typename Callable>
  Future<std::invoke_result_t<Callable>> Start(Callable function) {
    Future<std::invoke_result_t<Callable>> future;
    if (GetKernel().IsSimulated()) {
      Submit([future, function = std::move(function)]() mutable { future.Set(function()); });
      return future;
    }
    Submit([future, inbox = SystemLoop::GetCurrent().GetInbox(), function = std::move(function)]() mutable {
      inbox->Post([future = std::move(future), result = function()]() mutable { future.Set(std::move(result)); });
    });
    return future;
  }

 private:
  struct Worker;

  void RunWorker(Worker& worker);
  // Returns an empty function if the thread must exit.
  Function<void()> TakeJob(Worker& worker);
  // The caller holds `mutex_`.
  void RemoveIdleWorker(Worker& worker);

  const std::string name_;
  const size_t max_thread_count_;
  const Duration poll_duration_;
  const Duration idle_timeout_;
  std::mutex mutex_;
  std::deque<Function<void()>> queued_jobs_;
  std::vector<std::shared_ptr<Worker>> workers_;
  std::vector<Worker*> idle_workers_;
  bool is_stopping_ = false;
};

// The process's pool for occasional blocking calls. It has up to 256 threads and is never destroyed.
WorkerPool& GetSharedWorkerPool();

// See WorkerPool::Run.
template <typename Callable>
Task<std::invoke_result_t<Callable>> RunBlocking(Callable function) {
  return GetSharedWorkerPool().Run(std::move(function));
}

// Returns no value if `deadline` passes first.
template <typename Callable>
Task<std::optional<std::invoke_result_t<Callable>>> RunBlockingUntil(TimePoint deadline, Callable function) {
  return GetSharedWorkerPool().Start(std::move(function)).TakeUntil(deadline);
}

}  // namespace firn
