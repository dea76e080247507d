#pragma once

#include "cluster/shard_router.h"

namespace firn::mover {

// A refused writer waits for the next report, and then for the releases.
inline constexpr Duration kCapacityReportInterval = 1s;

// Tells the first shard the size and the use of the data nodes' disks, until it is cancelled. Movers do this because a
// metadata server never calls a data node.
Task<> ReportCapacity(Network& network, ShardRouter& router);

}  // namespace firn::mover
