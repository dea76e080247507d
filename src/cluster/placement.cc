#include "cluster/placement.h"

#include <algorithm>
#include <functional>

#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

constexpr uint64_t kPlacementGroupCount = 4096;

}  // namespace

std::vector<NodeId> GetNodesWithRole(const ClusterConfig& config, Role role) {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == role) nodes.push_back(node.id);
  }
  return nodes;
}

const NodeConfig* FindNode(const ClusterConfig& config, NodeId id) {
  const auto node = std::ranges::find(config.nodes, id, &NodeConfig::id);
  return node == config.nodes.end() ? nullptr : &*node;
}

std::vector<NodeId> GetShardReplicas(const ClusterConfig& config, ShardId shard) {
  std::vector<NodeId> nodes = GetNodesWithRole(config, kMetaRole);
  FIRN_CHECK(!nodes.empty());
  std::rotate(nodes.begin(), nodes.begin() + (shard - kFirstShard) % nodes.size(), nodes.end());
  nodes.resize(std::min(nodes.size(), kReplicaCount));
  return nodes;
}

// Rendezvous hashing of the chunk's placement group: a new node takes only its own share of the groups.
std::vector<NodeId> GetChunkReplicas(const ClusterConfig& config, const ChunkId& chunk) {
  std::string group;
  AppendBigEndian(group, chunk.nonce % kPlacementGroupCount);
  std::vector<NodeId> nodes = GetNodesWithRole(config, kDataRole);
  std::ranges::sort(nodes, std::greater{}, [&group](NodeId node) { return ComputeHash(group, node); });
  nodes.resize(std::min(nodes.size(), kReplicaCount));
  return nodes;
}

uint32_t GetDriveCount(const ClusterConfig& config, NodeId node) {
  const std::vector<NodeId> nodes = GetNodesWithRole(config, kArchiveRole);
  const size_t index = std::ranges::find(nodes, node) - nodes.begin();
  FIRN_CHECK(index < nodes.size(), "node {} is not an archive node", node);
  return config.archive_drive_count / nodes.size() + (index < config.archive_drive_count % nodes.size() ? 1 : 0);
}

}  // namespace firn
