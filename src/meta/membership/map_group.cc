#include "meta/membership/map_group.h"

#include "cluster/map_client.h"
#include "common/coding.h"

namespace firn::meta {
namespace {

constexpr const char* kMapKey = "M";

}  // namespace

Task<Result<std::unique_ptr<HostedReplica>>> MapGroup::Start(const Environment& environment, raft::Host& host,
                                                             raft::ReplicaOptions options) {
  Result<std::unique_ptr<KeyValueStore>> store = co_await environment.disk->OpenStore(
      GetStorePath(kMapGroup), {.has_own_log = false, .is_rebuildable = options.is_redundant});
  FIRN_CO_RETURN_IF_ERROR(store);
  auto group = std::make_unique<MapGroup>(environment, std::move(*store));
  options.store = group->store_.get();
  options.state_machine = group.get();
  Result<std::unique_ptr<raft::Replica>> replica = co_await host.StartReplica(std::move(options));
  FIRN_CO_RETURN_IF_ERROR(replica);
  group->replica_ = std::move(*replica);
  group->Reload();
  co_return std::unique_ptr<HostedReplica>(std::move(group));
}

MapGroup::MapGroup(const Environment& environment, std::unique_ptr<KeyValueStore> store)
    : environment_(environment), store_(std::move(store)) {}

Result<MapLeader*> MapGroup::GetLeader() {
  if (leader_) return leader_.get();
  return Status(pb::NOT_LEADER, {}, replica_->GetLeaderHint());
}

void MapGroup::Apply(uint64_t /*index*/, std::string_view command, WriteBatch& batch) {
  batch.Put(kMapKey, std::string(command));
  store_->Write(batch);
  SetMap(ParseStored<pb::ClusterMap>(command));
}

void MapGroup::Reload() {
  const std::optional<std::string> stored = store_->Get(kMapKey);
  SetMap(stored ? ParseStored<pb::ClusterMap>(*stored) : MakeInitialMap(environment_.config));
}

void MapGroup::StartLeading(uint64_t /*term*/) {
  leader_ = std::make_unique<MapLeader>(environment_.config, *environment_.reactors.front().network, *replica_, map_);
}

void MapGroup::SetMap(pb::ClusterMap map) {
  if (const Status status = CheckMapFormat(map); !status.ok()) AbortProcess(status.message());
  map_ = std::make_shared<const pb::ClusterMap>(std::move(map));
  AdoptMap(*environment_.reactors.front().network, map_);
  if (leader_) leader_->HandleAppliedMap(map_);
}

}  // namespace firn::meta
