#include "admin/map_survey.h"

#include <map>

#include "cluster/map_client.h"
#include "cluster/map_methods.h"
#include "cluster/placement.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr Duration kSurveyTimeout = 30s;
constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;

// Nodes and shards never leave a map, and a removal is final.
bool MayFollow(const pb::ClusterMap& map, const pb::ClusterMap& earlier_map) {
  return map.version() >= earlier_map.version() && map.groups_size() >= earlier_map.groups_size() &&
         std::ranges::all_of(earlier_map.nodes(), [&](const pb::MapNode& earlier) {
           const pb::MapNode* node = FindNode(map, earlier.id());
           return node != nullptr && (earlier.state() != pb::NODE_REMOVED || node->state() == pb::NODE_REMOVED);
         });
}

std::map<NodeId, std::string> ListStorageNodeNames(const pb::ClusterMap& map, const ClusterConfig& config,
                                                   const pb::ClusterMap* backup_map) {
  std::map<NodeId, std::string> names;
  for (const NodeId node : GetStorageNodes(map)) names[node] = FindNode(map, node)->name();
  for (const NodeConfig& node : config.nodes) {
    if ((node.role == kDataRole || node.role == kArchiveRole) && FindNode(map, node.id) == nullptr && !node.is_removed)
      names[node.id] = node.name;
  }
  if (backup_map == nullptr) return names;
  for (const NodeConfig& node : config.nodes) {
    if (node.is_removed) names.erase(node.id);
  }
  if (!MayFollow(map, *backup_map)) {
    std::erase_if(names, [&](const auto& entry) {
      return FindNode(*backup_map, entry.first) != nullptr && !HoldsData(*backup_map, entry.first);
    });
  }
  return names;
}

Task<Status> FetchNodeMap(Network& network, NodeId node, std::string name, uint64_t min_version) {
  auto response = co_await CallNode(network, {node, 0}, methods::kGetClusterMap, {}, kAnswerTimeout);
  if (!response.ok()) {
    co_return Status(pb::UNAVAILABLE, fmt::format("{} does not answer: {}. Start it, on an empty directory if need be",
                                                  name, response.status().ToString()));
  }
  if (response->map().version() < min_version)
    co_return Status(pb::UNAVAILABLE, fmt::format("{} lacks version {} of the cluster map", name, min_version));
  AdoptMap(network, *response);
  co_return Status();
}

Task<Status> SurveyStorageNodes(Network& network, const ClusterConfig& config, uint64_t min_version,
                                const pb::ClusterMap* backup_map = nullptr) {
  MapClient maps(network, config);
  for (const TimePoint deadline = GetNow() + kSurveyTimeout;;) {
    co_await maps.FetchLatestMap();
    const auto names = ListStorageNodeNames(maps.GetMap(), config, backup_map);
    std::vector<Task<Status>> calls;
    calls.reserve(names.size());
    for (const auto& [node, name] : names) calls.push_back(FetchNodeMap(network, node, name, min_version));
    const std::vector<Status> statuses = co_await WhenAll(std::move(calls));
    if (names != ListStorageNodeNames(maps.GetMap(), config, backup_map)) continue;
    const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
    if (failure == statuses.end()) co_return Status();
    if (GetNow() >= deadline) co_return *failure;
    co_await Sleep(kRetryDelay);
  }
}

void SupersedeMap(Network& network, pb::ClusterMap map) {
  map.set_version(network.GetClusterMap()->version() + kSkippedVersionCount);
  map.set_archive_placement_version(map.version());
  AdoptMap(network, std::make_shared<pb::ClusterMap>(std::move(map)));
}

Task<Status> RestoreMap(Network& network, const ClusterConfig& config, const pb::ClusterMap& backup_map) {
  const auto restored = std::make_shared<pb::ClusterMap>(backup_map);
  restored->set_feature_level(network.GetClusterMap()->feature_level());
  restored->set_required_feature_level(network.GetClusterMap()->required_feature_level());
  for (pb::MapNode& node : *restored->mutable_nodes()) {
    const NodeConfig* configured = FindNode(config, node.id());
    if (configured == nullptr || configured->address == node.address()) continue;
    node.set_address(configured->address);  // The machines have been replaced.
    node.clear_has_moved();
  }
  // A node that only this map names may still have a later one.
  AdoptMap(network, restored);
  FIRN_CO_RETURN_IF_ERROR(co_await SurveyStorageNodes(network, config, 0, &backup_map));
  if (network.GetClusterMap() == restored || !MayFollow(*network.GetClusterMap(), backup_map))
    SupersedeMap(network, *restored);
  co_return Status();
}

// A recovery would call the files on such an archive node lost.
void AddConfiguredNodes(Network& network, const ClusterConfig& config) {
  pb::ClusterMap map = *network.GetClusterMap();
  for (const NodeConfig& node : config.nodes) {
    if (FindNode(map, node.id) != nullptr || FindNodeByName(map, node.name) != nullptr) continue;
    pb::MapNode& added = *map.add_nodes() = ToMapNode(node);
    if (node.is_removed) added.set_state(pb::NODE_REMOVED);
    if (node.role == kArchiveRole && !node.is_removed) map.add_archive_nodes(node.id);
  }
  if (map.nodes_size() != network.GetClusterMap()->nodes_size()) SupersedeMap(network, std::move(map));
}

void RemoveFromGroups(NodeId node, pb::ClusterMap& map) {
  for (pb::GroupPlacement& group : *map.mutable_groups()) {
    std::vector<NodeId> voters(group.voters().begin(), group.voters().end());
    std::vector<NodeId> extra_hosts(group.extra_hosts().begin(), group.extra_hosts().end());
    if (std::erase(voters, node) + std::erase(extra_hosts, node) == 0) continue;
    std::vector<NodeId> candidates = GetNodesWithRole(map, kMetaRole);
    std::erase_if(candidates, [&](NodeId other) { return Contains(voters, other); });
    voters = ChooseAcrossDomains(map, std::move(candidates), group.voters_size(), std::move(voters));
    std::erase_if(extra_hosts, [&](NodeId host) { return Contains(voters, host); });
    group.mutable_voters()->Assign(voters.begin(), voters.end());
    group.mutable_extra_hosts()->Assign(extra_hosts.begin(), extra_hosts.end());
    group.clear_pending_source();
    group.clear_pending_target();
    // Without that voter, an empty group has had no election.
    if (Contains(group.initial_voters(), node)) *group.mutable_initial_voters() = group.voters();
  }
}

// The configuration marks a node only after the map has removed it, so this map is older than all that a node had.
void RemoveConfiguredNodes(Network& network, const ClusterConfig& config) {
  pb::ClusterMap map = *network.GetClusterMap();
  std::vector<NodeId> removed_nodes;
  for (pb::MapNode& node : *map.mutable_nodes()) {
    const NodeConfig* configured = FindNode(config, node.id());
    if (configured == nullptr || !configured->is_removed || node.state() == pb::NODE_REMOVED) continue;
    node.set_state(pb::NODE_REMOVED);
    removed_nodes.push_back(node.id());
  }
  if (removed_nodes.empty()) return;
  const auto is_removed = [&](NodeId node) { return Contains(removed_nodes, node); };
  for (auto* nodes : {map.mutable_archive_nodes(), map.mutable_leaving_archive_nodes()})
    nodes->erase(std::remove_if(nodes->begin(), nodes->end(), is_removed), nodes->end());
  for (const NodeId node : removed_nodes) RemoveFromGroups(node, map);
  if (std::ranges::any_of(map.chunk_placements(), [&](const pb::NodeSet& placement) {
        return std::ranges::any_of(placement.nodes(), is_removed);
      })) {
    const std::vector<NodeId> data_nodes = GetNodesWithRole(map, kDataRole);
    map.clear_chunk_placements();
    map.add_chunk_placements()->mutable_nodes()->Assign(data_nodes.begin(), data_nodes.end());
    map.set_chunk_placement_version(map.version() + kSkippedVersionCount);
  }
  SupersedeMap(network, std::move(map));
}

}  // namespace

Task<Status> FindNewestMap(Network& network, const ClusterConfig& config, const pb::ClusterMap* backup_map) {
  FIRN_CO_RETURN_IF_ERROR(co_await SurveyStorageNodes(network, config, 0, backup_map));
  if (backup_map != nullptr && !MayFollow(*network.GetClusterMap(), *backup_map))
    FIRN_CO_RETURN_IF_ERROR(co_await RestoreMap(network, config, *backup_map));
  AddConfiguredNodes(network, config);
  if (backup_map != nullptr) RemoveConfiguredNodes(network, config);
  const SharedMap map = network.GetClusterMap();
  std::vector<Task<Result<pb::Empty>>> calls;
  for (const NodeId node : GetNodesWithRole(*map, kMetaRole))
    calls.push_back(CallNode(network, {node}, methods::kAdoptClusterMap, *map, kAnswerTimeout));
  co_await WhenAll(std::move(calls));  // A node that is down fetches the map when it starts.
  co_return Status();
}

Task<Status> WaitUntilStorageNodesHaveMap(Network& network, const ClusterConfig& config) {
  return SurveyStorageNodes(network, config, network.GetClusterMap()->version());
}

}  // namespace firn
