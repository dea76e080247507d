#pragma once

#include <algorithm>

#include "common/limits.h"
#include "io/event_loop.h"

namespace firn {

// Slows a client's writes to the rate that the shards allow while the fast tier is nearly full.
class WritePacer {
 public:
  // A write holds its inode's kernel lock, so its delay is bounded whatever the rate.
  static constexpr Duration kMaxDelay = 500ms;

  // `rate` is in bytes per second; 0 is no limit.
  void SetRateLimit(uint64_t rate) { rate_ = rate; }

  bool IsLimited() const { return rate_ != 0; }
  // True if the tier is so nearly full that the next commit may be refused.
  bool IsAtMinimumRate() const { return rate_ == kMinWriteRate; }

  // Returns when a write of `byte_count` may return.
  TimePoint ScheduleWrite(uint64_t byte_count) {
    if (rate_ == 0) return {};
    const std::chrono::duration<double> duration(static_cast<double>(byte_count) / static_cast<double>(rate_));
    const TimePoint now = GetNow();
    next_time_ = std::min(std::max(next_time_, now - kBurstDuration) + std::chrono::duration_cast<Duration>(duration),
                          now + kMaxDelay);
    return next_time_;
  }

 private:
  static constexpr Duration kBurstDuration = 50ms;

  uint64_t rate_ = 0;
  TimePoint next_time_;
};

}  // namespace firn
