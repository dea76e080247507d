#pragma once

#include <vector>

#include "cluster/service.h"
#include "io/future.h"
#include "io/task_scope.h"

namespace firn {

// Runs tasks on the other event loops of a server. Any reactor may call.
class ReactorRunner {
 public:
  explicit ReactorRunner(Environment& environment) : environment_(environment), scopes_(environment.reactors.size()) {}

  // Runs `task` on the event loop of reactor `index`, and resumes on the caller's. Cancelling does not cancel `task`.
  template <typename T>
  Task<T> RunOnReactor(size_t index, Task<T> task) {
    Future<T> future;
    environment_.reactors[index].loop->Post(
        [this, index, report = ReportToLoop(std::move(task), EventLoop::GetCurrent(), future)]() mutable {
          scopes_[index].Spawn(std::move(report));
        });
    co_return co_await future.Take();
  }

 private:
  template <typename T>
  static Task<> ReportToLoop(Task<T> task, EventLoop& loop, Future<T> future) {
    T value = co_await task;
    loop.Post([future = std::move(future), value = std::move(value)]() mutable { future.Set(std::move(value)); });
  }

  Environment& environment_;
  std::vector<TaskScope> scopes_;  // Each is touched only by its own event loop.
};

}  // namespace firn
