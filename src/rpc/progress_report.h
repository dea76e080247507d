#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace firn {

// Saturates at kNoDeadline.
inline TimePoint AddTimeout(TimePoint now, Duration timeout) { return now + std::min(timeout, kNoDeadline - now); }

// While a caller has unanswered queueable requests at a reactor, that reactor reports progress at this interval.
inline constexpr Duration kProgressInterval = 500ms;

// The latest progress frame that a caller has received from one reactor.
struct ProgressReport {
  // Until when the call `call_id`, which was sent on the connection of the report, is worth waiting for.
  TimePoint GetExtendedDeadline(uint64_t call_id) const {
    return call_id <= last_call_id ? receive_time + 2 * kProgressInterval : TimePoint();
  }

  uint64_t last_call_id = 0;
  TimePoint receive_time;
};

}  // namespace firn
