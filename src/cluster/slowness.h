#pragma once

#include <optional>
#include <vector>

#include <boost/circular_buffer.hpp>

#include "common/time.h"
#include "proto/meta_admin.pb.h"
#include "rpc/network.h"

// Decides from measured delays whether a node is slow. Does no I/O. See docs/design/replication.md.
namespace firn {

inline constexpr size_t kWindowCapacity = 30;

// The latest samples of one delay. Each is clipped, so that one stall does not look like lasting slowness. The
// statistics are unset while there are too few samples.
class DelayWindow {
 public:
  void AddSample(Duration delay);
  void Clear() { samples_.clear(); }
  std::optional<Duration> GetMean() const;
  std::optional<Duration> GetMedian() const;

 private:
  boost::circular_buffer<Duration> samples_{kWindowCapacity};
};

// The latest totals of one connection. A busy connection repairs a loss at once, so its round trips do not show the
// timeouts that the same loss rate causes on the clients' connections.
class LossWindow {
 public:
  void AddSample(SegmentCounts counts);
  // What losses add to the mean delay of a lone segment. Unset while there are too few segments.
  std::optional<Duration> GetMeanDelay() const;

 private:
  boost::circular_buffer<SegmentCounts> samples_{kWindowCapacity};
};

// How late timers fire on a node's event loops. Load causes these delays, and they are part of its other delays.
struct LoopDelays {
  Duration first_reactor{};
  Duration maximum{};
};

// The resource in which `own` is much slower than most of `peers`, if any.
pb::Impairment FindSlowResource(const pb::NodeHealth& own, LoopDelays loop_delays,
                                const std::vector<const pb::NodeHealth*>& peers);

// Turns the results of FindSlowResource into a stable verdict. Slowness must last for seconds before it counts, and
// the verdict outlasts it by a time that doubles with each relapse.
class SlownessFilter {
 public:
  // `sample_time` is that of the last slow sample behind `observed`. A resource that is measured only while it is used
  // keeps its statistics when idle, and those alone begin no verdict.
  void AddObservation(pb::Impairment observed, TimePoint now, TimePoint sample_time = kNoDeadline);
  pb::Impairment GetVerdict() const { return verdict_; }

 private:
  pb::Impairment verdict_ = pb::IMPAIRMENT_NONE;
  Duration evidence_{};  // Rises while slowness is observed, and falls otherwise.
  Duration hold_duration_{};
  TimePoint observation_time_;
  TimePoint slow_time_;  // When the verdict was last confirmed.
};

}  // namespace firn
