#include "meta/membership/map_leader.h"

#include <spdlog/spdlog.h>

#include "cluster/map_client.h"
#include "cluster/map_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/upgrade_methods.h"
#include "meta/membership/level_planner.h"
#include "meta/membership/maintenance.h"
#include "meta/membership/operator_changes.h"

namespace firn::meta {
namespace {

// While the map is not settled, heartbeats and plans follow each other at this interval.
constexpr Duration kChangeInterval = 100ms;
constexpr Duration kIdleInterval = kLongPollDuration;
constexpr Duration kLivenessTimeout = 5s;

}  // namespace

MapLeader::MapLeader(const ClusterConfig& config, Network& network, raft::Replica& replica, SharedMap map)
    : config_(config), network_(network), replica_(replica) {
  HandleAppliedMap(std::move(map));
  tasks_.Spawn(RunPlanner());
}

void MapLeader::HandleAppliedMap(SharedMap map) {
  map_ = std::move(map);
  for (const pb::MapNode& node : map_->nodes()) {
    first_seen_times_.try_emplace(node.id(), GetNow());
    TimePoint& end_time = maintenance_end_times_.try_emplace(node.id(), TimePoint::min()).first->second;
    end_time = IsInMaintenance(*map_, node) ? kNoDeadline : std::min(end_time, GetNow());
  }
  map_applied_.NotifyAll();
}

Task<Result<pb::GetClusterMapResponse>> MapLeader::HandleHeartbeat(const CallContext& context,
                                                                   pb::Heartbeat& heartbeat) {
  const uint64_t known_version = heartbeat.map_version();
  contacts_[context.node] = {std::move(heartbeat), GetNow()};
  heartbeat_arrived_.NotifyAll();
  if (known_version >= map_->version()) {
    co_await map_applied_.Wait(GetNow() + (IsSettled(*map_) ? kIdleInterval : kChangeInterval));
  }
  pb::GetClusterMapResponse response;
  if (known_version < map_->version()) *response.mutable_map() = *map_;
  co_return response;
}

Task<Result<pb::ClusterMap>> MapLeader::ChangeCluster(const CallContext& /*context*/,
                                                      pb::ChangeClusterRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await UpdateMap(request));
  co_return *map_;
}

Task<Result<pb::MaintenanceSettings>> MapLeader::ChangeMaintenance(const CallContext& /*context*/,
                                                                   pb::MaintenanceRequest& request) {
  pb::ChangeClusterRequest change;
  *change.mutable_maintenance() = request;
  FIRN_CO_RETURN_IF_ERROR(co_await UpdateMap(change));
  co_return map_->maintenance();
}

Task<Result<pb::UpgradeStatus>> MapLeader::UpgradeCluster(const CallContext& /*context*/, pb::UpgradeRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await UpdateMap({}));
  const TimePoint start_time = GetNow();
  map_applied_.NotifyAll();  // Ends the long polls, so each node sends its next heartbeat now.
  const pb::Empty list_request;
  std::vector<Task<Result<pb::ClientList>>> calls;
  for (ShardId shard = kFirstShard; shard <= map_->open_shard_count(); ++shard)
    calls.push_back(
        router_.Call(shard, methods::kListClients, list_request, start_time + methods::kLevelSurveyTimeout));
  const std::vector<Result<pb::ClientList>> clients = co_await WhenAll(std::move(calls));
  const ClusterHealth health = co_await CollectFreshHeartbeats(start_time);
  pb::UpgradeStatus status = AssessLevels(*map_, health, clients);
  if (request.finalizes()) FIRN_CO_RETURN_IF_ERROR(co_await UpdateMap({}, status.highest_common_level()));
  status.set_required_feature_level(GetRequiredFeatureLevel(*map_));
  co_return status;
}

Task<ClusterHealth> MapLeader::CollectFreshHeartbeats(TimePoint start_time) {
  const auto has_reported = [&](NodeId node) {
    return contacts_.contains(node) && contacts_.at(node).time > start_time;
  };
  const auto is_awaited = [&](const pb::MapNode& node) {
    return node.state() != pb::NODE_REMOVED && !has_reported(node.id());
  };
  while (std::ranges::any_of(map_->nodes(), is_awaited)) {
    if (!co_await heartbeat_arrived_.Wait(start_time + methods::kLevelSurveyTimeout)) break;
  }
  ClusterHealth health = AssessHealth();
  std::erase_if(health.heartbeats, [&](const auto& entry) { return !has_reported(entry.first); });
  co_return health;
}

// Silence counts from the start of this term, so a failover or a restart of the whole cluster declares no node dead.
ClusterHealth MapLeader::AssessHealth() const {
  ClusterHealth health;
  for (const pb::MapNode& node : map_->nodes()) {
    const auto contact = contacts_.find(node.id());
    const bool has_reported = contact != contacts_.end();
    const Duration silence = GetNow() - (has_reported ? contact->second.time : first_seen_times_.at(node.id()));
    Duration outage = silence;
    if (silence < kLivenessTimeout) {
      if (!has_reported) continue;
      health.heartbeats[node.id()] = &contact->second.heartbeat;
      outage = std::chrono::milliseconds(contact->second.heartbeat.write_failure_duration_ms());
      if (outage < kLivenessTimeout) continue;
    }
    const Duration delay = config_.replacement_delay;
    const bool is_overdue = delay > 0s && outage >= delay && maintenance_end_times_.at(node.id()) <= GetNow() - delay;
    if (node.state() != pb::NODE_ACTIVE || is_overdue) health.dead_nodes.insert(node.id());
  }
  return health;
}

Task<Status> MapLeader::UpdateMap(const pb::ChangeClusterRequest& change, FeatureLevel required_level) {
  FIRN_CO_RETURN_IF_ERROR(co_await RecoverNewerMap());
  while (map_->version() < proposed_version_ || !replica_.HasReadLease()) {
    if (map_->version() < proposed_version_) co_await map_applied_.Wait();
    FIRN_CO_RETURN_IF_ERROR(co_await replica_.WaitForReadLease(GetNow() + kLongPollDuration));
  }
  if (network_.GetClusterMap()->version() > map_->version())
    co_return Status(pb::UNAVAILABLE, "a node has a newer cluster map");
  const ClusterHealth health = AssessHealth();
  pb::ClusterMap next = *map_;
  next.set_version(map_->version() + 1);
  EndExpiredWindows(GetWallTime(), next);
  FIRN_CO_RETURN_IF_ERROR(change.has_maintenance() ? ApplyMaintenanceRequest(change.maintenance(), GetWallTime(), next)
                                                   : ApplyOperatorChange(change, health, next));
  // The placement of the configuration stands until something has changed.
  const bool may_balance = map_->version() > 0 || change.change_case() != change.CHANGE_NOT_SET;
  PlanReplicas(health, may_balance, next);
  PlanStorage(health, next);
  PlanFeatureLevel(health, next);
  if (required_level > GetRequiredFeatureLevel(next)) next.set_required_feature_level(required_level);
  next.set_version(map_->version());
  if (next.SerializeAsString() == map_->SerializeAsString()) co_return Status();

  next.set_version(map_->version() + 1);
  co_return co_await CommitMap(next);
}

// Nodes have a newer map only if group 0 runs on empty or old disks. Planning from the older map would issue their
// versions again with other content, and could make them drop replicas and chunks.
Task<Status> MapLeader::RecoverNewerMap() {
  const auto get_version = [](const auto& contact) { return contact.second.heartbeat.map_version(); };
  const auto newest = std::ranges::max_element(contacts_, {}, get_version);
  if (newest != contacts_.end() && get_version(*newest) > network_.GetClusterMap()->version()) {
    auto response = co_await CallNode(network_, {newest->first}, methods::kGetClusterMap, {}, kLongPollDuration);
    FIRN_CO_RETURN_IF_ERROR(response);
    AdoptMap(network_, *response);
  }
  const SharedMap known_map = network_.GetClusterMap();
  if (known_map->version() <= std::max(map_->version(), proposed_version_) || !replica_.HasReadLease())
    co_return Status();
  spdlog::warn("group 0 has version {} of the cluster map, and continues with the nodes' version {}", map_->version(),
               known_map->version());
  co_return co_await CommitMap(*known_map);
}

Task<Status> MapLeader::CommitMap(const pb::ClusterMap& map) {
  const uint64_t version = map.version();
  FIRN_CO_RETURN_IF_ERROR(replica_.Propose(map.SerializeAsString()));
  proposed_version_ = version;
  while (map_->version() < version) co_await map_applied_.Wait();
  co_return Status();
}

Task<> MapLeader::RunPlanner() {
  const pb::ChangeClusterRequest no_change;
  while (true) {
    if (co_await map_applied_.Wait(GetNow() + (IsSettled(*map_) ? kIdleInterval : kChangeInterval))) continue;
    if (const Status status = co_await UpdateMap(no_change); !status.ok()) {
      spdlog::debug("cannot update the cluster map: {}", status.ToString());
    }
  }
}

}  // namespace firn::meta
