#include "admin/empty_groups.h"

#include <map>

#include "admin/map_survey.h"
#include "admin/status.h"
#include "cluster/map_client.h"
#include "cluster/map_methods.h"
#include "common/limits.h"
#include "raft/methods.h"

namespace firn {
namespace {

constexpr Duration kReportInterval = 100ms;

void RestartGroup(pb::GroupPlacement& group) {
  pb::GroupPlacement restarted;
  *restarted.mutable_initial_voters() = group.voters();
  *restarted.mutable_voters() = group.voters();
  group = std::move(restarted);
}

using Replicas = std::map<NodeId, pb::ReplicaStatus>;

bool IsEmpty(const Replicas::value_type& replica) { return replica.second.term() == 0; }

// The voters in `replica`'s log that are no longer hosts of its group.
std::vector<NodeId> ListFormerVoters(const pb::ReplicaStatus& replica, const Replicas& replicas) {
  std::vector<NodeId> voters(replica.membership().voters().begin(), replica.membership().voters().end());
  std::erase_if(voters, [&](NodeId voter) { return replicas.contains(voter); });
  return voters;
}

bool PredatesMove(const Replicas& replicas, const pb::GroupPlacement& group) {
  return std::ranges::all_of(replicas, [&](const auto& replica) {
    const pb::ReplicaStatus& status = replica.second;
    return std::pair(status.term(), status.applied_index()) <
               std::pair(group.committed_term(), group.committed_index()) ||
           !ListFormerVoters(status, replicas).empty();
  });
}

auto GetProgress(const Replicas::value_type& replica) {
  return std::pair(replica.second.term(), replica.second.applied_index());
}

// After a cold start an election waits for all voters, and a removed node cannot start. `logs` are the replicas from
// which the group continues, and `replicas` those on its hosts.
Task<Status> ElectWithoutRemovedVoters(Network& network, const pb::ClusterMap& map, ShardId group, const Replicas& logs,
                                       const Replicas& replicas) {
  const NodeId most_complete_node = std::ranges::max_element(logs, {}, GetProgress)->first;
  for (const auto& [node, replica] : logs) {
    pb::ForceElectionRequest request;
    request.set_group(group);
    for (const NodeId voter : ListFormerVoters(replica, replicas)) {
      if (!Contains(GetNodesWithRole(map, kMetaRole), voter)) request.add_lost_voters(voter);
    }
    // If the others are no majority, one log must get a smaller membership.
    request.set_are_removed(2 * request.lost_voters_size() >= replica.membership().voters_size());
    if (replica.term() == 0 || request.lost_voters().empty() || (request.are_removed() && node != most_complete_node))
      continue;
    FIRN_CO_RETURN_IF_ERROR(
        co_await CallNode(network, {node, group}, methods::kForceElection, request, kRequestTimeout));
  }
  co_return Status();
}

// The former voters resume their replicas, or start empty ones if they have deleted them.
void RepeatMove(const Replicas& logs, const Replicas& replicas, const pb::ClusterMap& map, pb::GroupPlacement& group) {
  for (const auto& [node, replica] : logs) {
    for (const NodeId voter : ListFormerVoters(replica, replicas)) {
      const bool is_host = Contains(group.extra_hosts(), voter);
      if (!is_host && Contains(GetNodesWithRole(map, kMetaRole), voter)) group.add_extra_hosts(voter);
    }
  }
  group.clear_committed_term();
  group.clear_committed_index();
  group.set_is_changing(true);
}

// Whether the node answers, but has yet to start or to suspend a replica as `map` demands.
bool LagsBehindMap(const pb::ClusterMap& map, const pb::NodeReport& report) {
  for (ShardId group = kMapGroup; report.has_meta() && group <= GetShardCount(map); ++group) {
    const bool has_replica = std::ranges::count(report.meta().replicas(), group, &pb::ReplicaStatus::shard) != 0;
    if (has_replica != Contains(GetGroupHosts(map, group), report.id())) return true;
  }
  return false;
}

// Gives the nodes time to follow a map that they have only just received.
Task<std::vector<pb::NodeReport>> CollectMetaReports(Network& network, const ClusterConfig& config,
                                                     const pb::ClusterMap& map) {
  for (const TimePoint deadline = GetNow() + kRequestTimeout;; co_await Sleep(kReportInterval)) {
    std::vector<pb::NodeReport> reports =
        co_await CollectNodeReports(network, config, GetNodesWithRole(map, kMetaRole));
    if (GetNow() >= deadline || std::ranges::none_of(reports, std::bind_front(LagsBehindMap, std::cref(map))))
      co_return reports;
  }
}

}  // namespace

Task<Status> RestartOutdatedGroups(Network& network, const ClusterConfig& config, OutdatedGroupPolicy policy) {
  pb::ClusterMap map = *network.GetClusterMap();
  std::map<ShardId, Replicas> groups;
  std::map<ShardId, Replicas> former_groups;
  std::vector<NodeId> nodes;
  for (const pb::NodeReport& report : co_await CollectMetaReports(network, config, map)) {
    if (report.has_meta()) nodes.push_back(report.id());
    for (const pb::ReplicaStatus& replica : report.meta().former_replicas()) {
      if (policy.uses_former_replicas && replica.shard() != kMapGroup && replica.term() != 0)
        former_groups[replica.shard()][report.id()] = replica;
    }
    for (const pb::ReplicaStatus& replica : report.meta().replicas()) {
      if (replica.shard() <= GetShardCount(map) && Contains(GetGroupHosts(map, replica.shard()), report.id())) {
        groups[replica.shard()][report.id()] = replica;
      }
    }
  }
  std::erase_if(groups, [&](const auto& group) {
    const auto& [id, replicas] = group;
    return map.groups(static_cast<int>(id)).committed_index() == 0 || replicas.size() < GetGroupHosts(map, id).size();
  });
  for (const auto& [id, replicas] : groups) {
    if (policy.allows_empty_shards || id == kMapGroup || former_groups.contains(id) ||
        !std::ranges::all_of(replicas, IsEmpty))
      continue;
    co_return Status(
        pb::NOT_PERMITTED,
        fmt::format("shard {} would start without any file: its replicas have moved to nodes that have none "
                    "of its metadata; use `firn backup restore`, or add --allow-empty-shards",
                    id));
  }
  bool has_changed = false;
  for (const auto& [id, replicas] : groups) {
    pb::GroupPlacement& group = *map.mutable_groups(static_cast<int>(id));
    const bool are_hosts_empty = std::ranges::all_of(replicas, IsEmpty);
    if (are_hosts_empty && !former_groups.contains(id)) {
      RestartGroup(group);
    } else if (are_hosts_empty || PredatesMove(replicas, group)) {
      const Replicas& logs = are_hosts_empty ? former_groups.at(id) : replicas;
      FIRN_CO_RETURN_IF_ERROR(co_await ElectWithoutRemovedVoters(network, map, id, logs, replicas));
      RepeatMove(logs, replicas, map, group);
    } else {
      continue;
    }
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
