#include "meta/meta_server.h"

#include <optional>
#include <set>
#include <vector>

#include <spdlog/spdlog.h>

#include "cluster/map_follower.h"
#include "cluster/meta_methods.h"
#include "cluster/reactor_runner.h"
#include "meta/membership/health_monitor.h"
#include "meta/server/meta_reactor.h"

namespace firn {
namespace {

class MetaServer final : public Service {
 public:
  explicit MetaServer(Environment& environment) : environment_(environment), reactors_(environment.reactors.size()) {}

  Task<Status> Start() {
    Result<std::unique_ptr<raft::Host>> host = co_await raft::Host::Open(environment_);
    FIRN_CO_RETURN_IF_ERROR(host);
    host_ = std::move(*host);
    const Result<uint64_t> stored_version = co_await LoadStoredMap(environment_);
    FIRN_CO_RETURN_IF_ERROR(stored_version);
    MapClient maps(*environment_.reactors.front().network, environment_.config);
    // On an empty disk, the initial map could start replicas that left this node long ago.
    if (*stored_version == 0) co_await maps.FetchLatestMap();
    const SharedMap map = maps.GetSharedMap();
    if (map->version() != *stored_version) FIRN_CO_RETURN_IF_ERROR(co_await StoreMap(environment_, *map));

    std::vector<Task<Status>> starts;
    starts.reserve(reactors_.size());
    for (size_t index = 0; index < reactors_.size(); ++index)
      starts.push_back(runner_.RunOnReactor(index, StartReactor(index, map)));
    for (const Status& status : co_await WhenAll(std::move(starts))) {
      // Other reactors are already running, and their objects cannot be destroyed from this thread.
      if (!status.ok()) AbortProcess(status.ToString());
    }
    health_.emplace(environment_, *host_, [this](const meta::HealthView& view) { DistributeHealth(view); });
    RecordUsedReactors(*map);
    if (environment_.config.leader_balancing_delay > 0s) tasks_.Spawn(BalanceLoad());
    reactors_.front()->GetServer().Register(
        methods::kGetMetaNodeStatus,
        [this](const CallContext& /*context*/, pb::Empty& /*request*/) { return GetNodeStatus(); });
    reactors_.front()->GetServer().Register(
        methods::kAdoptClusterMap, [this](const CallContext& /*context*/, pb::ClusterMap& map) { return Adopt(map); });
    follower_.emplace(environment_, map->version(),
                      MapFollower::Hooks{[this](pb::Heartbeat& heartbeat) { return FillHeartbeat(heartbeat); },
                                         [this](const SharedMap& stored) { DistributeMap(stored); },
                                         [this] { return reactors_.front()->HasLatestMap(); }});
    co_return Status();
  }

 private:
  Task<Status> StartReactor(size_t index, SharedMap map) {
    reactors_[index] = std::make_unique<meta::MetaReactor>(environment_, index, *host_);
    co_return co_await reactors_[index]->StartShards(std::move(map));
  }

  void RecordUsedReactors(const pb::ClusterMap& map) {
    for (ShardId group = kMapGroup; group <= GetShardCount(map); ++group) {
      if (group != kMapGroup && !Contains(GetGroupHosts(map, group), environment_.node) && !host_->HasLog(group))
        continue;
      if (const auto [reactor, is_new] = used_reactors_.insert(group % reactors_.size()); is_new)
        health_->WatchReactor(*reactor);
    }
  }

  Task<Result<pb::Empty>> Adopt(pb::ClusterMap& map) {
    AdoptMap(*environment_.reactors.front().network, std::make_shared<pb::ClusterMap>(std::move(map)));
    co_return pb::Empty();
  }

  void DistributeMap(const SharedMap& map) {
    RecordUsedReactors(*map);
    for (size_t index = 0; index < reactors_.size(); ++index) {
      environment_.reactors[index].loop->Post([this, index, map] { reactors_[index]->SetMap(map); });
    }
  }

  void DistributeHealth(const meta::HealthView& view) {
    for (size_t index = 0; index < reactors_.size(); ++index) {
      environment_.reactors[index].loop->Post([this, index, view] { reactors_[index]->SetHealth(view); });
    }
  }

  Task<> BalanceLoad() {
    meta::LoadPolicy policy;
    while (true) {
      co_await Sleep(meta::LoadPolicy::kInterval);
      std::vector<meta::ShardLoad> loads;
      for (const size_t index : used_reactors_) {
        std::ranges::move(co_await runner_.RunOnReactor(index, TakeReactorLoads(index)), std::back_inserter(loads));
      }
      const std::map<NodeId, double> peer_rates = health_->GetAvailablePeerRates();
      const auto transfer = policy.AddInterval(loads, peer_rates);
      health_->SetLoad(policy.GetRequestRate(), policy.IsBusy(), policy.PlanSuccessors(loads, peer_rates));
      if (!transfer) continue;
      const size_t index = transfer->shard % reactors_.size();
      const Status status = co_await runner_.RunOnReactor(index, TransferLeadership(index, *transfer));
      spdlog::info("shard {}: transfer from this overloaded node to node {}: {}", transfer->shard, transfer->target,
                   status.ToString());
    }
  }

  Task<std::vector<meta::ShardLoad>> TakeReactorLoads(size_t index) { co_return reactors_[index]->TakeLoads(); }

  Task<Status> TransferLeadership(size_t index, meta::LoadPolicy::Transfer transfer) {
    co_return reactors_[index]->TransferLeadership(transfer.shard, transfer.target);
  }

  Task<> FillHeartbeat(pb::Heartbeat& heartbeat) {
    Result<pb::MetaNodeStatus> status = co_await GetNodeStatus();
    heartbeat.mutable_replicas()->Swap(status->mutable_replicas());
  }

  Task<pb::MetaNodeStatus> GetReactorStatus(size_t index) { co_return reactors_[index]->GetReplicaStatuses(); }

  Task<Result<pb::MetaNodeStatus>> GetNodeStatus() {
    pb::MetaNodeStatus status;
    *status.mutable_health() = health_->GetHealth();
    *status.mutable_maintenance() = environment_.reactors.front().network->GetClusterMap()->maintenance();
    for (const size_t index : used_reactors_) {
      status.MergeFrom(co_await runner_.RunOnReactor(index, GetReactorStatus(index)));
    }
    co_return status;
  }

  Environment& environment_;
  std::unique_ptr<raft::Host> host_;
  std::vector<std::unique_ptr<meta::MetaReactor>> reactors_;  // Each is touched only by its own event loop.
  // The first reactor, and those that have had a replica. No periodic work wakes the others.
  std::set<size_t> used_reactors_;
  ReactorRunner runner_{environment_};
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
