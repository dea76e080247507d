#pragma once

#include "sim/cluster/shard_mirror.h"

namespace firn::sim {

// Computes the inventory indexes of `mirror` from the records below its cursor, and compares them with the stored ones.
void CheckInventoryIndexes(ShardId shard, const ShardMirror& mirror);

}  // namespace firn::sim
