#pragma once

#include "cluster/shard_router.h"

namespace firn::mover {

inline constexpr Duration kCapacityReportInterval = 5s;

// Tells the first shard the size of the data nodes' disks, until it is cancelled. Movers do this because a metadata
// server never calls a data node. Returns at once if the configuration gives the capacity.
Task<> ReportCapacity(Network& network, ShardRouter& router, const ClusterConfig& config);

}  // namespace firn::mover
