#include "admin/empty_groups.h"

#include <set>

#include "admin/status.h"
#include "cluster/map_client.h"
#include "cluster/map_methods.h"
#include "common/limits.h"

namespace firn {
namespace {

// Group 0 may have a leader, whose next versions must not equal this one.
constexpr uint64_t kSkippedVersionCount = 1000;

void RestartGroup(pb::GroupPlacement& group) {
  pb::GroupPlacement restarted;
  *restarted.mutable_initial_voters() = group.voters();
  *restarted.mutable_voters() = group.voters();
  group = std::move(restarted);
}

}  // namespace

Task<Status> RestartEmptyGroups(Network& network, const ClusterConfig& config) {
  MapClient maps(network, config);
  co_await maps.FetchLatestMap();
  pb::ClusterMap map = maps.GetMap();
  std::set<std::pair<ShardId, NodeId>> empty_replicas;
  std::vector<NodeId> nodes;
  for (const pb::NodeReport& report : co_await CollectNodeReports(network, config, GetNodesWithRole(map, kMetaRole))) {
    if (report.has_meta()) nodes.push_back(report.id());
    for (const pb::ReplicaStatus& replica : report.meta().replicas()) {
      if (replica.term() == 0) empty_replicas.emplace(replica.shard(), report.id());
    }
  }
  bool has_changed = false;
  for (ShardId id = kMapGroup; id <= GetShardCount(map); ++id) {
    pb::GroupPlacement& group = *map.mutable_groups(static_cast<int>(id));
    const auto is_empty = [&](NodeId node) { return empty_replicas.contains({id, node}); };
    if (group.committed_index() == 0 || !std::ranges::all_of(GetGroupHosts(map, id), is_empty)) continue;
    RestartGroup(group);
    has_changed = true;
  }
  if (!has_changed) co_return Status();
  map.set_version(map.version() + kSkippedVersionCount);
  for (const NodeId node : nodes)
    FIRN_CO_RETURN_IF_ERROR(co_await CallNode(network, {node}, methods::kAdoptClusterMap, map, kRequestTimeout));
  AdoptMap(network, std::make_shared<pb::ClusterMap>(std::move(map)));
  co_return Status();
}

}  // namespace firn
