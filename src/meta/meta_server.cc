#include "meta/meta_server.h"

#include <optional>
#include <set>
#include <vector>

#include <spdlog/spdlog.h>

#include "cluster/lane_runner.h"
#include "cluster/map_follower.h"
#include "cluster/meta_methods.h"
#include "meta/membership/health_monitor.h"
#include "meta/server/meta_lane.h"

namespace firn {
namespace {

class MetaServer final : public Service {
 public:
  explicit MetaServer(Environment& environment) : environment_(environment), lanes_(environment.lanes.size()) {}

  Task<Status> Start() {
    Result<std::unique_ptr<raft::Host>> host = co_await raft::Host::Open(environment_);
    FIRN_CO_RETURN_IF_ERROR(host);
    host_ = std::move(*host);
    const Result<uint64_t> stored_version = co_await LoadStoredMap(environment_);
    FIRN_CO_RETURN_IF_ERROR(stored_version);
    MapClient maps(*environment_.lanes.front().network, environment_.config);
    // On an empty disk, the initial map could start replicas that left this node long ago.
    if (*stored_version == 0) co_await maps.FetchLatestMap();
    const SharedMap map = maps.GetSharedMap();
    if (map->version() != *stored_version) FIRN_CO_RETURN_IF_ERROR(co_await StoreMap(*environment_.disk, *map));

    std::vector<Task<Status>> starts;
    starts.reserve(lanes_.size());
    for (size_t index = 0; index < lanes_.size(); ++index)
      starts.push_back(runner_.RunOnLane(index, StartLane(index, map)));
    for (const Status& status : co_await WhenAll(std::move(starts))) {
      // Other lanes are already running, and their objects cannot be destroyed from this thread.
      if (!status.ok()) AbortProcess(status.ToString());
    }
    health_.emplace(environment_, *host_, [this](const meta::HealthView& view) { DistributeHealth(view); });
    RecordUsedLanes(*map);
    if (environment_.config.leader_balancing_delay > 0s) tasks_.Spawn(BalanceLoad());
    lanes_.front()->GetServer().Register(
        methods::kGetMetaNodeStatus,
        [this](const CallContext& /*context*/, pb::Empty& /*request*/) { return GetNodeStatus(); });
    lanes_.front()->GetServer().Register(
        methods::kAdoptClusterMap, [this](const CallContext& /*context*/, pb::ClusterMap& map) { return Adopt(map); });
    follower_.emplace(environment_, map->version(),
                      MapFollower::Hooks{[this](pb::Heartbeat& heartbeat) { return FillHeartbeat(heartbeat); },
                                         [this](const SharedMap& stored) { DistributeMap(stored); },
                                         [this] { return lanes_.front()->HasLatestMap(); }});
    co_return Status();
  }

 private:
  Task<Status> StartLane(size_t index, SharedMap map) {
    lanes_[index] = std::make_unique<meta::MetaLane>(environment_, index, *host_);
    co_return co_await lanes_[index]->StartShards(std::move(map));
  }

  void RecordUsedLanes(const pb::ClusterMap& map) {
    for (ShardId group = kMapGroup; group <= GetShardCount(map); ++group) {
      if (group != kMapGroup && !Contains(GetGroupHosts(map, group), environment_.node)) continue;
      if (const auto [lane, is_new] = used_lanes_.insert(group % lanes_.size()); is_new) health_->WatchLane(*lane);
    }
  }

  Task<Result<pb::Empty>> Adopt(pb::ClusterMap& map) {
    AdoptMap(*environment_.lanes.front().network, std::make_shared<pb::ClusterMap>(std::move(map)));
    co_return pb::Empty();
  }

  void DistributeMap(const SharedMap& map) {
    RecordUsedLanes(*map);
    for (size_t index = 0; index < lanes_.size(); ++index) {
      environment_.lanes[index].loop->Post([this, index, map] { lanes_[index]->SetMap(map); });
    }
  }

  void DistributeHealth(const meta::HealthView& view) {
    for (size_t index = 0; index < lanes_.size(); ++index) {
      environment_.lanes[index].loop->Post([this, index, view] { lanes_[index]->SetHealth(view); });
    }
  }

  Task<> BalanceLoad() {
    meta::LoadPolicy policy;
    while (true) {
      co_await Sleep(meta::LoadPolicy::kInterval);
      std::vector<meta::ShardLoad> loads;
      for (const size_t index : used_lanes_) {
        std::ranges::move(co_await runner_.RunOnLane(index, TakeLaneLoads(index)), std::back_inserter(loads));
      }
      const std::map<NodeId, double> peer_rates = health_->GetAvailablePeerRates();
      const auto transfer = policy.AddInterval(loads, peer_rates);
      health_->SetLoad(policy.GetRequestRate(), policy.IsBusy(), policy.PlanSuccessors(loads, peer_rates));
      if (!transfer) continue;
      const size_t index = transfer->shard % lanes_.size();
      const Status status = co_await runner_.RunOnLane(index, TransferLeadership(index, *transfer));
      spdlog::info("shard {}: transfer from this overloaded node to node {}: {}", transfer->shard, transfer->target,
                   status.ToString());
    }
  }

  Task<std::vector<meta::ShardLoad>> TakeLaneLoads(size_t index) { co_return lanes_[index]->TakeLoads(); }

  Task<Status> TransferLeadership(size_t index, meta::LoadPolicy::Transfer transfer) {
    co_return lanes_[index]->TransferLeadership(transfer.shard, transfer.target);
  }

  Task<> FillHeartbeat(pb::Heartbeat& heartbeat) {
    Result<pb::MetaNodeStatus> status = co_await GetNodeStatus();
    heartbeat.mutable_replicas()->Swap(status->mutable_replicas());
  }

  Task<std::vector<pb::ReplicaStatus>> GetLaneStatus(size_t index) { co_return lanes_[index]->GetReplicaStatuses(); }

  Task<Result<pb::MetaNodeStatus>> GetNodeStatus() {
    pb::MetaNodeStatus status;
    *status.mutable_health() = health_->GetHealth();
    for (const size_t index : used_lanes_) {
      for (pb::ReplicaStatus& replica : co_await runner_.RunOnLane(index, GetLaneStatus(index))) {
        *status.add_replicas() = std::move(replica);
      }
    }
    co_return status;
  }

  Environment& environment_;
  std::unique_ptr<raft::Host> host_;
  std::vector<std::unique_ptr<meta::MetaLane>> lanes_;  // Each is touched only by its own event loop.
  // The first lane, and those that have had a replica. No periodic work wakes the others.
  std::set<size_t> used_lanes_;
  LaneRunner runner_{environment_};
  std::optional<meta::HealthMonitor> health_;
  std::optional<MapFollower> follower_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<Service>>> StartMetaServer(Environment& environment) {
  auto server = std::make_unique<MetaServer>(environment);
  FIRN_CO_RETURN_IF_ERROR(co_await server->Start());
  co_return std::unique_ptr<Service>(std::move(server));
}

}  // namespace firn
