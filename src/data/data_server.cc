#include "data/data_server.h"

#include <algorithm>
#include <deque>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "cluster/map_follower.h"
#include "cluster/reactor_runner.h"
#include "data/chunk_migrator.h"
#include "data/chunk_scrubber.h"
#include "data/copy_chunk.h"
#include "data/data_methods.h"
#include "data/disk_maintainer.h"
#include "data/disk_methods.h"
#include "data/shard_follower.h"
#include "rpc/server.h"

namespace firn {
namespace {

// Bounds the memory behind a slow disk. Clients retry.
constexpr uint64_t kMaxPendingWriteBytes = 512 * kMiB;
constexpr size_t kListPageSize = 1024;
constexpr Duration kShardLookupTimeout = 2s;

class DataServer final : public Service {
 public:
  DataServer(Environment& environment, uint64_t stored_map_version, std::unique_ptr<ChunkStore> store)
      : store_(std::move(store)),
        router_(*environment.reactors.front().network, environment.config),
        history_(store_->GetIndexStore(), {.prefix = ChunkIndex::kChunkPrefix, .index_multiplier = 1},
                 *environment.reactors.front().network, environment.config,
                 [this](bool is_retaining) { quarantine_.SetRetention(is_retaining); }),
        quarantine_(
            store_->GetIndexStore(), environment.config.purge_delay,
            [this](ShardId shard, std::vector<ChunkId> ids) { return CollectExpiredChunks(shard, std::move(ids)); }),
        repairer_(
            *environment.reactors.front().network, environment.node, *store_, router_,
            [this](std::vector<ChunkWrite> writes) { return StoreChunks(std::move(writes), ChunkOrigin::kCopy); }),
        migrator_(*environment.reactors.front().network, environment.node, *store_, quarantine_,
                  router_.GetMapClient()),
        scrubber_(*store_, environment.config.data_scrub_period),
        maintainer_(*store_, repairer_, router_.GetMapClient()),
        map_follower_(environment, stored_map_version,
                      {[this](pb::Heartbeat& heartbeat) { return FillHeartbeat(heartbeat); }}),
        server_(*environment.reactors.front().network),
        transfer_servers_(environment.reactors.size()),
        runner_(environment) {
    store_->SetBadChunkHandler([this](const ChunkId& id) { repairer_.Schedule(id, 0s); });
    store_->SetReplayedChunkHandler([this](const ChunkId& id) { TrackChunk(id, ChunkOrigin::kCopy); });
    tasks_.Spawn(FollowMap());
    server_.Register(methods::kFindChunks,
                     [this](const CallContext&, auto& request) { return migrator_.FindChunks(request); });
    server_.Register(methods::kWriteChunks, [this](const CallContext&, auto& request) { return WriteChunks(request); });
    server_.Register(methods::kReadChunk, [this](const CallContext&, auto& request) { return ReadChunk(request); });
    server_.Register(methods::kGetDataNodeStatus, [this](const CallContext&, auto&) { return GetNodeStatus(); });
    server_.Register(methods::kListDisks, [this](const CallContext&, auto&) { return ListDisks(); });
    server_.Register(methods::kChangeDisk, [this](const CallContext&, auto& request) { return ChangeDisk(request); });
    server_.Register(methods::kListStoredChunks,
                     [this](const CallContext&, auto& request) { return ListChunks(request); });
    server_.Register(methods::kListCopyChunks,
                     [this](const CallContext&, auto& request) { return ListCopyChunks(*store_, request); });
  }

  // The first reactor owns the store. The others only receive and send chunks, which is most of the work for large
  // ones.
  Task<> StartTransferReactors(Environment& environment) {
    for (size_t index = 1; index < environment.reactors.size(); ++index) {
      co_await runner_.RunOnReactor(index, RegisterTransfers(index, *environment.reactors[index].network));
    }
  }

 private:
  Task<bool> RegisterTransfers(size_t reactor_index, Network& network) {
    RpcServer& server = transfer_servers_[reactor_index].emplace(network);
    server.Register(methods::kWriteChunks, [this](const CallContext&, auto& request) {
      return runner_.RunOnReactor(0, WriteChunks(request));
    });
    server.Register(methods::kReadChunk,
                    [this](const CallContext&, auto& request) { return runner_.RunOnReactor(0, ReadChunk(request)); });
    co_return true;
  }

  Task<> FollowMap() {
    uint64_t placement_version = router_.GetMap().chunk_placement_version();
    while (true) {
      if (std::exchange(placement_version, router_.GetMap().chunk_placement_version()) != placement_version) {
        for (ShardFollower& follower : followers_) follower.RequestReconciliation();
      }
      reconciled_placement_version_ = placement_version;
      AddFollowers();
      co_await router_.GetMapClient().WaitForNewerMap(router_.GetMap().version());
    }
  }

  void AddFollowers() {
    while (followers_.size() < GetShardCount(router_.GetMap())) {
      followers_.emplace_back(kFirstShard + followers_.size(), router_, *store_, repairer_, history_, quarantine_);
    }
  }

  Task<> FillHeartbeat(pb::Heartbeat& heartbeat) {
    const bool is_reconciling =
        maintainer_.IsReconciling() || std::ranges::any_of(followers_, &ShardFollower::IsReconciling);
    heartbeat.set_write_failure_duration_ms(ToMilliseconds(store_->GetDisks().GetOutageDuration()));
    heartbeat.set_capacity_bytes(store_->GetDisks().ComputeCapacity());
    heartbeat.set_retains_items(quarantine_.IsRetaining() && (quarantine_.GetItemCount() > 0 || is_reconciling));
    if (migrator_.IsSettled(reconciled_placement_version_) && repairer_.GetPendingCount() == 0 && !is_reconciling) {
      heartbeat.set_settled_placement_version(reconciled_placement_version_);
      const uint64_t fenced_version = router_.GetMap().fenced_placement_version();
      if (std::ranges::all_of(followers_, [=](const ShardFollower& each) { return each.HasSeenFence(fenced_version); }))
        heartbeat.set_fenced_placement_version(fenced_version);
    }
    co_return;
  }

  Task<Status> FindShard(Fid fid) {
    const Status status = co_await router_.FindShard(GetShard(fid), GetNow() + kShardLookupTimeout);
    if (status.code() == pb::STALE)
      co_return Status(pb::INVALID_ARGUMENT, fmt::format("FID {:#x} belongs to no shard", fid));
    AddFollowers();
    co_return status;
  }

  Status CheckPlacementVersion(uint64_t version) const {
    const uint64_t own_version = router_.GetMap().chunk_placement_version();
    if (version >= own_version) return {};
    return {pb::STALE, fmt::format("placement_version {} is older than this node's, {}", version, own_version)};
  }

  Task<Result<pb::Empty>> WriteChunks(pb::WriteChunksRequest& request) {
    std::vector<ChunkWrite> writes;
    uint64_t size = 0;
    for (pb::WriteChunksRequest::Chunk& chunk : *request.mutable_chunks()) {
      if (chunk.data().empty() || chunk.data().size() > kMaxChunkSize) {
        co_return Status(pb::INVALID_ARGUMENT,
                         fmt::format("chunk length {} is not between 1 and {}", chunk.data().size(), kMaxChunkSize));
      }
      FIRN_CO_RETURN_IF_ERROR(co_await FindShard(chunk.id().fid()));
      FIRN_CO_RETURN_IF_ERROR(CheckPlacementVersion(chunk.placement_version()));
      size += chunk.data().size();
      writes.push_back({.id = ChunkId::FromProto(chunk.id()), .data = std::move(*chunk.mutable_data())});
    }
    if (pending_write_bytes_ > kMaxPendingWriteBytes) {
      co_return Status(pb::UNAVAILABLE, fmt::format("{} bytes are waiting for the disk", pending_write_bytes_));
    }
    pending_write_bytes_ += size;
    const absl::Cleanup subtract = [this, size] { pending_write_bytes_ -= size; };
    FIRN_CO_RETURN_IF_ERROR(co_await StoreChunks(std::move(writes), ChunkOrigin::kWriter));
    co_return pb::Empty();
  }

  Task<Status> StoreChunks(std::vector<ChunkWrite> writes, ChunkOrigin origin) {
    std::vector<ChunkId> ids(writes.size());
    std::ranges::transform(writes, ids.begin(), &ChunkWrite::id);
    const Status status = co_await store_->Write(std::move(writes));
    for (const ChunkId& id : ids) TrackChunk(id, origin);
    co_return status;
  }

  void TrackChunk(const ChunkId& id, ChunkOrigin origin) {
    // A follower that is added later finds the chunk in its inventory.
    if (const size_t index = GetShard(id.fid) - kFirstShard; index < followers_.size())
      followers_[index].TrackChunk(id, origin);
    migrator_.TrackChunk(id);
    repairer_.CancelIfIntact(id);
  }

  Task<Result<pb::ReadChunkResponse>> ReadChunk(const pb::ReadChunkRequest& request) {
    Result<std::string> data =
        co_await store_->Read(ChunkId::FromProto(request.id()), request.offset(), request.length());
    if (!data.ok()) FIRN_CO_RETURN_IF_ERROR(CheckPlacementVersion(request.placement_version()));
    FIRN_CO_RETURN_IF_ERROR(data);
    pb::ReadChunkResponse response;
    response.set_data(*std::move(data));
    co_return response;
  }

  Task<Result<pb::ListStoredChunksResponse>> ListChunks(const pb::ListStoredChunksRequest& request) {
    pb::ListStoredChunksResponse page =
        co_await store_->List(ChunkId::FromProto(request.after()), kListPageSize, request.verify_content());
    for (auto& chunk : *page.mutable_chunks())
      chunk.set_is_quarantined(quarantine_.Contains(ChunkId::FromProto(chunk.id())));
    co_return page;
  }

  Task<> CollectExpiredChunks(ShardId shard, std::vector<ChunkId> ids) {
    if (shard - kFirstShard < followers_.size())
      co_await followers_[shard - kFirstShard].CollectExpiredChunks(std::move(ids));
  }

  Task<Result<pb::DiskList>> ListDisks() { co_return store_->GetAttacher().ListDisks(); }

  Task<Result<pb::DiskList>> ChangeDisk(const pb::ChangeDiskRequest& request) {
    co_await router_.GetMapClient().FetchLatestMap();  // For its feature level.
    FIRN_CO_RETURN_IF_ERROR(co_await store_->GetAttacher().ChangeDisk(request));
    co_return store_->GetAttacher().ListDisks();
  }

  Task<Result<pb::DataNodeStatus>> GetNodeStatus() {
    Result<pb::DataNodeStatus> status = co_await store_->GetStatus();
    FIRN_CO_RETURN_IF_ERROR(status);
    status->set_is_reconciling(maintainer_.IsReconciling());
    status->set_pending_repairs(repairer_.GetPendingCount());
    status->set_lost_chunks(repairer_.GetLostCount());
    status->set_chunks_repaired(repairer_.GetRepairedCount());
    status->set_quarantined_chunks(quarantine_.GetItemCount());
    status->set_is_retaining(quarantine_.IsRetaining());
    scrubber_.FillStatus(*status);
    for (const ShardFollower& follower : followers_) {
      status->set_unconfirmed_chunks(status->unconfirmed_chunks() + follower.GetUnconfirmedCount());
      status->set_inventory_records_read(status->inventory_records_read() + follower.GetRecordCount());
      if (follower.IsReconciling()) status->set_is_reconciling(true);
    }
    co_return status;
  }

  std::unique_ptr<ChunkStore> store_;
  ShardRouter router_;
  HistoryTracker history_;
  Quarantine<ChunkId> quarantine_;
  ChunkRepairer repairer_;
  std::deque<ShardFollower> followers_;
  uint64_t reconciled_placement_version_ = 0;  // The followers have started to compare inventories under it.
  ChunkMigrator migrator_;
  ChunkScrubber scrubber_;
  DiskMaintainer maintainer_;
  MapFollower map_follower_;
  uint64_t pending_write_bytes_ = 0;
  TaskScope tasks_;
  RpcServer server_;
  std::vector<std::optional<RpcServer>> transfer_servers_;
  ReactorRunner runner_;  // Its tasks refer to the requests of transfer_servers_.
};

}  // namespace

Task<Result<std::unique_ptr<Service>>> StartDataServer(Environment& environment) {
  const Result<uint64_t> map_version = co_await LoadStoredMap(environment);
  FIRN_CO_RETURN_IF_ERROR(map_version);
  Result<std::unique_ptr<ChunkStore>> store = co_await ChunkStore::Open(environment);
  FIRN_CO_RETURN_IF_ERROR(store);
  auto server = std::make_unique<DataServer>(environment, *map_version, *std::move(store));
  co_await server->StartTransferReactors(environment);
  co_return std::unique_ptr<Service>(std::move(server));
}

}  // namespace firn
