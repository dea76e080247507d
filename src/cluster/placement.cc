#include "cluster/placement.h"

#include <algorithm>

namespace firn {

std::vector<NodeId> GetNodesWithRole(const ClusterConfig& config, Role role) {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == role && !node.is_added) nodes.push_back(node.id);
  }
  return nodes;
}

const NodeConfig* FindNode(const ClusterConfig& config, NodeId id) {
  const auto node = std::ranges::find(config.nodes, id, &NodeConfig::id);
  return node == config.nodes.end() ? nullptr : &*node;
}

uint32_t GetDriveCount(const ClusterConfig& config, NodeId node) {
  const std::vector<NodeId> nodes = GetNodesWithRole(config, kArchiveRole);
  if (nodes.empty()) return config.archive_drive_count;
  const size_t index = (std::ranges::find(nodes, node) - nodes.begin()) % nodes.size();
  return config.archive_drive_count / nodes.size() + (index < config.archive_drive_count % nodes.size() ? 1 : 0);
}

}  // namespace firn
