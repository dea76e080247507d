#pragma once

#include <map>
#include <set>

#include "common/ids.h"

namespace firn::meta {

// What the reactors of a metadata node need to know of its health and that of its peers.
struct HealthView {
  bool is_impaired = false;
  std::set<NodeId> healthy_peers;    // They answer, and report no impairment.
  std::set<NodeId> available_peers;  // They are also not busy.
  std::set<NodeId> silent_peers;     // They have stopped answering.
  std::set<NodeId> full_nodes;       // Their disks are nearly full. It may include this node.
  std::set<NodeId> exhausted_nodes;  // Those of `full_nodes` with less than half of the reserve.
  // The next leader of each busy shard that this node leads, and of each that a peer led until it just fell silent.
  std::map<ShardId, NodeId> own_successors;
  std::map<ShardId, NodeId> failover_successors;

  bool operator==(const HealthView&) const = default;
};

}  // namespace firn::meta
