#pragma once

#include <vector>

#include "cluster/cluster_map.h"
#include "io/task.h"
#include "proto/admin.pb.h"
#include "rpc/network.h"

namespace firn {

// Whether `nodes` may all be stopped now, judged by `reports` of all servers:
//   - each Raft group keeps a majority of current voters;
//   - each chunk keeps two replicas, on data nodes that have nothing to repair;
//   - each archived file keeps a copy, on archive nodes that have nothing to repair, even if it was imported with one.
// Otherwise fails with UNAVAILABLE and the first reason.
Status CheckSafeToStop(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports,
                       const std::vector<NodeId>& nodes);

// CheckSafeToStop on new reports. Before it approves the stop of an archive node, the others
// compare their volumes with their catalogs, because the reports do not show a volume that has only just been lost.
Task<Status> ConfirmSafeToStop(Network& network, const ClusterConfig& config, const pb::ClusterMap& map,
                               std::vector<NodeId> nodes);

// Whether each node of `role` but `ignored_node` answers, and has all that it should hold.
bool AreOtherNodesCurrent(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports, Role role,
                          NodeId ignored_node);

}  // namespace firn
