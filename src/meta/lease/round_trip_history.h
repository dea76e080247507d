#pragma once

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace firn::meta {

// The recent round-trip times of one client's polls. See journal/recall-timeouts.md.
class RoundTripHistory {
 public:
  void AddSample(Duration round_trip_time) {
    min_time_ = std::min(min_time_, round_trip_time);
    sustained_time_ = std::min(round_trip_time, std::exchange(last_sample_, round_trip_time));
    if (GetNow() < peak_expiry_ && sustained_time_ < peak_time_) return;
    peak_time_ = sustained_time_;
    peak_expiry_ = GetNow() + kPeakLifetime;
  }

  // Zero without a sample.
  Duration GetMinTime() const { return min_time_ == Duration::max() ? Duration() : min_time_; }
  // The highest time that two consecutive samples have reached. A single one may be that of a pause.
  Duration GetPeakTime() const { return GetNow() < peak_expiry_ ? peak_time_ : sustained_time_; }
  // The part of GetPeakTime that is due to queues and not to distance.
  Duration GetQueueDelay() const { return GetPeakTime() - std::min(GetPeakTime(), min_time_); }

 private:
  static constexpr Duration kPeakLifetime = 10s;

  Duration min_time_ = Duration::max();
  Duration last_sample_{};
  Duration sustained_time_{};
  Duration peak_time_{};
  TimePoint peak_expiry_;
};

}  // namespace firn::meta
