#pragma once

#include <chrono>
#include <cstdint>

namespace firn {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Tag of the monotonic clock that counts suspension. Read it with GetNow() in io/event_loop.h.
struct MonotonicClock {
  using duration = Duration;
};
using TimePoint = std::chrono::time_point<MonotonicClock>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

// Nanoseconds since the Unix epoch. It can jump, so it serves for timestamps and never for timeouts.
using WallTime = int64_t;

constexpr int64_t ToMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace firn
