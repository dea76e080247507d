#pragma once

#include <vector>

#include "cluster/config.h"
#include "io/task.h"
#include "proto/admin.pb.h"
#include "rpc/network.h"

namespace firn {

// Asks the servers `nodes` concurrently. One that does not answer within 2 s gets an error in its report.
Task<std::vector<pb::NodeReport>> CollectNodeReports(Network& network, const ClusterConfig& config,
                                                     std::vector<NodeId> nodes);

// The node that claims to lead `shard` in the highest term that any of `reports` knows, or 0.
NodeId FindShardLeader(const std::vector<pb::NodeReport>& reports, ShardId shard);

// Asks every server and every shard's leader. Waits for an election only where a majority is reachable.
Task<pb::StatusReport> CollectStatus(Network& network, const ClusterConfig& config);

}  // namespace firn
