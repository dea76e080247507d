#include "runtime/worker_pool.h"

#include <atomic>
#include <condition_variable>

#include "runtime/adaptive_poller.h"
#include "runtime/loop_thread.h"

namespace firn {

struct WorkerPool::Worker : std::enable_shared_from_this<Worker> {
  explicit Worker(Duration poll_duration) : poller(poll_duration) {}

  AdaptivePoller poller;
  std::atomic<bool> is_signaled = false;  // Set under the pool's mutex, after `job`.
  Function<void()> job;
  std::condition_variable wakeup;
  std::thread thread;
};

WorkerPool::WorkerPool(std::string name, size_t max_thread_count, Duration poll_duration, Duration idle_timeout)
    : name_(std::move(name)),
      max_thread_count_(max_thread_count),
      poll_duration_(poll_duration),
      idle_timeout_(idle_timeout) {}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    for (Worker* worker : idle_workers_) {
      worker->is_signaled = true;
      worker->wakeup.notify_one();
    }
  }
  for (const auto& worker : workers_) worker->thread.join();
}

void WorkerPool::Submit(Function<void()> job) {
  if (GetKernel().TakeJob(job)) return;
  std::unique_lock lock(mutex_);
  if (!idle_workers_.empty()) {
    // The worker may run the job and exit before the notification.
    const std::shared_ptr<Worker> worker = idle_workers_.back()->shared_from_this();
    idle_workers_.pop_back();
    worker->job = std::move(job);
    worker->is_signaled = true;
    lock.unlock();
    worker->wakeup.notify_one();
    return;
  }
  queued_jobs_.push_back(std::move(job));
  if (workers_.size() < max_thread_count_) {
    Worker& worker = *workers_.emplace_back(std::make_shared<Worker>(poll_duration_));
    worker.thread = StartThread(name_, [this, owner = worker.shared_from_this()] { RunWorker(*owner); });
  }
}

void WorkerPool::RunWorker(Worker& worker) {
  while (Function<void()> job = TakeJob(worker)) job();
}

Function<void()> WorkerPool::TakeJob(Worker& worker) {
  {
    const std::lock_guard lock(mutex_);
    if (!queued_jobs_.empty()) {
      Function<void()> job = std::move(queued_jobs_.front());
      queued_jobs_.pop_front();
      return job;
    }
    if (is_stopping_) return nullptr;
    worker.is_signaled = false;
    idle_workers_.push_back(&worker);
  }
  const auto is_signaled = [&] { return worker.is_signaled.load(); };
  worker.poller.Wait(is_signaled, [&] {
    std::unique_lock lock(mutex_);
    while (!worker.wakeup.wait_for(lock, idle_timeout_, is_signaled)) {
      if (workers_.size() > 1) return RemoveIdleWorker(worker);
    }
  });
  return std::exchange(worker.job, nullptr);
}

void WorkerPool::RemoveIdleWorker(Worker& worker) {
  worker.thread.detach();  // Once it releases `mutex_`, the thread uses only `worker`, of which it is an owner.
  std::erase(idle_workers_, &worker);
  std::erase(workers_, worker.shared_from_this());
}

WorkerPool& GetSharedWorkerPool() {
  static auto* const pool = new WorkerPool("firn-worker", 256);
  return *pool;
}

}  // namespace firn
