#pragma once

#include "cluster/config.h"
#include "io/task.h"
#include "rpc/network.h"

// On empty or old metadata disks, the leader of group 0 takes an outdated cluster map for the latest. Only the storage
// nodes can tell. Both functions fail if one of them does not answer within 30 s.
namespace firn {

// Asks every storage node that holds data under the newest map found so far, and those of `config` that this map does
// not know. Gives the newest map to `network` and to the metadata nodes, which needs the certificate of one.
Task<Status> FindNewestMap(Network& network, const ClusterConfig& config);

// Waits until the same nodes have the map of `network`, or a newer one.
Task<Status> WaitUntilStorageNodesHaveMap(Network& network, const ClusterConfig& config);

}  // namespace firn
