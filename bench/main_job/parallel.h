#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

#include "common/result.h"

namespace firn::campaign {

// Calls `function(index)`, which returns a Status, for each index below `count`. Stops at the first error.
template <typename Function>
Status RunInParallel(size_t count, const Function& function) {
  constexpr size_t kThreadCount = 64;
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Status first_error;
  std::vector<std::jthread> threads(std::min(count, kThreadCount));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < count && !has_failed; index = next_index++) {
        const Status status = function(index);
        if (!status.ok() && !has_failed.exchange(true)) first_error = status;
      }
    });
  }
  threads.clear();
  return first_error;
}

}  // namespace firn::campaign
