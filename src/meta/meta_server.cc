#include "meta/meta_server.h"

#include <optional>
#include <vector>

#include "cluster/map_follower.h"
#include "cluster/meta_methods.h"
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
    for (size_t index = 0; index < lanes_.size(); ++index) starts.push_back(RunOnLane(index, StartLane(index, map)));
    for (const Status& status : co_await WhenAll(std::move(starts))) {
      // Other lanes are already running, and their objects cannot be destroyed from this thread.
      if (!status.ok()) AbortProcess(status.ToString());
    }
    lanes_.front().lane->GetServer().Register(
        methods::kGetMetaNodeStatus,
        [this](const CallContext& /*context*/, pb::Empty& /*request*/) { return GetNodeStatus(); });
    follower_.emplace(environment_, map->version(),
                      MapFollower::Hooks{[this](pb::Heartbeat& heartbeat) { return FillHeartbeat(heartbeat); },
                                         [this](const SharedMap& stored) { DistributeMap(stored); },
                                         [this] { return lanes_.front().lane->HasLatestMap(); }});
    co_return Status();
  }

 private:
  // Touched only by its own event loop.
  struct LaneState {
    std::unique_ptr<meta::MetaLane> lane;
    TaskScope tasks;
  };

  template <typename T>
  static Task<> ReportToLoop(Task<T> task, EventLoop& loop, Future<T> future) {
    T value = co_await task;
    loop.Post([future = std::move(future), value = std::move(value)]() mutable { future.Set(std::move(value)); });
  }

  // Runs `task` on the event loop of lane `index`, and resumes on the caller's.
  template <typename T>
  Task<T> RunOnLane(size_t index, Task<T> task) {
    Future<T> future;
    environment_.lanes[index].loop->Post(
        [this, index, report = ReportToLoop(std::move(task), EventLoop::GetCurrent(), future)]() mutable {
          lanes_[index].tasks.Spawn(std::move(report));
        });
    co_return co_await future.Take();
  }

  Task<Status> StartLane(size_t index, SharedMap map) {
    lanes_[index].lane = std::make_unique<meta::MetaLane>(environment_, index, *host_);
    co_return co_await lanes_[index].lane->StartShards(std::move(map));
  }

  void DistributeMap(const SharedMap& map) {
    for (size_t index = 0; index < lanes_.size(); ++index) {
      environment_.lanes[index].loop->Post([this, index, map] { lanes_[index].lane->SetMap(map); });
    }
  }

  Task<> FillHeartbeat(pb::Heartbeat& heartbeat) {
    Result<pb::MetaNodeStatus> status = co_await GetNodeStatus();
    heartbeat.mutable_replicas()->Swap(status->mutable_replicas());
  }

  Task<std::vector<pb::ReplicaStatus>> GetLaneStatus(size_t index) {
    co_return lanes_[index].lane->GetReplicaStatuses();
  }

  Task<Result<pb::MetaNodeStatus>> GetNodeStatus() {
    pb::MetaNodeStatus status;
    for (size_t index = 0; index < lanes_.size(); ++index) {
      for (pb::ReplicaStatus& replica : co_await RunOnLane(index, GetLaneStatus(index))) {
        *status.add_replicas() = std::move(replica);
      }
    }
    co_return status;
  }

  Environment& environment_;
  std::unique_ptr<raft::Host> host_;
  std::vector<LaneState> lanes_;
  std::optional<MapFollower> follower_;
};

}  // namespace

Task<Result<std::unique_ptr<Service>>> StartMetaServer(Environment& environment) {
  auto server = std::make_unique<MetaServer>(environment);
  FIRN_CO_RETURN_IF_ERROR(co_await server->Start());
  co_return std::unique_ptr<Service>(std::move(server));
}

}  // namespace firn
