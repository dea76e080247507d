#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_map.h"

// Which data nodes store a chunk. A chunk's placement group never changes, and the cluster map assigns each group to
// nodes. Each node chooses among its disks by itself.
namespace firn {

inline constexpr uint32_t kPlacementGroupCount = 4096;

inline uint32_t GetPlacementGroup(const ChunkId& chunk) { return chunk.nonce % kPlacementGroupCount; }

// The data nodes that should store `chunk`, in the order in which readers try them.
std::vector<NodeId> GetChunkReplicas(const pb::ClusterMap& map, const ChunkId& chunk);

// GetChunkReplicas, followed by up to two substitutes, which take `chunk` while a majority of its replicas is down.
std::vector<NodeId> GetChunkTargets(const pb::ClusterMap& map, const ChunkId& chunk);

// GetChunkTargets, and the nodes that may still have `chunk` from an earlier placement. The replicas come first.
std::vector<NodeId> GetChunkSources(const pb::ClusterMap& map, const ChunkId& chunk);

// For each placement group, whether `node` is one of its replicas. Valid for one chunk_placement_version.
std::vector<bool> GetNodeGroups(const pb::ClusterMap& map, NodeId node);

// For each data node that has replicas in the newest placement, the fraction of all chunks that it has a replica of.
std::map<NodeId, double> ComputeChunkShares(const pb::ClusterMap& map);

// Makes `placement` the newest, as of the version of `map`, and reduces the previous one to its difference from it.
void AppendPlacement(pb::ClusterMap& map, pb::NodeSet placement);

}  // namespace firn
