#pragma once

#include "cluster/cluster_map.h"

namespace firn {

// Whether the drain of `node`, which `map` must know, has ended. Such a node may be stopped before its removal.
inline bool IsDrained(const pb::ClusterMap& map, NodeId node) {
  return !HoldsData(map, node) && FindNode(map, node)->state() != pb::NODE_ACTIVE;
}

}  // namespace firn
