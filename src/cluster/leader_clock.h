#pragma once

#include "common/clock_drift.h"
#include "io/event_loop.h"
#include "proto/meta.pb.h"

namespace firn {

// A lower bound of the monotonic clock of a shard's leader, from the times in its responses.
class LeaderClock {
 public:
  // For a response that has just arrived.
  void AddSample(const pb::LeaderTime& sample) {
    const TimePoint now = GetNow();
    if (sample.term() == sample_.term() && sample.time_ns() < ConvertTime(now).time_ns()) return;
    sample_ = sample;
    sample_time_ = now;
  }

  // A time that the leader's clock has reached when this process's clock reaches `time`.
  pb::LeaderTime ConvertTime(TimePoint time) const {
    pb::LeaderTime result = sample_;
    result.set_time_ns(sample_.time_ns() + ShortenByClockDrift(time - sample_time_).count());
    return result;
  }

  // As ConvertTime, but without a margin for different rates of the clocks.
  pb::LeaderTime EstimateTime(TimePoint time) const {
    pb::LeaderTime result = sample_;
    result.set_time_ns(sample_.time_ns() + (time - sample_time_).count());
    return result;
  }

  void Transfer(auto& archive) { archive(sample_, sample_time_); }

 private:
  pb::LeaderTime sample_;
  TimePoint sample_time_ = GetNow();
};

}  // namespace firn
