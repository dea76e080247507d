#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "cluster/config.h"
#include "common/versions.h"
#include "proto/cluster.pb.h"

// Queries of the cluster map. journal/membership.md explains how it changes.
namespace firn {

inline constexpr uint32_t kMapFormatVersion = 1;
inline constexpr ShardId kMapGroup = 0;

// A map never changes once it is shared.
using SharedMap = std::shared_ptr<const pb::ClusterMap>;

// Version 0, from the nodes of `config` that are not marked as added.
pb::ClusterMap MakeInitialMap(const ClusterConfig& config);

// Adds the shard with the next id. The first of `voters` is its preferred leader.
void AppendGroup(pb::ClusterMap& map, const std::vector<NodeId>& voters);

// Fails if only a newer program may use `map`.
Status CheckMapFormat(const pb::ClusterMap& map);

// The level whose features and formats may be used. No process below it can take part in the cluster any more.
inline FeatureLevel GetFeatureLevel(const pb::ClusterMap& map) {
  return std::max(map.feature_level(), kFirstFeatureLevel);
}
// Above GetFeatureLevel while `firn upgrade finalize` waits for the nodes.
inline FeatureLevel GetRequiredFeatureLevel(const pb::ClusterMap& map) {
  return std::max(map.required_feature_level(), GetFeatureLevel(map));
}

// The voters that each group should have.
uint32_t GetMetaReplicaCount(const pb::ClusterMap& map);
// Fails unless groups may have `count` voters at `level`, with `meta_node_count` metadata nodes.
Status CheckMetaReplicaCount(uint32_t count, FeatureLevel level, size_t meta_node_count);

pb::MapNode ToMapNode(const NodeConfig& node);
// As an added node.
NodeConfig ToNodeConfig(const pb::MapNode& node);

bool Contains(const auto& nodes, NodeId node) { return std::ranges::find(nodes, node) != nodes.end(); }

// Both return null for an unknown node, and also find a removed one.
const pb::MapNode* FindNode(const pb::ClusterMap& map, NodeId id);
const pb::MapNode* FindNodeByName(const pb::ClusterMap& map, std::string_view name);

// The nodes of `role` that are not removed.
std::vector<NodeId> GetNodesWithRole(const pb::ClusterMap& map, Role role);

// The metadata, data and archive nodes that are not removed, in that order.
std::vector<NodeId> GetServers(const pb::ClusterMap& map);

// How many of `others`, apart from `node` itself, are in the failure domain of `node`.
size_t CountDomainConflicts(const pb::ClusterMap& map, NodeId node, const std::vector<NodeId>& others);

// The first `count` of `candidates`, passing over those in the failure domain of an earlier choice while possible.
// The result starts with `chosen`, which counts toward `count`.
std::vector<NodeId> ChooseAcrossDomains(const pb::ClusterMap& map, std::vector<NodeId> candidates, size_t count,
                                        std::vector<NodeId> chosen = {});

inline uint32_t GetShardCount(const pb::ClusterMap& map) { return map.groups_size() - 1; }

// The nodes that run a replica of `group`, the preferred leader first.
std::vector<NodeId> GetGroupHosts(const pb::ClusterMap& map, ShardId group);

// The archive nodes in use, and those whose copies are still being rebuilt.
std::vector<NodeId> GetArchiveSources(const pb::ClusterMap& map);

// Whether `node` has a replica, chunks or archive copies that the cluster still counts on.
bool HoldsData(const pb::ClusterMap& map, NodeId node);

// The data and archive nodes that hold data.
std::vector<NodeId> GetStorageNodes(const pb::ClusterMap& map);

// Whether no replica, chunk or archive copy is being moved, and every shard is open.
bool IsSettled(const pb::ClusterMap& map);

}  // namespace firn
