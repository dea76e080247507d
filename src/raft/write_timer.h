#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "common/time.h"

namespace firn::raft {

// Times writes, of which one at a time is in progress, for a reader on another thread.
class WriteTimer {
 public:
  void RecordStart(TimePoint now) { start_time_ = now; }
  void RecordEnd(TimePoint now) { last_duration_ = now - start_time_.exchange(kNoDeadline); }

  // See Host::TakeWriteDelay.
  std::optional<Duration> TakeDelay(TimePoint now) {
    Duration delay = last_duration_.exchange(Duration::min());
    if (const TimePoint start_time = start_time_; start_time != kNoDeadline) delay = std::max(delay, now - start_time);
    return delay == Duration::min() ? std::nullopt : std::optional(delay);
  }

 private:
  std::atomic<TimePoint> start_time_ = kNoDeadline;
  std::atomic<Duration> last_duration_ = Duration::min();
};

}  // namespace firn::raft
