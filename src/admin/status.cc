#include "admin/status.h"

#include <algorithm>

#include "admin/stop_safety.h"
#include "archive/archive_methods.h"
#include "cluster/config_file.h"
#include "cluster/hsm_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "cluster/shard_router.h"
#include "cluster/units.h"
#include "data/data_methods.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr Duration kNodeTimeout = 2s;
constexpr Duration kRetryDelay = 20ms;
constexpr int kMaxAttemptCount = 2;

// The second attempt covers a cached connection that a restart of the node has broken.
template <typename Response>
Task<> QueryNode(Network& network, Method<pb::Empty, Response> method, pb::NodeReport& report,
                 Response* (pb::NodeReport::*get_field)()) {
  const TimePoint deadline = GetNow() + kNodeTimeout;
  for (int attempt = 0; attempt < kMaxAttemptCount && GetNow() < deadline; ++attempt) {
    Result<Response> response = co_await CallNode(network, {report.id(), 0}, method, {}, deadline - GetNow());
    if (response.ok()) {
      *(report.*get_field)() = *std::move(response);
      co_return;
    }
    report.set_error(response.status().ToString());
    co_await Sleep(kRetryDelay);
  }
}

pb::NodeReport MakeNodeReport(const NodeConfig& node) {
  pb::NodeReport report;
  report.set_id(node.id);
  report.set_name(node.name);
  report.set_role(std::string(GetRoleName(node.role)));
  report.set_address(node.address);
  return report;
}

Task<pb::NodeReport> CollectNodeReport(Network& network, NodeConfig node) {
  pb::NodeReport report = MakeNodeReport(node);
  if (node.role == kMetaRole) {
    co_await QueryNode(network, methods::kGetMetaNodeStatus, report, &pb::NodeReport::mutable_meta);
  } else if (node.role == kDataRole) {
    co_await QueryNode(network, methods::kGetDataNodeStatus, report, &pb::NodeReport::mutable_data);
  } else {
    co_await QueryNode(network, methods::kGetArchiveNodeStatus, report, &pb::NodeReport::mutable_archive);
  }
  co_return report;
}

struct ReplicaView {
  const pb::NodeReport* node;
  const pb::ReplicaStatus* status;
};

std::vector<ReplicaView> ListReachableReplicas(const std::vector<pb::NodeReport>& reports, ShardId shard) {
  std::vector<ReplicaView> replicas;
  for (const pb::NodeReport& report : reports) {
    for (const pb::ReplicaStatus& replica : report.meta().replicas()) {
      if (replica.shard() == shard) replicas.push_back({&report, &replica});
    }
  }
  return replicas;
}

Task<pb::ShardReport> CollectShardReport(ShardRouter& router, const pb::ClusterMap& map,
                                         const std::vector<pb::NodeReport>& nodes, ShardId shard) {
  pb::ShardReport report;
  report.set_shard(shard);
  for (NodeId replica : GetGroupHosts(map, shard)) report.add_replicas(replica);

  const std::vector<ReplicaView> reachable = ListReachableReplicas(nodes, shard);
  std::string reason = fmt::format("only {} of {} replicas answer", reachable.size(), report.replicas_size());
  if (2 * std::ssize(reachable) > map.groups(static_cast<int>(shard)).voters_size()) {
    Result<pb::ShardStatus> status =
        co_await router.Call(shard, methods::kGetShardStatus, {}, GetNow() + kRequestTimeout);
    if (status.ok() && !status->history_conflict().empty()) {
      report.set_is_halted(true);
      report.set_wait_reason(status->history_conflict());
      co_return report;
    }
    if (status.ok()) {
      *report.mutable_status() = *std::move(status);
      co_return report;
    }
    reason = status.status().ToString();
  }
  for (const auto& [node, replica] : reachable) {
    if (!replica->wait_reason().empty()) reason += fmt::format("; {}: {}", node->name(), replica->wait_reason());
  }
  report.set_wait_reason(reason);
  co_return report;
}

Task<> FetchMap(MapClient& maps) { co_await maps.FetchLatestMap(); }

// The map is fetched meanwhile, so that a silent node costs one timeout.
Task<std::vector<pb::NodeReport>> CollectServerReports(Network& network, const ClusterConfig& config, MapClient& maps) {
  TaskScope fetch;
  fetch.Spawn(FetchMap(maps));
  while (true) {
    const std::vector<NodeId> servers = GetServers(maps.GetMap());
    std::vector<pb::NodeReport> reports = co_await CollectNodeReports(network, config, servers);
    co_await fetch.WaitUntilAtMost(0);
    if (servers == GetServers(maps.GetMap())) co_return reports;
  }
}

// Movers serve no requests, so they are listed only if the scheduler's shard has answered.
void AddMoverReports(const pb::ClusterMap& map, pb::StatusReport& report) {
  const pb::ShardReport& scheduler = report.shards(kSchedulerShard - kFirstShard);
  if (!scheduler.has_status()) return;
  for (NodeId id : GetNodesWithRole(map, kMoverRole)) {
    pb::NodeReport& mover = *report.add_nodes() = MakeNodeReport(ToNodeConfig(*FindNode(map, id)));
    if (!Contains(scheduler.status().silent_movers(), id)) continue;
    mover.set_error(fmt::format("no request to the scheduler for over {}", FormatDuration(kClaimTimeout)));
  }
}

}  // namespace

Task<std::vector<pb::NodeReport>> CollectNodeReports(Network& network, const ClusterConfig& config,
                                                     std::vector<NodeId> nodes) {
  std::vector<Task<pb::NodeReport>> tasks;
  tasks.reserve(nodes.size());
  const MapClient maps(network, config);
  for (NodeId id : nodes) {
    const NodeConfig* node = FindNode(config, id);
    tasks.push_back(CollectNodeReport(network, node != nullptr ? *node : ToNodeConfig(*FindNode(maps.GetMap(), id))));
  }
  co_return co_await WhenAll(std::move(tasks));
}

NodeId FindShardLeader(const std::vector<pb::NodeReport>& reports, ShardId shard) {
  const std::vector<ReplicaView> replicas = ListReachableReplicas(reports, shard);
  const auto newest = std::ranges::max_element(
      replicas, {}, [](ReplicaView replica) { return std::pair(replica.status->term(), replica.status->is_leader()); });
  return newest != replicas.end() && newest->status->is_leader() ? newest->node->id() : 0;
}

Task<pb::StatusReport> CollectStatus(Network& network, const ClusterConfig& config) {
  ShardRouter router(network, config);
  const std::vector<pb::NodeReport> nodes = co_await CollectServerReports(network, config, router.GetMapClient());
  const SharedMap map = router.GetMapClient().GetSharedMap();

  std::vector<Task<pb::ShardReport>> shard_tasks;
  for (ShardId shard = kFirstShard; shard <= GetShardCount(*map); ++shard) {
    shard_tasks.push_back(CollectShardReport(router, *map, nodes, shard));
  }

  pb::StatusReport report;
  report.set_cluster_id(config.cluster_id);
  *report.mutable_maintenance() = map->maintenance();
  for (pb::ShardReport& shard : co_await WhenAll(std::move(shard_tasks))) *report.add_shards() = std::move(shard);
  for (const pb::NodeReport& node : nodes) {
    pb::NodeReport& added = *report.add_nodes() = node;
    added.set_is_safe_to_restart(node.has_meta() && CheckSafeToStop(*map, nodes, {node.id()}).ok());
  }
  AddMoverReports(*map, report);
  co_return report;
}

}  // namespace firn
