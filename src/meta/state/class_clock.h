#pragma once

#include <optional>

#include "proto/class.pb.h"

// The times in inodes are wall times, and a wall clock can step. So a period is measured in uptime: the monotonic time
// for which leaders of the shard have recorded uses while all other shards served. The clock keeps a lower bound of the
// wall time at each uptime.
namespace firn::meta {

inline constexpr int kMaxClockSegmentCount = 32;

void AdvanceClock(pb::ClassClock& clock, uint64_t elapsed_ms, uint64_t wall_time_ms);

// A wall time that precedes every reading of the wall clock in the last `age_ms` of uptime. Has no value if the clock
// has not run for that long.
std::optional<uint64_t> GetCutoff(const pb::ClassClock& clock, uint64_t age_ms);

}  // namespace firn::meta
