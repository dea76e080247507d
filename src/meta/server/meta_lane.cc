#include "meta/server/meta_lane.h"

#include <algorithm>

#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "meta/txn/methods.h"

namespace firn::meta {

MetaLane::MetaLane(const Environment& environment, size_t index)
    : environment_(environment),
      index_(index),
      network_(*environment.lanes[index].network),
      router_(network_, environment.config),
      server_(network_) {
  RegisterMethods();
}

Task<Status> MetaLane::StartShards(raft::Host& host) {
  for (ShardId id = kFirstShard; router_.HasShard(id); ++id) {
    const std::vector<NodeId> replicas = GetShardReplicas(environment_.config, id);
    if (id % environment_.lanes.size() != index_ || std::ranges::count(replicas, environment_.node) == 0) continue;
    Result<std::unique_ptr<Shard>> shard = co_await Shard::Start(environment_, network_, router_, host, id);
    FIRN_CO_RETURN_IF_ERROR(shard);
    shards_[id] = std::move(*shard);
  }
  co_return Status();
}

std::vector<pb::ReplicaStatus> MetaLane::GetReplicaStatuses() const {
  std::vector<pb::ReplicaStatus> statuses;
  statuses.reserve(shards_.size());
  for (const auto& [id, shard] : shards_) statuses.push_back(shard->GetStatus());
  return statuses;
}

template <typename Component, typename Selector>
LeaderDispatcher<Component> MetaLane::MakeDispatcher(Selector get_component) {
  using Route = typename LeaderDispatcher<Component>::Route;
  return {server_, [this, get_component](ShardId id) -> Result<Route> {
            const auto shard = shards_.find(id);
            if (shard == shards_.end()) return pb::NOT_LEADER;
            const Result<Leader*> leader = shard->second->GetLeader();
            if (!leader.ok()) return leader.status();
            return Route{&std::invoke(get_component, **leader), &(*leader)->request_tasks};
          }};
}

void MetaLane::RegisterMethods() {
  auto sessions = MakeDispatcher<SessionService>(&Leader::sessions);
  sessions.Register(methods::kOpenSession, &SessionService::Open);
  sessions.Register(methods::kCloseSession, &SessionService::Close);
  sessions.Register(methods::kPoll, &SessionService::Poll);

  auto reads = MakeDispatcher<ReadService>(&Leader::reads);
  reads.Register(methods::kLookup, &ReadService::Lookup);
  reads.Register(methods::kGetInode, &ReadService::GetInode);
  reads.Register(methods::kReadDirectory, &ReadService::ReadDirectory);

  MakeDispatcher<MutationService>(&Leader::mutations).Register(methods::kMutate, &MutationService::Mutate);
  MakeDispatcher<TransactionCoordinator>(&Leader::transactions)
      .Register(methods::kResolve, &TransactionCoordinator::Resolve);

  auto participant = MakeDispatcher<TransactionParticipant>(&Leader::participant);
  participant.Register(methods::kPrepare, &TransactionParticipant::Prepare);
  participant.Register(methods::kFinishIntent, &TransactionParticipant::Finish);

  auto chunks = MakeDispatcher<ChunkService>(&Leader::chunks);
  chunks.Register(methods::kListChunks, &ChunkService::ListChunks);
  chunks.Register(methods::kReadChunkEvents, &ChunkService::ReadEvents);
  chunks.Register(methods::kCheckChunks, &ChunkService::CheckChunks);

  auto inspection = MakeDispatcher<InspectionService>(&Leader::inspection);
  inspection.Register(methods::kGetShardStatus, &InspectionService::GetShardStatus);
  inspection.Register(methods::kScanShard, &InspectionService::ScanShard);

  auto coordinator =
      MakeDispatcher<hsm::Coordinator>([](Leader& leader) -> hsm::Coordinator& { return *leader.coordinator; });
  hsm::RegisterMethods(coordinator);
}

}  // namespace firn::meta
