#include "archive/archive_server.h"

#include <algorithm>
#include <ranges>

#include "archive/archive_methods.h"
#include "archive/copy_repairer.h"
#include "archive/drive_service.h"
#include "archive/evacuation.h"
#include "archive/inventory_comparer.h"
#include "archive/object_scan.h"
#include "archive/simulated/simulated_library.h"
#include "archive/sole_copy_tracker.h"
#include "archive/spool/volume_uploader.h"
#include "archive/undelete_marks.h"
#include "archive/volume_repacker.h"
#include "archive/volume_scrubber.h"
#include "archive/volume_watcher.h"
#include "cluster/map_follower.h"
#include "cluster/placement.h"
#include "common/retry_delays.h"
#include "storage/quarantine.h"
#include "storage/shard_calls.h"

namespace firn {
namespace {

// The interval between inventory comparisons doubles after a start, because an archive that was running then may
// still complete with a copy that the disk has lost.
constexpr Duration kSpaceMeasurementInterval = 10s;
constexpr Duration kFirstReconciliationInterval = 10s;
constexpr Duration kMaxReconciliationInterval = 6h;
// While a shard has a sole copy here, which keeps `safe-to-stop` from accepting this node.
constexpr Duration kSoleCopyInterval = 1min;
constexpr Duration kSoleCopyPollInterval = 2s;
// Until a shard has the map with a second archive node, it accepts archives with one copy.
constexpr Duration kMapPropagationDelay = 2s;
// The pause is also at least this multiple of a comparison's duration, which grows with the namespace.
constexpr int kReconciliationPauseFactor = 10;
// A copy from a mover that is later still is quarantined by an inventory comparison.
constexpr Duration kTombstoneLifetime = 7 * 24h;
constexpr Duration kTombstonePagePause = 100ms;
constexpr Duration kVolumeCheckInterval = 5s;
constexpr Duration kBackendCheckInterval = 15s;
constexpr size_t kMaxReportedVolumeCount = 256;

class ArchiveServer final : public Service {
 public:
  // `spool` is the device of `store`, or null.
  ArchiveServer(Environment& environment, Network& network, std::unique_ptr<VolumeStore> store, SpooledDevice* spool)
      : node_(environment.node),
        network_(network),
        store_(std::move(store)),
        router_(network, environment.config),
        history_(store_->GetCatalog().GetStore(), {.prefix = Catalog::kCopyPrefix, .index_multiplier = 2}, network,
                 environment.config, [this](bool is_retaining) { quarantine_.SetRetention(is_retaining); }),
        quarantine_(
            store_->GetCatalog().GetStore(), environment.config.purge_delay,
            [this](ShardId shard, std::vector<ObjectId> ids) { return PurgeExpiredCopies(shard, std::move(ids)); }),
        drive_service_(network, *store_, environment.config),
        transfer_(network, environment.config, *store_, drive_service_.GetDrives(), router_),
        repairer_(*store_, router_, transfer_, sole_copies_),
        repacker_(network, environment.config, *store_, router_, transfer_, repairer_),
        scrubber_(environment.node, *store_, drive_service_.GetDrives(), environment.config.archive_scrub_period,
                  FindNode(environment.config, node_)->archive.scrub_interval),
        watcher_(network, *store_, repairer_, spool != nullptr ? kBackendCheckInterval : kVolumeCheckInterval),
        evacuator_(router_, transfer_, repairer_, [this](NodeId node) { return CopyMarks(node); }),
        map_follower_(environment, 0, {[this](pb::Heartbeat& heartbeat) { return FillHeartbeat(heartbeat); }}),
        server_(network) {
    if (spool != nullptr) uploader_.emplace(*store_, *spool);
    store_->SetBadCopyHandler([this](const CatalogEntry& copy) { repairer_.RepairBadCopy(copy); });
    server_.RegisterOneWay(methods::kReportBadCopies, [this](const CallContext&, auto& request) { MarkBad(request); });
    server_.Register(methods::kConfirmCopies, [this](const CallContext&, auto& request) { return Confirm(request); });
    server_.Register(methods::kPurgeObjects, [this](const CallContext&, auto& request) { return Purge(request); });
    server_.Register(methods::kGetArchiveNodeStatus, [this](const CallContext&, auto&) { return GetNodeStatus(); });
    server_.Register(methods::kGetVolumeSize, [this](const CallContext&, auto& request) { return GetSize(request); });
    server_.Register(methods::kGetSiteObjectSizes,
                     [spool](const CallContext&, auto& request) { return GetSiteObjectSizes(spool, request); });
    server_.Register(methods::kListCopies, [this](const CallContext&, auto& request) { return ListCopies(request); });
    StartRecordingUndeletes(store_->GetCatalog().GetStore());
    server_.Register(methods::kStoreUndeleteMarks, [this](const CallContext&, auto& request) {
      return StoreUndeleteMarks(store_->GetCatalog().GetStore(), request);
    });
    server_.Register(methods::kListUndeleteMarks, [this](const CallContext&, auto& request) {
      return ListUndeleteMarks(store_->GetCatalog().GetStore(), request);
    });
    tasks_.Spawn(FollowMap());
    tasks_.Spawn(MeasureSpace());
    tasks_.Spawn(FindDroppedRepairs());
    tasks_.Spawn(FinishRecovery());
    tasks_.Spawn(RunTombstoneExpiry());
    for (const NodeId node : transfer_.ListPeers()) tasks_.Spawn(RecoverMarks(node));
  }

 private:
  Task<> FillHeartbeat(pb::Heartbeat& heartbeat) {
    heartbeat.set_retains_items(quarantine_.IsRetaining() &&
                                (quarantine_.GetItemCount() > 0 || !unreconciled_shards_.empty()));
    return evacuator_.FillHeartbeat(heartbeat);
  }

  Task<Status> PurgeCopies(ShardId shard, std::vector<ObjectId> ids) {
    return store_->PurgeObjects(quarantine_.SelectDeletable(
        std::move(ids), history_.GetRecord(shard).position().generation(),
        [this](const ObjectId& id) { return store_->GetCatalog().FindCopy(id).has_value(); }));
  }

  void MarkBad(const pb::ObjectIds& request) {
    for (const pb::ObjectId& proto_id : request.ids()) {
      const ObjectId id = ObjectId::FromProto(proto_id);
      const std::optional<pb::CopyRecord> record = store_->GetCatalog().FindCopy(id);
      if (record && (record->is_bad() || !store_->GetDevice().DiscardCachedFile(record->volume()))) {
        store_->SetCopyStatus({id, *record}, Status(pb::CORRUPTED, "a reader found a checksum mismatch"));
      }
    }
  }

  Task<Result<pb::CopyResults>> Confirm(const pb::ConfirmCopiesRequest& request) {
    Result<pb::CopyResults> response = co_await store_->ConfirmCopies(request);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (request.retires_imports()) repairer_.StartFullNodeRefresh();
    for (int index = 0; index < request.objects_size(); ++index) {
      sole_copies_.CheckObject(request.objects(index));
      if (request.retires_imports() ? repairer_.HasCapacity() : response->results(index).code() != pb::OK)
        repairer_.CheckObject(request.objects(index), request.retires_imports());
    }
    co_return response;
  }

  Task<Result<pb::Empty>> Purge(const pb::PurgeObjectsRequest& request) {
    if (request.ids().empty()) co_return pb::Empty();
    std::vector<ObjectId> ids(request.ids_size());
    std::ranges::transform(request.ids(), ids.begin(), &ObjectId::FromProto);
    const ShardId shard = GetShard(ids.front().fid);
    if (!router_.HasShard(shard) || !co_await history_.Confirm(shard, request.position())) {
      co_return Status(pb::UNAVAILABLE, fmt::format("this node has not confirmed the history of shard {}", shard));
    }
    FIRN_CO_RETURN_IF_ERROR(co_await PurgeCopies(shard, std::move(ids)));
    co_return pb::Empty();
  }

  Task<Result<pb::ListCopiesResponse>> ListCopies(const pb::ListCopiesRequest& request) {
    if (request.lists_tombstones()) co_return store_->GetCatalog().ListTombstones(ObjectId::FromProto(request.after()));
    // A restore of the metadata would omit the files whose copies the list lacks.
    FIRN_CO_RETURN_IF_ERROR(store_->GetRecovery().GetFirstScanError());
    Result<pb::ListCopiesResponse> page = co_await store_->ListCopies(ObjectId::FromProto(request.after()));
    FIRN_CO_RETURN_IF_ERROR(page);
    for (auto& copy : *page->mutable_copies())
      copy.set_is_quarantined(quarantine_.Contains(ObjectId::FromProto(copy.id())));
    co_return page;
  }

  Task<Result<pb::VolumeSizeResponse>> GetSize(const pb::VolumeSizeRequest& request) {
    const Result<uint64_t> size = co_await store_->GetDevice().GetSize(request.volume());
    FIRN_CO_RETURN_IF_ERROR(size);
    pb::VolumeSizeResponse response;
    response.set_size(*size);
    co_return response;
  }

  static Task<Result<pb::SiteObjectSizesResponse>> GetSiteObjectSizes(SpooledDevice* spool,
                                                                      const pb::SiteObjectSizesRequest& request) {
    if (spool == nullptr) co_return Status(pb::INVALID_ARGUMENT, "the node has no back end in its [nodes.archive]");
    co_return co_await spool->GetSiteArchive().GetSizes(request);
  }

  Task<Result<pb::ArchiveNodeStatus>> GetNodeStatus() {
    pb::ArchiveNodeStatus status;
    drive_service_.FillStatus(status);
    repacker_.FillStatus(status);
    evacuator_.FillStatus(status);
    if (uploader_) uploader_->FillStatus(status);
    if (status.storage_error().empty()) status.set_storage_error(store_->GetRecovery().GetListingError().message());
    status.set_has_storage_error(!status.storage_error().empty());
    status.set_unreadable_volume_count(store_->GetUnreadableVolumes().size());
    for (const auto& [volume, error_time] : store_->GetUnreadableVolumes() | std::views::take(kMaxReportedVolumeCount))
      status.add_unreadable_volumes(volume);
    status.set_sole_copy_fid(sole_copies_.GetAnyFid());
    const pb::CatalogRecord& summary = store_->GetCatalog().GetSummary();
    status.set_copy_count(summary.copy_count());
    status.set_bytes_stored(summary.bytes_stored());
    status.set_volume_count(summary.volume_count());
    status.set_site_object_count(summary.site_object_count());
    status.set_pending_repairs(repairer_.GetPendingCount());
    status.set_lost_copies(repairer_.GetLostCount());
    status.set_is_reconciling(!unreconciled_shards_.empty() || has_dropped_repairs_ ||
                              comparer_.HasCorrectedDigests() || (HasSeveralNodes() && !single_node_shards_.empty()));
    status.set_inventory_records_read(comparer_.GetRecordCount());
    status.set_quarantined_copies(quarantine_.GetItemCount());
    status.set_copies_repaired(repairer_.GetRepairedCount());
    status.set_bad_copies_found(store_->GetBadCopyCount());
    scrubber_.FillStatus(status);
    // Its free space is that of an empty spool, so the scheduler would keep choosing it.
    if (is_spool_full_) status.set_is_failing_writes(true);
    status.set_total_bytes(space_.total_bytes);
    status.set_available_bytes(space_.available_bytes);
    space_requested_.NotifyAll();
    co_return status;
  }

  // Not in GetNodeStatus, which the scheduler uses to detect failures and which must not wait for a busy disk.
  // Each call of it starts the next measurement, because the scheduler also places copies by these figures.
  Task<> MeasureSpace() {
    while (true) {
      if (const Result<DiskSpace> space = co_await store_->GetDevice().GetSpace(); space.ok()) space_ = *space;
      if (uploader_) is_spool_full_ = (co_await store_->GetDevice().CheckWritable()).code() == pb::BUSY;
      co_await space_requested_.Wait(GetNow() + kSpaceMeasurementInterval);
    }
  }

  // One step at a time, so that no range appears during the listing that ends with its release.
  Task<> FinishRecovery() {
    while (true) {
      if (store_->GetRecovery().HasUnidentifiedRanges()) {
        co_await ScanAllObjects(router_, [this](const pb::ArchiveObject& object) { store_->AdoptCopy(object); });
        co_await store_->ReleaseUnidentifiedRanges();
      }
      if (!store_->GetRecovery().HasScanErrors() && !uploader_) co_return;  // A back end may show further volumes.
      co_await Sleep(kRepairRetryDelay);
      co_await store_->RepeatFailedScans();
    }
  }

  Task<> FollowMap() {
    for (ShardId shard = kFirstShard;; ++shard) {
      while (!router_.HasShard(shard)) co_await router_.GetMapClient().WaitForNewerMap(router_.GetMap().version());
      history_.Follow(shard);
      unreconciled_shards_.insert(shard);
      tasks_.Spawn(RunReconciliation(shard));
    }
  }

  // Only a node in use finds the second copies that it must add, so an earlier comparison would report no repairs.
  Task<> WaitUntilPlaced() {
    while (true) {
      const pb::MapNode* node = FindNode(router_.GetMap(), node_);
      if (node != nullptr && (node->state() != pb::NODE_ACTIVE || HoldsData(router_.GetMap(), node_))) co_return;
      co_await router_.GetMapClient().WaitForNewerMap(router_.GetMap().version());
    }
  }

  Task<> RunReconciliation(ShardId shard) {
    co_await WaitUntilPlaced();
    while (!store_->GetRecovery().GetListingError().ok()) co_await Sleep(kBackgroundRetryDelay);
    for (Duration interval = kFirstReconciliationInterval;;
         interval = std::min(2 * interval, kMaxReconciliationInterval)) {
      const TimePoint start = GetNow();
      const uint64_t restart_count = history_.GetRestartCount(shard);
      const bool had_several_nodes = HasSeveralNodes();
      const uint64_t placement_version = router_.GetMap().archive_placement_version();
      const Status status = co_await comparer_.CompareShard(shard);
      if (!status.ok()) spdlog::error("cannot check the stored copies of shard {}: {}", shard, status.ToString());
      co_await ExpireMarks(shard);
      const Duration busy_time = GetNow() - start;
      sole_copies_.FinishScan(shard, start);
      if (had_several_nodes) {
        single_node_shards_.erase(shard);
      } else {
        single_node_shards_.insert(shard);
      }
      if (status.ok()) unreconciled_shards_.erase(shard);
      if (!status.ok()) interval = kFirstReconciliationInterval;
      co_await WaitForNextComparison(shard, restart_count, placement_version, kReconciliationPauseFactor * busy_time,
                                     interval);
      if (NeedsNewComparison(shard, restart_count)) unreconciled_shards_.insert(shard);
    }
  }

  bool NeedsNewComparison(ShardId shard, uint64_t restart_count) {
    return history_.GetRestartCount(shard) != restart_count || comparer_.HasCorrectedDigest(shard);
  }

  bool HasSeveralNodes() { return router_.GetMap().archive_nodes_size() > 1; }

  // A purge waits only for the nodes in archive_nodes. A node that was paused may not have seen itself leave them.
  bool MayHaveMissedPurges(uint64_t compared_placement_version) {
    const pb::ClusterMap& map = router_.GetMap();
    return map.archive_placement_version() != compared_placement_version ||
           (!Contains(map.archive_nodes(), node_) &&
            store_->GetCatalog().GetSummary().copy_count() > quarantine_.GetItemCount());
  }

  // Lowers `interval` if this node has a sole copy or may have missed purges. Ends early if the metadata is replaced,
  // and so may name other copies, or if a second archive node is added.
  Task<> WaitForNextComparison(ShardId shard, uint64_t restart_count, uint64_t placement_version, Duration min_pause,
                               Duration& interval) {
    const TimePoint start_time = GetNow();
    while (!NeedsNewComparison(shard, restart_count)) {
      if (HasSeveralNodes() && single_node_shards_.contains(shard)) {
        interval = kMapPropagationDelay;
        co_return co_await history_.WaitForRestart(shard, restart_count, GetNow() + kMapPropagationDelay);
      }
      if (HasSeveralNodes() && sole_copies_.HasAny(shard)) interval = std::min(interval, kSoleCopyInterval);
      if (MayHaveMissedPurges(placement_version)) interval = std::min(interval, kFirstReconciliationInterval);
      const TimePoint end_time = start_time + std::max(interval, min_pause);
      if (GetNow() >= end_time) break;
      co_await history_.WaitForRestart(shard, restart_count, std::min(end_time, GetNow() + kSoleCopyPollInterval));
    }
  }

  Task<> PurgeExpiredCopies(ShardId shard, std::vector<ObjectId> ids) {
    ids = co_await comparer_.FindUnnamedCopies(shard, ids);
    if (ids.empty()) co_return;
    spdlog::warn("purging {} copies of shard {} whose quarantine has ended", ids.size(), shard);
    if (const Status status = co_await PurgeCopies(shard, std::move(ids)); !status.ok()) {
      spdlog::error("cannot purge copies of shard {}: {}", shard, status.ToString());
    }
  }

  // The node counts as reconciling until it has queued them again.
  Task<> FindDroppedRepairs() {
    for (uint64_t dropped_count = 0;;) {
      co_await repairer_.WaitForDroppedRepairs(dropped_count);
      has_dropped_repairs_ = true;
      co_await Sleep(kFirstReconciliationInterval);
      dropped_count = repairer_.GetDroppedCount();
      for (ShardId shard = kFirstShard; shard <= router_.GetMap().open_shard_count(); ++shard)
        std::ignore = co_await comparer_.CompareShard(shard);
      has_dropped_repairs_ = false;
    }
  }

  Task<Status> CopyMarks(NodeId source) {
    return CopyUndeleteMarks(network_, source, GetShardCount(router_.GetMap()), store_->GetCatalog().GetStore());
  }

  // The catalog may be empty or old, and no volume has the undelete marks.
  Task<> RecoverMarks(NodeId peer) {
    while (Contains(transfer_.ListPeers(), peer) && !(co_await CopyMarks(peer)).ok()) co_await Sleep(kRepairRetryDelay);
  }

  // No restore can repeat an undelete whose object is purged. During a retention the shard may have the wrong history.
  Task<> ExpireMarks(ShardId shard) {
    KeyValueStore& store = store_->GetCatalog().GetStore();
    pb::ListUndeleteMarksRequest listing;
    listing.set_after_fid(MakeFid(shard, 0));
    while (true) {
      const Result<pb::UndeleteMarks> page = co_await ListUndeleteMarks(store, listing);
      if (page->marks().empty()) co_return;
      listing.set_after_fid(page->marks().rbegin()->fid());
      pb::CheckObjectsRequest request;
      std::vector<Fid> fids;
      for (const pb::UndeleteMark& mark : page->marks()) {
        if (!mark.has_object() || store_->GetCatalog().FindCopy(ObjectId::FromProto(mark.object()))) continue;
        *request.add_objects() = mark.object();
        fids.push_back(mark.fid());
      }
      const pb::CheckObjectsResponse response =
          co_await CallUntilConfirmed(router_, history_, shard, methods::kCheckObjects, request);
      if (quarantine_.IsRetaining()) co_return;
      std::vector<Fid> expired_fids;
      for (size_t index = 0; index < fids.size(); ++index) {
        if (GetVerdict(response, index) == pb::VERDICT_GARBAGE) expired_fids.push_back(fids[index]);
      }
      if (!expired_fids.empty()) {
        RemoveUndeleteMarks(store, expired_fids);
        spdlog::info("removed {} undelete marks of shard {}, whose objects are purged", expired_fids.size(), shard);
      }
      co_await comparer_.ThrottleScan(page->marks_size());
    }
  }

  Task<> RunTombstoneExpiry() {
    while (true) {
      co_await Sleep(kMaxReconciliationInterval);
      const WallTime cutoff = GetWallTime() - kTombstoneLifetime.count();
      for (std::optional<ObjectId> cursor = ObjectId{}; cursor;) {
        cursor = store_->GetCatalog().ExpireTombstones(*cursor, cutoff, kMaxBatchSize);
        co_await Sleep(kTombstonePagePause);
      }
    }
  }

  const NodeId node_;
  Network& network_;
  std::unique_ptr<VolumeStore> store_;
  ShardRouter router_;
  HistoryTracker history_;
  Quarantine<ObjectId> quarantine_;
  DriveService drive_service_;
  CopyTransfer transfer_;
  SoleCopyTracker sole_copies_{store_->GetNode()};
  CopyRepairer repairer_;
  VolumeRepacker repacker_;
  VolumeScrubber scrubber_;
  VolumeWatcher watcher_;
  InventoryComparer comparer_{*store_, router_, history_, quarantine_, repairer_, sole_copies_, watcher_};
  std::optional<VolumeUploader> uploader_;
  std::set<ShardId> unreconciled_shards_;  // No comparison with their present history has been completed.
  std::set<ShardId> single_node_shards_;   // Their last comparison began while the cluster had one archive node.
  bool has_dropped_repairs_ = false;
  Evacuator evacuator_;
  MapFollower map_follower_;
  DiskSpace space_;
  bool is_spool_full_ = false;
  Notifier space_requested_;
  TaskScope tasks_;
  RpcServer server_;
};

}  // namespace

Task<Result<std::unique_ptr<Service>>> StartArchiveServerWithBackend(Environment& environment,
                                                                     std::unique_ptr<VolumeBackend> backend) {
  const ClusterConfig& config = environment.config;
  if (GetDriveCount(config, environment.node) == 0 || config.archive_bandwidth == 0 ||
      config.archive_volume_size == 0) {
    co_return Status(pb::INVALID_ARGUMENT,
                     fmt::format("each archive node needs a drive (archive_drive_count is {}), and archive_bandwidth "
                                 "({}) and archive_volume_size ({}) must be positive",
                                 config.archive_drive_count, config.archive_bandwidth, config.archive_volume_size));
  }
  FIRN_CO_RETURN_IF_ERROR(co_await LoadStoredMap(environment));
  Result<std::unique_ptr<Catalog>> catalog = co_await Catalog::Open(*environment.disk);
  FIRN_CO_RETURN_IF_ERROR(catalog);
  VolumeDirectoryOwner owner{fmt::format("{}-{}", config.cluster_id, environment.node),
                             std::bind_front(&Catalog::MatchesVolumeFiles, catalog->get())};
  std::unique_ptr<VolumeDevice> device;
  SpooledDevice* spool = nullptr;
  std::optional<Duration> seal_delay;
  if (backend) {
    auto opened = co_await SpooledDevice::Open(environment, **catalog, std::move(owner), std::move(backend));
    FIRN_CO_RETURN_IF_ERROR(opened);
    spool = opened->get();
    device = *std::move(opened);
    seal_delay = FindNode(config, environment.node)->archive.seal_delay;
  } else if ((*catalog)->GetSummary().backend_fingerprint() != 0 && (*catalog)->HasStoredVolumes()) {
    co_return Status(pb::INVALID_ARGUMENT, "this node has volumes in a back end, but its [nodes.archive] selects none");
  } else {
    device =
        CreateSimulatedLibrary(config, GetDriveCount(config, environment.node), *environment.disk, std::move(owner));
  }
  Result<std::unique_ptr<VolumeStore>> store =
      co_await VolumeStore::Open(*std::move(catalog), std::move(device), environment.node, seal_delay);
  FIRN_CO_RETURN_IF_ERROR(store);
  co_return std::unique_ptr<Service>(
      std::make_unique<ArchiveServer>(environment, *environment.reactors.front().network, *std::move(store), spool));
}

}  // namespace firn
