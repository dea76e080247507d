#include "cluster/cluster_map.h"

#include "cluster/placement.h"

namespace firn {
namespace {

constexpr uint32_t kMaxMetaReplicaCount = 5;

}  // namespace

pb::ClusterMap MakeInitialMap(const ClusterConfig& config) {
  pb::ClusterMap map;
  map.set_format_version(kMapFormatVersion);
  map.set_feature_level(config.feature_level);
  map.set_meta_replica_count(config.meta_replica_count);
  pb::NodeSet& data_nodes = *map.add_chunk_placements();
  for (const NodeConfig& node : config.nodes) {
    if (node.is_added) continue;
    *map.add_nodes() = ToMapNode(node);
    if (node.role == kDataRole) data_nodes.add_nodes(node.id);
    if (node.role == kArchiveRole) map.add_archive_nodes(node.id);
  }
  std::vector<NodeId> meta_nodes = GetNodesWithRole(map, kMetaRole);
  for (ShardId group = kMapGroup; group <= config.shard_count; ++group) {
    if (group > kFirstShard && !meta_nodes.empty()) std::ranges::rotate(meta_nodes, meta_nodes.begin() + 1);
    AppendGroup(map, ChooseAcrossDomains(map, meta_nodes, config.meta_replica_count));
  }
  map.set_open_shard_count(config.shard_count);
  return map;
}

void AppendGroup(pb::ClusterMap& map, const std::vector<NodeId>& voters) {
  pb::GroupPlacement& group = *map.add_groups();
  group.mutable_voters()->Assign(voters.begin(), voters.end());
  *group.mutable_initial_voters() = group.voters();
}

Status CheckMapFormat(const pb::ClusterMap& map) {
  if (map.format_version() == kMapFormatVersion)
    return CheckLevelIsSupported(GetRequiredFeatureLevel(map), "the cluster map");
  return {pb::NOT_SUPPORTED, fmt::format("the cluster map has format version {}; this program reads version {}",
                                         map.format_version(), kMapFormatVersion)};
}

uint32_t GetMetaReplicaCount(const pb::ClusterMap& map) {
  return map.meta_replica_count() == 0 ? kReplicaCount : map.meta_replica_count();
}

// Groups of three may start with fewer voters, as in a cluster for tests.
Status CheckMetaReplicaCount(uint32_t count, FeatureLevel level, size_t meta_node_count) {
  if (count == kReplicaCount) return {};
  const auto refuse = [count](std::string_view reason) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("meta_replica_count = {}: {}", count, reason));
  };
  if (count != kMaxMetaReplicaCount) return refuse("must be 3 or 5");
  if (level < kFiveVotersLevel) {
    return refuse(fmt::format("needs feature level {}, and the cluster has level {}; see `firn upgrade --help`",
                              kFiveVotersLevel, level));
  }
  if (meta_node_count >= count) return {};
  return refuse(fmt::format("needs as many active metadata nodes, and the cluster has {}", meta_node_count));
}

pb::MapNode ToMapNode(const NodeConfig& node) {
  pb::MapNode entry;
  entry.set_id(node.id);
  entry.set_name(node.name);
  entry.set_role(node.role);
  entry.set_address(node.address);
  entry.set_domain(node.domain);
  return entry;
}

NodeConfig ToNodeConfig(const pb::MapNode& node) {
  return {node.id(), node.name(), static_cast<Role>(node.role()), node.address(), node.domain(), /*is_added=*/true};
}

const pb::MapNode* FindNode(const pb::ClusterMap& map, NodeId id) {
  const auto node = std::ranges::find(map.nodes(), id, &pb::MapNode::id);
  return node == map.nodes().end() ? nullptr : &*node;
}

const pb::MapNode* FindNodeByName(const pb::ClusterMap& map, std::string_view name) {
  const auto node = std::ranges::find(map.nodes(), name, &pb::MapNode::name);
  return node == map.nodes().end() ? nullptr : &*node;
}

std::vector<NodeId> GetNodesWithRole(const pb::ClusterMap& map, Role role) {
  std::vector<NodeId> nodes;
  for (const pb::MapNode& node : map.nodes()) {
    if (node.role() == role && node.state() != pb::NODE_REMOVED) nodes.push_back(node.id());
  }
  return nodes;
}

std::vector<NodeId> GetServers(const pb::ClusterMap& map) {
  std::vector<NodeId> servers;
  for (Role role : {kMetaRole, kDataRole, kArchiveRole}) {
    std::ranges::copy(GetNodesWithRole(map, role), std::back_inserter(servers));
  }
  return servers;
}

size_t CountDomainConflicts(const pb::ClusterMap& map, NodeId node, const std::vector<NodeId>& others) {
  const std::string& domain = FindNode(map, node)->domain();
  if (domain.empty()) return 0;
  return std::ranges::count_if(others,
                               [&](NodeId other) { return other != node && FindNode(map, other)->domain() == domain; });
}

std::vector<NodeId> ChooseAcrossDomains(const pb::ClusterMap& map, std::vector<NodeId> candidates, size_t count,
                                        std::vector<NodeId> chosen) {
  for (size_t conflict_limit = 0; chosen.size() < count && !candidates.empty(); ++conflict_limit) {
    for (auto node = candidates.begin(); node != candidates.end() && chosen.size() < count;) {
      if (CountDomainConflicts(map, *node, chosen) > conflict_limit) {
        ++node;
      } else {
        chosen.push_back(*node);
        node = candidates.erase(node);
      }
    }
  }
  return chosen;
}

std::vector<NodeId> GetGroupHosts(const pb::ClusterMap& map, ShardId group) {
  const pb::GroupPlacement& placement = map.groups(static_cast<int>(group));
  std::vector<NodeId> hosts(placement.voters().begin(), placement.voters().end());
  hosts.insert(hosts.end(), placement.extra_hosts().begin(), placement.extra_hosts().end());
  return hosts;
}

std::vector<NodeId> GetArchiveSources(const pb::ClusterMap& map) {
  std::vector<NodeId> nodes(map.archive_nodes().begin(), map.archive_nodes().end());
  nodes.insert(nodes.end(), map.leaving_archive_nodes().begin(), map.leaving_archive_nodes().end());
  return nodes;
}

bool HoldsData(const pb::ClusterMap& map, NodeId node) {
  const auto is_host = [node](const pb::GroupPlacement& group) {
    return Contains(group.voters(), node) || Contains(group.extra_hosts(), node);
  };
  const auto has_chunks = [node](const pb::NodeSet& placement) { return Contains(placement.nodes(), node); };
  return std::ranges::any_of(map.groups(), is_host) || std::ranges::any_of(map.chunk_placements(), has_chunks) ||
         Contains(GetArchiveSources(map), node);
}

std::vector<NodeId> GetStorageNodes(const pb::ClusterMap& map) {
  std::vector<NodeId> nodes = GetServers(map);
  std::erase_if(nodes, [&](NodeId node) { return FindNode(map, node)->role() == kMetaRole || !HoldsData(map, node); });
  return nodes;
}

bool IsSettled(const pb::ClusterMap& map) {
  return std::ranges::none_of(map.groups(), &pb::GroupPlacement::is_changing) &&
         map.open_shard_count() == GetShardCount(map) && map.chunk_placements_size() == 1 &&
         map.leaving_archive_nodes().empty() && GetRequiredFeatureLevel(map) == GetFeatureLevel(map);
}

}  // namespace firn
