#pragma once

#include <coroutine>
#include <cstddef>
#include <optional>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// Owns background tasks and cancels them when it is destroyed. Declare it as the last member of its class, so that
// the tasks end before the members that they use. A task must not cancel the scope that runs it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` now, up to its first suspension.
  void Spawn(Task<> task);
  void CancelAll();

  size_t GetTaskCount() const { return tasks_.size(); }

  // Waits until at most `count` tasks remain: 0 to join, or N - 1 before a Spawn to keep N in flight.
  Task<> WaitUntilAtMost(size_t count);

 private:
  struct RootTask;
  struct Entry : boost::intrusive::list_base_hook<> {
    std::coroutine_handle<> handle;
  };

  RootTask RunRoot(Task<> task);

  Notifier task_finished_;
  boost::intrusive::list<Entry> tasks_;
};

namespace internal {

template <typename T>
Task<> StoreResult(Task<T> task, std::optional<T>& slot) {
  slot.emplace(co_await task);
}

}  // namespace internal

// Runs `tasks` concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> WhenAll(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.Spawn(internal::StoreResult(std::move(tasks[index]), slots[index]));
  }
  co_await scope.WaitUntilAtMost(0);
  std::vector<T> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

}  // namespace firn
