#pragma once

#include "common/time.h"

namespace firn {

// The rate of any monotonic clock in the cluster is assumed to be within this much of any other's.
inline constexpr int kMaxClockDriftPercent = 15;

// How long the holder of a lease may use it, if its grantor waits for `duration` on another clock.
constexpr Duration ShortenByClockDrift(Duration duration) { return duration * (100 - kMaxClockDriftPercent) / 100; }

}  // namespace firn
