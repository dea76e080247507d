#pragma once

#include <algorithm>
#include <cmath>

namespace firn::campaign {

// Finds the highest rate that is held: doubles or halves until it is bracketed, then bisects. Once the bracket is
// narrow it is widened upward again, so that one disturbed step does not cap the result.
class RateSearch {
 public:
  explicit RateSearch(double initial_rate) : rate_(initial_rate) {}

  double rate() const { return rate_; }
  double held_rate() const { return held_rate_; }

  void RecordStep(bool is_held) {
    constexpr double kMinRate = 100;  // Below it, a step has too few calls for a p99.
    constexpr double kResolution = 1.05;
    constexpr double kWideningFactor = 1.4;
    (is_held ? held_rate_ : missed_rate_) = rate_;
    if (missed_rate_ == 0) {
      rate_ *= 2;
    } else if (held_rate_ == 0) {
      rate_ = std::max(rate_ / 2, std::min(rate_, kMinRate));
    } else {
      if (missed_rate_ < held_rate_ * kResolution) missed_rate_ = held_rate_ * kWideningFactor;
      rate_ = std::round(std::sqrt(held_rate_ * missed_rate_));
    }
  }

 private:
  double rate_;
  double held_rate_ = 0;
  double missed_rate_ = 0;
};

}  // namespace firn::campaign
