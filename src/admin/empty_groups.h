#pragma once

#include "cluster/config.h"
#include "io/task.h"
#include "rpc/network.h"

namespace firn {

// Once a replica of a group has moved, only a log that has this move can win an election. For each such group whose
// replicas are all empty, this makes the present voters start a new log. It changes no other group. `network` needs the
// certificate of a metadata node.
Task<Status> RestartEmptyGroups(Network& network, const ClusterConfig& config);

// As RestartEmptyGroups. In addition, each group whose logs all predate a move elects a leader from those logs,
// and then repeats the move. The replicas of a shard are also empty on old disks if all of them have moved since, so
// without `allows_empty_shards` such a shard fails the call before any change.
Task<Status> RestartOutdatedGroups(Network& network, const ClusterConfig& config, bool allows_empty_shards);

}  // namespace firn
