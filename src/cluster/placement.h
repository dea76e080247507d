#pragma once

#include <vector>

#include "cluster/config.h"

namespace firn {

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kArchiveCopyCount = 2;

// The initial nodes of `role`, in the order of the configuration. cluster/cluster_map.h has the present ones.
std::vector<NodeId> GetNodesWithRole(const ClusterConfig& config, Role role);

// Returns null for an unknown id.
const NodeConfig* FindNode(const ClusterConfig& config, NodeId id);

// The number of drives of the archive node `node`: its share of archive_drive_count. An added node has as many
// as the first one.
uint32_t GetDriveCount(const ClusterConfig& config, NodeId node);

}  // namespace firn
