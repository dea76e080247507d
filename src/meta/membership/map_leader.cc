#include "meta/membership/map_leader.h"

#include <spdlog/spdlog.h>

#include "cluster/map_client.h"
#include "cluster/map_methods.h"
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
  for (const pb::MapNode& node : map_->nodes()) first_seen_times_.try_emplace(node.id(), GetNow());
  map_applied_.NotifyAll();
}

Task<Result<pb::GetClusterMapResponse>> MapLeader::HandleHeartbeat(const CallContext& context,
                                                                   pb::Heartbeat& heartbeat) {
  const uint64_t known_version = heartbeat.map_version();
  contacts_[context.node] = {std::move(heartbeat), GetNow()};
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

// Silence counts from the start of this term, so a failover or a restart of the whole cluster declares no node dead.
ClusterHealth MapLeader::AssessHealth() const {
  ClusterHealth health;
  for (const pb::MapNode& node : map_->nodes()) {
    const auto contact = contacts_.find(node.id());
    const bool has_reported = contact != contacts_.end();
    const Duration silence = GetNow() - (has_reported ? contact->second.time : first_seen_times_.at(node.id()));
    if (silence < kLivenessTimeout) {
      if (has_reported) health.heartbeats[node.id()] = &contact->second.heartbeat;
    } else if (node.state() != pb::NODE_ACTIVE ||
               (config_.replacement_delay > 0s && silence >= config_.replacement_delay)) {
      health.dead_nodes.insert(node.id());
    }
  }
  return health;
}

Task<Status> MapLeader::UpdateMap(const pb::ChangeClusterRequest& change) {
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
  FIRN_CO_RETURN_IF_ERROR(ApplyOperatorChange(change, health, next));
  // The placement of the configuration stands until something has changed.
  const bool may_balance = map_->version() > 0 || change.change_case() != change.CHANGE_NOT_SET;
  PlanReplicas(health, may_balance, next);
  PlanStorage(health, next);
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
