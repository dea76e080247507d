#pragma once

#include "common/ids.h"
#include "common/time.h"

namespace firn {

// Detects that an endpoint's own link is congested: its calls to different nodes time out together. A repeat then adds
// to the link's queue, behind the answer that it would discard, so attempts get a longer timeout. One silent node
// changes nothing, and a failover is as fast as without this. Does no I/O. See journal/failover.md.
class CongestionDetector {
 public:
  // A congested link has a standing queue, so any faster answer shows that the timeouts had another cause.
  static constexpr Duration kFastLatency = 20ms;

  // An attempt has had no answer from `node` for its whole timeout.
  void RecordTimeout(NodeId node, TimePoint now) {
    if (IsCongested(now) || (node != last_node_ && now < last_timeout_time_ + kTimeoutWindow)) {
      congestion_end_ = now + kCongestionDuration;
    }
    last_node_ = node;
    last_timeout_time_ = now;
  }

  // A probe, or an attempt that is not a long poll, was answered after `latency`.
  void RecordAnswer(Duration latency, TimePoint now) {
    if (latency < kFastLatency) {
      congestion_end_ = last_timeout_time_ = TimePoint::min();
      last_fast_answer_time_ = now;
    }
    if (latency >= kSlowLatency && IsCongested(now)) congestion_end_ = now + kCongestionDuration;
  }

  bool IsCongested(TimePoint now) const { return now < congestion_end_; }
  bool HasFastAnswerSince(TimePoint time) const { return last_fast_answer_time_ >= time; }
  // To be added to the timeout of each attempt and probe.
  Duration GetExtraTimeout(TimePoint now) const { return IsCongested(now) ? kExtraTimeout : 0s; }

 private:
  static constexpr Duration kTimeoutWindow = 2s;
  static constexpr Duration kCongestionDuration = 5s;
  static constexpr Duration kSlowLatency = 500ms;
  // A call still has time for a second attempt within kRequestTimeout. A silent connection is closed sooner.
  static constexpr Duration kExtraTimeout = 6s;

  NodeId last_node_ = 0;
  TimePoint last_timeout_time_ = TimePoint::min();
  TimePoint last_fast_answer_time_ = TimePoint::min();
  TimePoint congestion_end_ = TimePoint::min();
};

}  // namespace firn
