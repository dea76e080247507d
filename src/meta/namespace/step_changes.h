#pragma once

#include "meta/namespace/steps.h"

namespace firn::meta {

// Sets Step.change in each step that creates an inode, changes its names or updates a split directory. `steps` are
// those of all shards.
void DescribeChanges(const ChangeAuthor& author, Steps& steps);

// For the steps of a new intent: gives their records a position, or removes them if this shard keeps no log.
void ReserveChanges(ShardState& state, Steps& steps);

}  // namespace firn::meta
