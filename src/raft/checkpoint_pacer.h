#pragma once

#include <algorithm>

#include "common/time.h"

namespace firn::raft {

// Slows a checkpoint down while its pages queue behind other traffic. At full speed it can overload a node that has
// just taken over a busy shard. See journal/failover.md.
class CheckpointPacer {
 public:
  // Returns how long to wait after a page whose delivery took `round_trip`.
  Duration ComputePause(Duration round_trip) {
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    const Duration queue_delay = round_trip - kToleratedFactor * min_round_trip_;
    return std::clamp<Duration>(kPauseFactor * queue_delay, 0s, kMaxPause);
  }

 private:
  static constexpr int kToleratedFactor = 2;
  static constexpr int kPauseFactor = 4;
  static constexpr Duration kMaxPause = 200ms;

  Duration min_round_trip_ = Duration::max();
};

}  // namespace firn::raft
