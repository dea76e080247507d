#pragma once

#include <algorithm>
#include <cstdint>

#include "common/limits.h"
#include "common/time.h"

namespace firn {

// Congestion control for a client's prefetches. Without it, on a slow link they queue until every read is hedged, times
// out and is repeated, and none completes. Reads that a caller waits for count, but are never held back.
class PrefetchWindow {
 public:
  bool HasCapacity() const { return bytes_in_flight_ < size_; }

  void BeginRead(uint64_t byte_count) { bytes_in_flight_ += byte_count; }

  // Also for a read that has failed or was cancelled, whose `duration` is a lower bound of the latency.
  void EndRead(uint64_t byte_count, Duration duration, bool is_complete) {
    if (duration > kTargetLatency) {
      size_ -= std::min(byte_count, size_ - kMinSize);
    } else if (is_complete && 2 * bytes_in_flight_ >= size_) {
      size_ += byte_count;
    }
    bytes_in_flight_ -= byte_count;
  }

 private:
  static constexpr uint64_t kMinSize = 8 * kMiB;
  static constexpr Duration kTargetLatency = 250ms;  // Half of the longest hedge delay.

  uint64_t size_ = kMinSize;
  uint64_t bytes_in_flight_ = 0;
};

}  // namespace firn
