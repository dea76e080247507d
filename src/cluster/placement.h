#pragma once

#include <vector>

#include "cluster/config.h"

namespace firn {

inline constexpr size_t kReplicaCount = 3;
inline constexpr size_t kArchiveCopyCount = 2;

// The nodes of `role`, in the order of the configuration.
std::vector<NodeId> GetNodesWithRole(const ClusterConfig& config, Role role);

// Returns null for an unknown id.
const NodeConfig* FindNode(const ClusterConfig& config, NodeId id);

// The metadata nodes that replicate `shard`. The first is the preferred leader.
std::vector<NodeId> GetShardReplicas(const ClusterConfig& config, ShardId shard);

// The data nodes that store `chunk`, in the order in which readers try them.
std::vector<NodeId> GetChunkReplicas(const ClusterConfig& config, const ChunkId& chunk);

// The number of drives of the archive node `node`: its share of archive_drive_count.
uint32_t GetDriveCount(const ClusterConfig& config, NodeId node);

}  // namespace firn
