#include "archive/volume_repacker.h"

#include <algorithm>
#include <set>
#include <tuple>

#include <spdlog/spdlog.h>

#include "archive/archive_methods.h"
#include "archive/evacuation.h"
#include "archive/object_lookup.h"
#include "archive/object_scan.h"
#include "archive/redundancy.h"
#include "cluster/placement.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr size_t kVolumesPerPage = 1024;
constexpr Duration kPagePause = 10ms;
constexpr Duration kRequestLifetime = 1min;  // After its last poll.
constexpr Duration kFailureRetryDelay = 10min;
constexpr Duration kFullNodeRepackDelay = 5s;
// An attempt that finds a bad copy marks it, and the next one reads from another node.
constexpr int kMaxCorruptionCount = 5;

bool IsSparse(const pb::VolumeRecord& volume, uint32_t max_live_percent) {
  return volume.live_bytes() < volume.size() && volume.live_bytes() * 100 <= volume.size() * max_live_percent;
}

bool NeedsOperator(ErrorCode code) { return code == pb::NO_SPACE || code == pb::IO_ERROR || code == pb::CORRUPTED; }

}  // namespace

VolumeRepacker::VolumeRepacker(Network& network, const ClusterConfig& config, VolumeStore& store, ShardRouter& router,
                               CopyTransfer& transfer, CopyRepairer& repairer)
    : config_(config),
      store_(store),
      catalog_(store.GetCatalog()),
      router_(router),
      transfer_(transfer),
      repairer_(repairer),
      server_(network) {
  server_.Register(methods::kListVolumes, [this](const CallContext&, auto& request) { return ListVolumes(request); });
  server_.Register(methods::kRepackVolumes,
                   [this](const CallContext&, auto& request) { return HandleRequest(request); });
  if (config.repack_delay > 0s) tasks_.Spawn(RunBackgroundSelection());
  tasks_.Spawn(RunImportScans());
  tasks_.Spawn(RunRepacks());
}

void VolumeRepacker::FillStatus(pb::ArchiveNodeStatus& status) const {
  status.set_dead_bytes(catalog_.GetSummary().dead_bytes());
  status.set_volumes_to_repack(catalog_.GetSummary().volumes_to_repack());
  status.set_bytes_to_repack(catalog_.GetSummary().bytes_to_repack());
  status.set_volumes_with_repack_error(failures_.size());
  status.set_bytes_repacked(repacked_bytes_);
}

Task<Result<pb::ListVolumesResponse>> VolumeRepacker::ListVolumes(const pb::ListVolumesRequest& request) {
  std::vector<VolumeEntry> volumes = catalog_.ListVolumes(request.after(), kVolumesPerPage);
  std::erase_if(volumes, [](const VolumeEntry& volume) { return IsSiteVolume(volume.id); });
  pb::ListVolumesResponse page;
  for (const VolumeEntry& volume : volumes) *page.add_volumes() = DescribeVolume(volume);
  page.set_is_last_page(volumes.size() < kVolumesPerPage);
  co_return page;
}

pb::VolumeInfo VolumeRepacker::DescribeVolume(const VolumeEntry& volume) const {
  pb::VolumeInfo info;
  info.set_id(volume.id);
  *info.mutable_record() = volume.record;
  if (const auto failure = failures_.find(volume.id); failure != failures_.end()) {
    info.set_repack_error(failure->second.status.message());
  }
  return info;
}

Task<Result<pb::RepackProgress>> VolumeRepacker::HandleRequest(const pb::RepackVolumesRequest& request) {
  std::erase_if(requests_, [](const auto& item) { return GetNow() > item.second.last_poll_time + kRequestLifetime; });
  const auto [state, is_new] = requests_.try_emplace(request.request_id());
  state->second.last_poll_time = GetNow();
  if (is_new) tasks_.Spawn(QueueVolumes(request));
  co_return GetProgress(request);
}

Task<> VolumeRepacker::QueueVolumes(pb::RepackVolumesRequest request) {
  if (request.has_max_live_percent()) {
    co_await VisitSparseVolumes(request.max_live_percent(), [this](const VolumeEntry& volume) {
      store_.QueueRepack(volume.id, pb::REPACK_SPARSE);
    });
  } else if (const VolumeId volume = request.retired_volume();
             catalog_.FindVolume(volume) || (IsImportedVolume(volume) && GetImportNode(volume) == store_.GetNode())) {
    // A catalog that was lost or rolled back lacks imported volumes that still have copies.
    spdlog::warn("retiring volume {}", volume);
    store_.QueueRepack(volume, pb::REPACK_RETIRED);
  }
  failures_.clear();  // The operator may have removed their causes.
  needs_new_round_ = true;
  volume_queued_.NotifyAll();
  while (!(co_await catalog_.Sync()).ok()) co_await Sleep(kBackgroundRetryDelay);
  requests_[request.request_id()] = {.is_queued = true, .last_poll_time = GetNow()};
}

pb::RepackProgress VolumeRepacker::GetProgress(const pb::RepackVolumesRequest& request) {
  const auto is_selected = [&request](VolumeId volume) {
    return !request.has_retired_volume() || volume == request.retired_volume();
  };
  pb::RepackProgress progress;
  progress.set_is_queued(requests_.at(request.request_id()).is_queued);
  if (!request.has_retired_volume()) {
    progress.set_volume_count(catalog_.GetSummary().volumes_to_repack());
    progress.set_live_bytes(catalog_.GetSummary().bytes_to_repack());
  } else if (const std::optional<pb::VolumeRecord> record = catalog_.FindVolume(request.retired_volume())) {
    progress.set_volume_count(1);
    progress.set_live_bytes(record->live_bytes());
  }
  if (current_volume_ != 0 && is_selected(current_volume_) && !catalog_.FindVolume(current_volume_)) {
    progress.set_volume_count(progress.volume_count() + 1);
  }
  for (const auto& [volume, failure] : failures_) {
    const std::optional<pb::VolumeRecord> record = is_selected(volume) ? catalog_.FindVolume(volume) : std::nullopt;
    if (!record) continue;
    if (progress.failed_volume_count() == 0)
      *progress.mutable_first_failed_volume() = DescribeVolume({volume, *record});
    progress.set_failed_volume_count(progress.failed_volume_count() + 1);
  }
  return progress;
}

Task<> VolumeRepacker::VisitSparseVolumes(uint32_t max_live_percent, Function<void(const VolumeEntry&)> visitor) {
  for (VolumeId cursor = 0; catalog_.GetSummary().dead_bytes() > 0;) {
    const std::vector<VolumeEntry> volumes = catalog_.ListVolumes(cursor, kVolumesPerPage);
    for (const VolumeEntry& volume : volumes) {
      if (IsImportedVolume(volume.id)) co_return;
      if (IsSparse(volume.record, max_live_percent)) visitor(volume);
    }
    if (volumes.size() < kVolumesPerPage) co_return;
    cursor = volumes.back().id;
    co_await Sleep(kPagePause);
  }
}

Task<bool> VolumeRepacker::IsNodeFull() {
  const Result<DiskSpace> space = co_await store_.GetDevice().GetSpace();
  co_return space.ok() && space->available_bytes < space->total_bytes / 100;
}

// A full node fails archives, so it does not wait for the whole repack_delay.
Task<> VolumeRepacker::WaitForNextSelection() {
  for (const TimePoint deadline = GetNow() + config_.repack_delay; GetNow() < deadline;) {
    co_await SleepUntil(std::min(deadline, GetNow() + kFullNodeRepackDelay));
    if (co_await IsNodeFull()) break;
  }
}

// A volume is queued when two passes find the same live bytes, because a large deletion may still empty it.
Task<> VolumeRepacker::RunBackgroundSelection() {
  std::map<VolumeId, uint64_t /*live_bytes*/> candidates;
  std::optional<uint64_t> previous_dead_bytes;
  const Duration min_volume_age = FindNode(config_, store_.GetNode())->archive.min_volume_age;
  while (true) {
    co_await WaitForNextSelection();
    const uint64_t dead_bytes = catalog_.GetSummary().dead_bytes();
    if (std::exchange(previous_dead_bytes, dead_bytes) == dead_bytes && candidates.empty()) continue;
    const std::map<VolumeId, uint64_t> previous_candidates = std::exchange(candidates, {});
    co_await VisitSparseVolumes(config_.repack_live_percent, [&](const VolumeEntry& volume) {
      if (volume.record.repack_reason() != pb::REPACK_NONE) return;
      const auto previous = previous_candidates.find(volume.id);
      const bool is_too_young = volume.record.has_stored() && min_volume_age > 0s &&
                                GetWallTime() - volume.record.stored().upload_time() < min_volume_age.count();
      if (!is_too_young && previous != previous_candidates.end() && previous->second == volume.record.live_bytes()) {
        store_.QueueRepack(volume.id, pb::REPACK_SPARSE);
      } else {
        candidates[volume.id] = volume.record.live_bytes();
      }
    });
    volume_queued_.NotifyAll();
  }
}

// The catalog learns of an imported copy only when it is used or compared with the shards, so only they know all the
// copies of a retired imported volume.
Task<> VolumeRepacker::RunImportScans() {
  while (true) {
    std::set<VolumeId> volumes;
    for (const VolumeId volume : catalog_.ListVolumesToRepack()) {
      if (IsImportedVolume(volume) && !scanned_imports_.contains(volume)) volumes.insert(volume);
    }
    if (volumes.empty()) {
      co_await volume_queued_.Wait();
      continue;
    }
    const auto is_retired = [&](const pb::ArchiveLocation& location) { return volumes.contains(location.volume()); };
    co_await ScanAllObjects(router_, [&](const pb::ArchiveObject& object) {
      if (std::ranges::any_of(object.locations(), is_retired)) store_.AdoptCopy(object);
    });
    scanned_imports_.merge(volumes);
  }
}

bool VolumeRepacker::HasRetirement() const {
  return std::ranges::any_of(catalog_.ListVolumesToRepack(), [this](VolumeId volume) {
    return catalog_.FindVolume(volume)->repack_reason() == pb::REPACK_RETIRED;
  });
}

Task<> VolumeRepacker::RunRepacks() {
  while (true) {
    needs_new_round_ = false;
    for (const VolumeId volume : PlanRound()) {
      if (needs_new_round_) break;
      current_volume_ = volume;
      Status status = co_await MoveVolume(volume);
      // Without an idle drive the next volume would time out too, and skipping would lose the order.
      while (status.code() == pb::TIMED_OUT && !needs_new_round_ && !HasRetirement())
        status = co_await MoveVolume(volume);
      // A retirement needs no idle drive, so its next attempt must not wait for one.
      if (status.code() == pb::TIMED_OUT) needs_new_round_ = true;
      RecordResult(volume, status);
      current_volume_ = 0;
    }
    if (needs_new_round_) continue;
    const bool has_work = catalog_.GetSummary().volumes_to_repack() > 0 || !failures_.empty();
    co_await volume_queued_.Wait(has_work ? GetNow() + kBackgroundRetryDelay : kNoDeadline);
  }
}

// Also forgets the imported volumes whose retirement is complete. Retired volumes come first, and then the sparsest,
// which need the least space. Within each tenth of live bytes the order is that of the first copies' ids, so that the
// two nodes put the same objects together.
std::vector<VolumeId> VolumeRepacker::PlanRound() {
  const auto is_erased = [this](const auto& item) { return !catalog_.FindVolume(item.first); };
  std::erase_if(failures_, is_erased);
  std::erase_if(corruption_counts_, is_erased);
  std::set<std::tuple<bool /*is not retired*/, uint64_t /*tenths*/, ObjectId, VolumeId>> order;
  for (const VolumeId volume : catalog_.ListVolumesToRepack()) {
    const auto failure = failures_.find(volume);
    if (failure != failures_.end() && GetNow() < failure->second.retry_time) continue;
    const pb::VolumeRecord record = *catalog_.FindVolume(volume);
    if (record.copy_count() == 0 && scanned_imports_.contains(volume) && store_.GetDevice().MayRemove(volume)) {
      scanned_imports_.erase(volume);
      catalog_.RemoveVolume(volume);
    }
    if (const Status error = store_.GetReclamationError(volume); !error.ok()) {
      failures_[volume] = {error, GetNow() + kRepairRetryDelay};
    }
    if (record.is_open() || record.copy_count() == 0) continue;
    order.emplace(record.repack_reason() != pb::REPACK_RETIRED,
                  record.live_bytes() * 10 / std::max<uint64_t>(record.size(), 1),
                  catalog_.ListVolumeCopies(volume, std::nullopt, 1).front().id, volume);
  }
  std::vector<VolumeId> volumes;
  volumes.reserve(order.size());
  for (const auto& key : order) volumes.push_back(std::get<3>(key));
  return volumes;
}

void VolumeRepacker::RecordResult(VolumeId volume, const Status& status) {
  if (status.code() == pb::CORRUPTED && ++corruption_counts_[volume] < kMaxCorruptionCount) return;
  corruption_counts_.erase(volume);
  failures_.erase(volume);
  if (!NeedsOperator(status.code())) return;
  spdlog::error("cannot repack volume {}: {}", volume, status.ToString());
  failures_[volume] = {status, GetNow() + kFailureRetryDelay};
}

// Fails with CORRUPTED, or with NOT_ARCHIVED while copies wait for another node's, only after it has moved the others.
Task<Status> VolumeRepacker::MoveVolume(VolumeId volume) {
  const Result<DiskSpace> space = co_await store_.GetDevice().GetRepackingSpace();
  FIRN_CO_RETURN_IF_ERROR(space);
  // Moving only a part would use up the space that a sparser volume needs. A spool regains it with each upload.
  const uint64_t live_bytes = catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).live_bytes();
  if (live_bytes > space->available_bytes && !store_.HasBackend()) {
    co_return Status(pb::NO_SPACE, fmt::format("it has {} live bytes, and the node has space for {}", live_bytes,
                                               space->available_bytes));
  }
  Status result;
  for (std::optional<CatalogEntry> cursor;;) {
    std::vector<CatalogEntry> copies = catalog_.ListVolumeCopies(volume, cursor, kMaxBatchSize);
    if (copies.empty()) co_return result;
    cursor = copies.back();
    for (const auto& [id, record] : copies) {
      if (record.size() <= space->available_bytes) continue;
      co_return Status(pb::NO_SPACE, fmt::format("the copy of FID {:#x} has {} bytes, and the node has space for {}",
                                                 id.fid, record.size(), space->available_bytes));
    }
    Status status = co_await MoveCopies(volume, std::move(copies));
    if (!status.ok() && status.code() != pb::CORRUPTED && status.code() != pb::NOT_ARCHIVED) co_return status;
    if (result.ok() || status.code() == pb::NOT_ARCHIVED) result = std::move(status);
  }
}

Task<Status> VolumeRepacker::CheckSpaceForCopies(const std::vector<pb::ArchiveObject>& objects) {
  if (objects.empty()) co_return Status();
  co_await repairer_.RefreshFullNodes();
  const SharedMap map = router_.GetMapClient().GetSharedMap();
  for (const NodeId node : map->archive_nodes()) {
    const NodeConfig* node_config = FindNode(config_, node);
    const bool has_spool =
        node_config == nullptr || node_config->archive.kind != ArchiveBackendConfig::Kind::kSimulated;
    uint64_t byte_count = 0;
    for (const pb::ArchiveObject& object : objects) {
      if (!FindReplacedNode(*map, object, node, repairer_.GetFullNodes(), /*retires_imports=*/true)) continue;
      byte_count = has_spool ? std::max(byte_count, object.size()) : byte_count + object.size();
    }
    if (byte_count == 0) continue;
    const Result<pb::ArchiveNodeStatus> status = co_await transfer_.GetNodeStatus(node);
    if (!status.ok() || status->total_bytes() == 0 || byte_count <= status->available_bytes()) continue;
    co_return Status(pb::NO_SPACE, fmt::format("its second copies need {} bytes on {}, and the node has space for {}",
                                               byte_count, FindNode(*map, node)->name(), status->available_bytes()));
  }
  co_return Status();
}

// The shard names the imported location until another node has its copy, so no crash leaves an object with less.
Task<Result<std::set<ObjectId>>> VolumeRepacker::FindUnprotectedImports(const std::vector<CatalogEntry>& copies) {
  std::set<ObjectId> ids;
  for (const CatalogEntry& copy : copies) ids.insert(copy.id);
  // A node that has just started may not know of a second archive node.
  if (router_.GetMap().archive_nodes_size() < 2 && !co_await router_.GetMapClient().FetchLatestMap())
    co_return Status(pb::UNAVAILABLE);
  const auto objects = co_await FetchObjects(router_, std::exchange(ids, {}), kRequestTimeout);
  if (!objects.ok()) co_return Status(pb::UNAVAILABLE, objects.status().ToString());
  std::vector<pb::ArchiveObject> faulty_objects;
  CopyTransfer::ObjectsByNode other_copies;
  for (const auto& [id, object] : *objects) {
    store_.AdoptCopy(object);
    if (FindRedundancyFault(router_.GetMap(), object, /*retires_imports=*/true) != RedundancyFault::kNone) {
      ids.insert(id);
      // A request for a bad copy would keep its repair pending, and the retirement would never report it.
      if (!catalog_.FindCopy(id).value_or(pb::CopyRecord()).is_bad()) faulty_objects.push_back(object);
      continue;
    }
    for (const pb::ArchiveLocation& location : object.locations()) {
      // An evacuation has yet to move such a location.
      if (!Contains(router_.GetMap().archive_nodes(), location.node())) {
        ids.insert(id);
      } else if (location.node() != store_.GetNode()) {
        other_copies[location.node()].push_back(object);
      }
    }
  }
  FIRN_CO_RETURN_IF_ERROR(co_await CheckSpaceForCopies(faulty_objects));
  co_await transfer_.RequestRedundancy(std::move(faulty_objects));
  ids.merge(co_await transfer_.FindUnconfirmedCopies(std::move(other_copies)));
  co_return ids;
}

Task<Status> VolumeRepacker::MoveCopies(VolumeId volume, std::vector<CatalogEntry> copies) {
  const auto has_left = [&](const ObjectId& id) {
    const std::optional<pb::CopyRecord> record = catalog_.FindCopy(id);
    return !record || record->volume() != volume;
  };
  std::erase_if(copies,
                [this](const CatalogEntry& copy) { return copy.record.is_bad() && repairer_.IsPending(copy.id); });
  Result<std::set<ObjectId>> deferred_ids = std::set<ObjectId>();
  if (IsImportedVolume(volume)) deferred_ids = co_await FindUnprotectedImports(copies);
  FIRN_CO_RETURN_IF_ERROR(deferred_ids);
  std::vector<pb::ArchiveObject> objects;
  for (const auto& [id, record] : copies) {
    if (deferred_ids->contains(id)) continue;
    pb::ArchiveObject& object = objects.emplace_back();
    *object.mutable_id() = id.ToProto();
    object.set_size(record.size());
    object.set_checksum(record.checksum());
  }
  const bool can_read_locally = store_.GetDevice().GetDriveCount() > 1;
  std::vector<NodeId> nodes = transfer_.ListPeers();
  // An imported copy may have no checksum, so a bad volume is its last source.
  if (can_read_locally) nodes.insert(IsImportedVolume(volume) ? nodes.end() : nodes.begin(), store_.GetNode());
  CopySources sources = co_await transfer_.FindSources(std::move(nodes), std::move(objects));
  if (IsImportedVolume(volume) && !sources.have_all_answered) co_return Status(pb::UNAVAILABLE);

  for (auto& [source, source_copies] : sources.copies) {
    std::erase_if(source_copies, [&](const CopyToRead& copy) { return has_left(copy.id); });
    for (const std::span<const CopyToRead> batch : transfer_.SplitIntoBatches(source_copies)) {
      // The copies of a retired volume are at risk, so they queue for drives like a repair. So does the repack of a
      // full node, whose drives may never be idle.
      const bool is_full = co_await IsNodeFull();
      const bool is_retired =
          catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).repack_reason() == pb::REPACK_RETIRED;
      const TransferOptions options{
          .is_preemptible = !is_retired && !is_full, .append_offset = append_offset_, .may_use_reserve = is_full};
      const Result<TransferResult> result =
          co_await transfer_.TransferBatch(source.first, source.second, batch, options);
      FIRN_CO_RETURN_IF_ERROR(result);
      append_offset_ = result->append_offset < config_.archive_volume_size ? result->append_offset : 0;
      std::vector<MovedCopy> moved_copies;
      for (const ObjectId& id : result->stored_ids) {
        repacked_bytes_ += catalog_.FindCopy(id).value_or(pb::CopyRecord()).size();
        moved_copies.push_back({id});
      }
      co_await transfer_.ReportLocations(std::move(moved_copies));
    }
  }

  std::erase_if(copies, [&](const CatalogEntry& copy) { return has_left(copy.id); });
  if (copies.empty()) co_return Status();
  const auto awaits_other_node = [&](const CatalogEntry& copy) {
    return !copy.record.is_bad() && deferred_ids->contains(copy.id);
  };
  if (std::ranges::any_of(copies, awaits_other_node)) co_return Status(pb::NOT_ARCHIVED);
  const auto awaits_medium = [&](const CatalogEntry& copy) {
    return !copy.record.is_bad() && sources.unconfirmed_ids.contains(copy.id);
  };
  if (!sources.have_all_answered || std::ranges::any_of(copies, awaits_medium)) co_return Status(pb::UNAVAILABLE);
  co_return Status(pb::CORRUPTED,
                   fmt::format("cannot write verified copies of {} objects, among them one of FID {:#x}; {}",
                               copies.size(), copies.front().id.fid,
                               can_read_locally ? "`firn fsck` lists the objects without an intact copy"
                                                : "a node with one drive needs an intact copy on another node"));
}

}  // namespace firn
