#pragma once

#include <atomic>
#include <memory>

#include <absl/cleanup/cleanup.h>

#include "runtime/worker_pool.h"

namespace firn {

using CancellationFlag = std::atomic<bool>;

// Threads for the calls of a back end, which may block for hours and so stay out of the shared pool.
class BlockingCalls {
 public:
  // Runs `function(flag)` on a thread. The flag is set when the task is cancelled, and `function` should then return.
  template <typename Callable>
  Task<std::invoke_result_t<Callable, const CancellationFlag&>> Run(Callable function) {
    const auto flag = std::make_shared<CancellationFlag>(false);
    const absl::Cleanup cancel = [flag] { *flag = true; };
    co_return co_await pool_.Run([flag, function = std::move(function)]() mutable { return function(*flag); });
  }

 private:
  static constexpr size_t kMaxThreadCount =
      512;  // Above the sum of the spool's limits, so no `stat` waits for a `get`.

  WorkerPool pool_{"firn-backend", kMaxThreadCount};
};

}  // namespace firn
