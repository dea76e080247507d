#pragma once

#include "cluster/config.h"
#include "io/task.h"
#include "rpc/network.h"

namespace firn {

struct OutdatedGroupPolicy {
  bool allows_empty_shards = false;
  // On disks from before all its replicas moved, a shard continues from the replicas on its former nodes.
  bool uses_former_replicas = false;
};

// Once a replica of a group has moved, only a log that has this move can win an election. For each such group whose
// replicas are all empty, this makes the present voters start a new log. Each group whose logs all predate a move
// elects a leader from those logs, and then repeats the move. It changes no other group.
//
// Without `allows_empty_shards`, a shard that would start empty fails the call before any change. `network` needs the
// certificate of a metadata node, and the newest map.
Task<Status> RestartOutdatedGroups(Network& network, const ClusterConfig& config, OutdatedGroupPolicy policy);

}  // namespace firn
