#pragma once

#include <set>

#include "cluster/cluster_map.h"
#include "proto/common.pb.h"

namespace firn::meta::hsm {

// If the operator allows the release of a file with `object` while `silent_nodes` are down, returns the node that must
// confirm its copy. Otherwise returns 0. Both copies must have been read back, which those of an import have not, and
// the silent node must still be expected to return.
inline NodeId FindDegradedReleaseNode(const pb::ClusterMap& map, const pb::ArchiveObject& object,
                                      const std::set<NodeId>& silent_nodes) {
  if (!map.maintenance().allows_degraded_release() || object.id().action_id() == 0 || object.locations_size() != 2)
    return 0;
  NodeId live_node = object.locations(0).node();
  NodeId silent_node = object.locations(1).node();
  if (silent_nodes.contains(live_node)) std::swap(live_node, silent_node);
  const bool is_allowed = silent_nodes.contains(silent_node) && !silent_nodes.contains(live_node) &&
                          Contains(map.archive_nodes(), silent_node);
  return is_allowed ? live_node : 0;
}

}  // namespace firn::meta::hsm
