#pragma once

#include <optional>

#include <absl/cleanup/cleanup.h>

#include "io/future.h"
#include "io/task_scope.h"

namespace firn {

// Bounds the number of tasks that run at once.
class ConcurrencyLimit {
 public:
  explicit ConcurrencyLimit(size_t max_count) : max_count_(max_count) {}

  template <typename T>
  Task<T> Run(Task<T> task) {
    while (count_ >= max_count_) co_await task_ended_.Wait();
    ++count_;
    const absl::Cleanup release = [this] {
      --count_;
      task_ended_.NotifyAll();
    };
    co_return co_await task;
  }

 private:
  const size_t max_count_;
  size_t count_ = 0;
  Notifier task_ended_;
};

// Cancels `task` and returns no value if it has not ended after `timeout`.
template <typename T>
Task<std::optional<T>> RunWithTimeout(Task<T> task, Duration timeout) {
  const Future<T> result;
  TaskScope scope;
  scope.Spawn([](Task<T> inner, Future<T> output) -> Task<> { output.Set(co_await inner); }(std::move(task), result));
  co_return co_await result.TakeUntil(GetNow() + timeout);
}

}  // namespace firn
