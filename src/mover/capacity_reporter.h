#pragma once

#include "cluster/shard_router.h"

namespace firn::mover {

inline constexpr Duration kCapacityReportInterval = 5s;

// Tells the first shard the size and the use of the data nodes' disks, until it is cancelled. Movers do this because a
// metadata server never calls a data node.
Task<> ReportCapacity(Network& network, ShardRouter& router);

}  // namespace firn::mover
