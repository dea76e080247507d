#pragma once

#include <vector>

#include "cluster/config.h"
#include "io/task.h"
#include "rpc/network.h"

namespace firn {

// Lets each halted shard continue with the metadata that it has, and returns those shards. `network` needs the
// certificate of a metadata node. Fails if a shard has no leader, or no storage node has reported to it. See
// RestartOutdatedGroups for `allows_empty_shards`.
Task<Result<std::vector<ShardId>>> AcceptHistory(Network& network, const ClusterConfig& config,
                                                 bool allows_empty_shards);

}  // namespace firn
