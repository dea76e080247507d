#include "io/task_scope.h"

namespace firn {

// A coroutine that is listed in its scope from creation until its frame is destroyed.
struct TaskScope::RootTask {
  struct promise_type : PooledFrame {
    promise_type(TaskScope& owner, Task<>& /*task*/) : scope(owner) {
      entry.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.tasks_.push_back(entry);
    }
    ~promise_type() {
      scope.tasks_.erase(scope.tasks_.iterator_to(entry));
      scope.task_finished_.NotifyAll();
    }

    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    TaskScope& scope;
    Entry entry;
  };
};

TaskScope::RootTask TaskScope::RunRoot(Task<> task) {
  // As a local, the task is destroyed before the promise reports its end.
  Task<> running = std::move(task);
  co_await running;
}

void TaskScope::Spawn(Task<> task) { RunRoot(std::move(task)); }

void TaskScope::CancelAll() {
  while (!tasks_.empty()) tasks_.back().handle.destroy();
}

Task<> TaskScope::WaitUntilAtMost(size_t count) {
  while (tasks_.size() > count) co_await task_finished_.Wait();
}

}  // namespace firn
