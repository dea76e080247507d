#pragma once

#include <map>
#include <set>

#include "cluster/cluster_map.h"

// Decides the next cluster map from the present one and the nodes' heartbeats. Does no I/O. Each function edits `map`,
// whose version is already that of the result.
namespace firn::meta {

struct ClusterHealth {
  // Null unless `node` has reported in the last few seconds.
  const pb::Heartbeat* FindHeartbeat(NodeId node) const {
    const auto entry = heartbeats.find(node);
    return entry == heartbeats.end() ? nullptr : entry->second;
  }
  bool IsLive(NodeId node) const { return heartbeats.contains(node); }
  // Whether what `node` holds must move to other nodes.
  bool IsLeaving(const pb::ClusterMap& map, NodeId node) const {
    return dead_nodes.contains(node) || FindNode(map, node)->state() != pb::NODE_ACTIVE;
  }
  // The nodes of `role` that can take replicas or data now.
  std::vector<NodeId> ListTargets(const pb::ClusterMap& map, Role role) const {
    std::vector<NodeId> nodes = GetNodesWithRole(map, role);
    std::erase_if(nodes, [&](NodeId node) { return !IsLive(node) || IsLeaving(map, node); });
    return nodes;
  }

  std::map<NodeId, const pb::Heartbeat*> heartbeats;
  // Silent or failing writes, for replacement_delay or while draining. Nothing waits for them.
  std::set<NodeId> dead_nodes;
};

// Advances and starts the moves of Raft replicas, opens new shards, and chooses the preferred leaders. Without
// `may_balance`, only replicas on leaving nodes move.
void PlanReplicas(const ClusterHealth& health, bool may_balance, pb::ClusterMap& map);

// Reorders voters until no node could pass a preferred leadership, directly or along a chain, to one with two fewer.
void BalanceLeaders(pb::ClusterMap& map);

// The shards of which each metadata node is a voter, as if the pending moves were complete.
std::map<NodeId, int> CountReplicas(const pb::ClusterMap& map);

// Chooses the data nodes and the archive nodes that are in use.
void PlanStorage(const ClusterHealth& health, pb::ClusterMap& map);

}  // namespace firn::meta
