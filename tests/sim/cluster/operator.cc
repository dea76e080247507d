#include "sim/cluster/operator.h"

#include <spdlog/spdlog.h>

#include "admin/status.h"

namespace firn::sim {

Operator::Operator(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      process_(world.AddProcess({.name = "operator", .role = kMetaRole})),
      router_(process_.GetNetwork(), scenario.config) {}

void Operator::Start() {
  if (scenario_.mean_change_interval > 0s) process_.Invoke([this] { tasks_.Spawn(RunChanges()); });
}

Task<> Operator::RunChanges() {
  while (true) {
    co_await Sleep(world_.GetRandom().GetDuration(0s, 2 * scenario_.mean_change_interval));
    const pb::ChangeClusterRequest request = DrawChange();
    Result<pb::ClusterMap> map = co_await router_.Call(kMapGroup, methods::kChangeCluster, request, GetNow() + 3s);
    spdlog::warn("operator: {}: {}", request.ShortDebugString(), map.status().ToString());
    if (!map.ok()) continue;
    const SharedMap shared_map = std::make_shared<pb::ClusterMap>(*std::move(map));
    AdoptMap(process_.GetNetwork(), shared_map);
    // The workload names open shards, which its clients may not know yet.
    AdoptMap(world_.GetNetwork(), shared_map);
  }
}

pb::ChangeClusterRequest Operator::DrawChange() {
  Random& random = world_.GetRandom();
  const pb::ClusterMap& map = router_.GetMap();
  pb::ChangeClusterRequest request;
  // In the order of the configuration, so that each node gets the id that its process has.
  if (std::cmp_less(map.nodes_size(), scenario_.config.nodes.size()) && random.Draw(0.7)) {
    const NodeConfig& node = scenario_.config.nodes[map.nodes_size()];
    *request.mutable_add_node() = ToMapNode(node);
  } else if (GetNodesWithRole(map, kMetaRole).size() >= 5 && random.Draw(0.25)) {
    request.set_meta_replica_count(GetMetaReplicaCount(map) == 5 ? 3 : 5);
  } else if (random.Draw(0.3)) {
    const std::vector<NodeId> nodes = GetServers(map);
    const pb::MapNode& node = *FindNode(map, random.Choose(nodes));
    pb::MaintenanceRequest& maintenance = *request.mutable_maintenance();
    maintenance.set_domain(node.domain().empty() ? node.name() : node.domain());
    maintenance.set_duration_ms(random.ChooseOneOf({0, 3000, 600'000, 600'000}));
    maintenance.set_rebuild_bandwidth(random.ChooseOneOf({uint64_t{0}, kMiB}));
    maintenance.set_allows_degraded_release(random.Draw(0.5));
  } else if (random.Draw(0.2)) {
    request.set_shard_count(std::min(GetShardCount(map) + 1, scenario_.max_shard_count));
  } else {
    const std::vector<NodeId> nodes = random.Draw(0.5) ? GetNodesWithRole(map, kMetaRole) : GetServers(map);
    const pb::MapNode& node = *FindNode(map, random.Choose(nodes));
    request.mutable_set_node_state()->set_node(node.id());
    request.mutable_set_node_state()->set_state(
        node.state() == pb::NODE_ACTIVE ? pb::NODE_DRAINING : random.ChooseOneOf({pb::NODE_ACTIVE, pb::NODE_REMOVED}));
  }
  return request;
}

std::string Operator::DescribeUnfinishedChanges() {
  MapClient maps(world_.GetNetwork(), scenario_.config);
  if (!world_.Run(maps.FetchLatestMap())) return "the cluster map has no leader";
  const SharedMap map = maps.GetSharedMap();
  AdoptMap(process_.GetNetwork(), map);
  if (!IsSettled(*map)) return "the map is not settled: " + map->ShortDebugString();
  for (const pb::GroupPlacement& group : map->groups()) {
    const bool is_count_reachable = GetMetaReplicaCount(*map) == 5 || group.voters_size() > 3;
    if (is_count_reachable && std::cmp_not_equal(group.voters_size(), GetMetaReplicaCount(*map)))
      return "a group has another number of voters in " + map->ShortDebugString();
  }
  for (const pb::MapNode& node : map->nodes()) {
    if (node.state() != pb::NODE_ACTIVE && HoldsData(*map, node.id()))
      return fmt::format("{} is not drained in {}", node.name(), map->ShortDebugString());
    if (node.role() != kMetaRole) continue;
    if (std::string problem = DescribeReplicas(*map, node.id()); !problem.empty()) return problem;
  }
  return {};
}

std::string Operator::DescribeReplicas(const pb::ClusterMap& map, NodeId node) {
  const pb::NodeReport report = world_.Run(CollectNodeReports(world_.GetNetwork(), scenario_.config, {node})).front();
  for (const pb::ReplicaStatus& replica : report.meta().replicas()) {
    if (replica.shard() > GetShardCount(map)) return "the map has changed";
    const auto& voters = map.groups(static_cast<int>(replica.shard())).voters();
    if (!replica.membership().learners().empty() ||
        !std::ranges::is_permutation(replica.membership().voters(), voters)) {
      return fmt::format("{} has the replica {}", report.name(), replica.ShortDebugString());
    }
  }
  for (ShardId group = kMapGroup; group <= GetShardCount(map); ++group) {
    const bool has_store = world_.GetNode(node).GetDisk().FindStore(fmt::format("shard-{}", group)) != nullptr;
    if (has_store != Contains(GetGroupHosts(map, group), node)) {
      return fmt::format("{} {} the store of group {}", report.name(), has_store ? "still has" : "lacks", group);
    }
  }
  return {};
}

}  // namespace firn::sim
