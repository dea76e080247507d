#pragma once

#include "cluster/config.h"
#include "io/task.h"
#include "proto/cluster.pb.h"
#include "rpc/network.h"

// On empty or old metadata disks, the leader of group 0 takes an outdated cluster map for the latest. Only the storage
// nodes can tell. Both functions fail if one of them does not answer within 30 s.
namespace firn {

// By this much a recovery raises the version of a map that it changes. Group 0 may have a leader, whose next versions
// must not equal that one.
inline constexpr uint64_t kSkippedVersionCount = 1000;

// Asks every storage node that holds data under the newest map found so far, and those of `config` that this map does
// not know. Gives the newest map to `network` and to the metadata nodes, which needs the certificate of one.
//
// If all nodes have lost their disks, that map is rebuilt from `backup_map`, which may be empty, and from the nodes of
// `config`. Its feature level stays that of the running nodes. `backup_map` is null for a rollback, which may need the
// old disk of a node that `config` marks as removed.
Task<Status> FindNewestMap(Network& network, const ClusterConfig& config, const pb::ClusterMap* backup_map);

// Waits until the same nodes have the map of `network`, or a newer one.
Task<Status> WaitUntilStorageNodesHaveMap(Network& network, const ClusterConfig& config);

}  // namespace firn
