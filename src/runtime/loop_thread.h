#pragma once

#include <future>
#include <string>
#include <thread>

#include "runtime/system_loop.h"

namespace firn {

// A SystemLoop on a thread of its own, which blocks all signals. Destruction stops the loop and joins the thread; first
// destroy the objects that belong to the loop, with RunFunction.
class LoopThread {
 public:
  explicit LoopThread(std::string name = "firn-loop", LoopOptions options = {});
  ~LoopThread();

  SystemLoop& GetLoop() { return *loop_; }

  // Runs `function` on the loop and blocks until it returns. Any other thread may call.
  template <typename Callable>
  std::invoke_result_t<Callable> RunFunction(Callable function) {
    std::packaged_task<std::invoke_result_t<Callable>()> job(std::move(function));
    auto result = job.get_future();
    loop_->Post(std::move(job));
    return result.get();
  }

  // Runs `task` on the loop and blocks until it has finished. Any other thread may call. A coroutine's body does not
  // start before it is awaited, so the caller can create `task` on its own thread.
  template <typename T>
  T RunTask(Task<T> task) {
    internal::ResultSlot<T> result;
    std::promise<void> promise;
    const std::future<void> finished = promise.get_future();
    // The promise is set from a later callback, when the task's frame no longer refers to the caller's arguments.
    auto on_done = [this, promise = std::move(promise)]() mutable {
      loop_->Post([promise = std::move(promise)]() mutable { promise.set_value(); });
    };
    Spawn(internal::StoreResultAndCall(std::move(task), result, std::move(on_done)));
    finished.wait();
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // Starts `task` on the loop. Any thread may call. The task is cancelled if it still runs when the thread stops.
  void Spawn(Task<> task);

 private:
  SystemLoop* loop_ = nullptr;
  TaskScope* tasks_ = nullptr;
  std::thread thread_;
};

// Starts a thread that has the name `name` and blocks all signals.
std::thread StartThread(std::string name, Function<void()> body);

}  // namespace firn
