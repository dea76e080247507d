#include "archive/spool/spooled_device.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <tuple>

#include <spdlog/spdlog.h>

#include "archive/simulated/simulated_library.h"
#include "archive/spool/volume_index.h"
#include "cluster/placement.h"

namespace firn {
namespace {

constexpr size_t kMaxConcurrentRemovalCount = 8;
// A writer is admitted only with space for a volume, or for this fraction of a small disk.
constexpr uint64_t kWriterSpaceDivisor = 16;

ClusterConfig RemoveDriveDelays(ClusterConfig config) {
  config.archive_mount_latency = config.archive_full_seek_time = 0s;
  config.archive_bandwidth = std::numeric_limits<int64_t>::max();
  return config;
}

Status MakeOfflineError(VolumeId volume) {
  return {pb::UNAVAILABLE, fmt::format("volume {:#x} needs a recall", volume)};
}

std::set<VolumeId> ListUnstoredVolumes(const Catalog& catalog) {
  std::set<VolumeId> volumes;
  for (std::vector<VolumeEntry> page = catalog.ListVolumes(0, kMaxBatchSize); !page.empty();
       page = catalog.ListVolumes(page.back().id, kMaxBatchSize)) {
    for (const auto& [volume, record] : page) {
      if (IsImportedVolume(volume)) return volumes;
      if (!record.has_stored()) volumes.insert(volume);
    }
  }
  return volumes;
}

// Returns whether the file has arrived intact, and leaves the outcome of its reading in `result`.
Task<bool> CheckIndex(Disk& disk, std::string path, VolumeId volume, Result<pb::StoredVolume>& result) {
  result = co_await ReadVolumeIndex(disk, std::move(path), volume, [](const std::vector<CatalogEntry>&) {});
  co_return result.code() != pb::CORRUPTED;
}

}  // namespace

// Keeps its volume from being evicted, and accounts for what it writes.
class SpooledDevice::Drive final : public DriveHandle {
 public:
  Drive(SpooledDevice& device, std::unique_ptr<DriveHandle> drive) : device_(device), drive_(std::move(drive)) {
    if (LocalVolumes::Volume* volume = device_.local_.Find(drive_->GetVolume())) {
      ++volume->reader_count;
      held_volume_ = {drive_->GetVolume(), volume->sequence};
    }
  }

  VolumeId GetVolume() const override { return drive_->GetVolume(); }
  void Mount(VolumeId volume) override { drive_->Mount(volume); }

  Task<Result<std::vector<Result<std::string>>>> Read(std::vector<Range> ranges) override {
    const VolumeId volume = GetVolume();
    if (ranges.empty()) co_return co_await drive_->Read({});
    FIRN_CO_RETURN_IF_ERROR(device_.RequireOnline(volume));
    if (IsSiteVolume(volume) && device_.local_.Find(volume) == nullptr) {
      // Such a volume is online only if it is lost, or has no bytes to read.
      const Status loss = device_.site_.GetRecentLoss(volume);
      if (loss.ok() && ranges.front().copy_size > 0) co_return MakeOfflineError(volume);
      co_return std::vector(ranges.size(), loss.ok() ? Result<std::string>(std::string()) : loss);
    }
    Result<std::vector<Result<std::string>>> results = co_await drive_->Read(ranges);
    FIRN_CO_RETURN_IF_ERROR(results);
    if (std::ranges::all_of(*results, &Result<std::string>::ok)) co_return results;
    // A cached file that fails says nothing about the bytes that the back end has.
    const pb::VolumeRecord record = device_.GetRecord(volume);
    const uint64_t stored_size =
        record.stored().has_damaged_size() ? record.stored().damaged_size() : record.stored().size();
    for (size_t index = 0; index < ranges.size(); ++index) {
      const bool is_in_backend =
          IsSiteVolume(volume) || (record.has_stored() && ranges[index].offset + ranges[index].length <= stored_size);
      if ((*results)[index].ok() || !is_in_backend) continue;
      const LocalVolumes::Volume* local = device_.local_.Find(volume);
      if (local != nullptr && local->is_cached) co_await device_.local_.Evict(volume);
      co_return MakeOfflineError(volume);
    }
    co_return results;
  }

  Task<Status> Write(std::vector<Block> blocks) override {
    if (is_closed_) co_return co_await drive_->Write({});
    FIRN_CO_RETURN_IF_ERROR(co_await device_.AdmitBlocks(blocks));
    co_return co_await drive_->Write(std::move(blocks));
  }

  Task<Status> Sync(VolumeId volume, uint64_t durable_size) override { return drive_->Sync(volume, durable_size); }
  Task<Status> WaitUntilIdle() override { return drive_->WaitUntilIdle(); }

  void Close() override {
    drive_->Close();
    is_closed_ = true;
    const auto [id, sequence] = std::exchange(held_volume_, {});
    LocalVolumes::Volume* volume = device_.local_.Find(id);
    if (volume != nullptr && volume->sequence == sequence) --volume->reader_count;
  }

 private:
  SpooledDevice& device_;
  std::unique_ptr<DriveHandle> drive_;
  std::pair<VolumeId, uint64_t /*sequence*/> held_volume_;
  bool is_closed_ = false;
};

Task<Result<std::unique_ptr<SpooledDevice>>> SpooledDevice::Open(const Environment& environment, Catalog& catalog,
                                                                 VolumeDirectoryOwner owner,
                                                                 std::unique_ptr<VolumeBackend> backend) {
  const uint64_t fingerprint = backend->GetFingerprint();
  auto device = std::make_unique<SpooledDevice>(environment, catalog, std::move(owner), std::move(backend));
  if (catalog.GetSummary().backend_fingerprint() == fingerprint) co_return device;
  FIRN_CO_RETURN_IF_ERROR(co_await device->ListLocalVolumes());
  if (const Status status = co_await device->remote_.Claim(); !status.ok()) {
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("the archive back end fails its check: {}", status.message()));
  }
  catalog.SetBackendFingerprint(fingerprint);
  FIRN_CO_RETURN_IF_ERROR(co_await catalog.Sync());
  co_return device;
}

SpooledDevice::SpooledDevice(const Environment& environment, Catalog& catalog, VolumeDirectoryOwner owner,
                             std::unique_ptr<VolumeBackend> backend)
    : drive_config_(RemoveDriveDelays(environment.config)),
      disk_(*environment.disk),
      catalog_(catalog),
      transfers_(disk_, VolumeFiles::kTransferDirectory),
      names_(disk_, {}),
      remote_(std::move(backend), transfers_, catalog, owner.name),
      files_(CreateSimulatedLibrary(drive_config_, firn::GetDriveCount(drive_config_, environment.node), disk_,
                                    std::move(owner))),
      local_(*files_, catalog, FindNode(drive_config_, environment.node)->archive.cache_duration),
      recalls_(remote_, site_, transfers_, local_, presence_, catalog,
               FindNode(drive_config_, environment.node)->archive.recall_latency,
               std::bind_front(&SpooledDevice::InstallVolume, this)),
      removals_(kMaxConcurrentRemovalCount) {
  catalog_.SetMoveObserver([this](VolumeId source) {
    removal_barriers_.erase(source);
    // A spooled volume may pass on the copies of any repacked one, to a volume above its barrier.
    if (!IsImportedVolume(source) && !GetRecord(source).has_stored()) removal_barriers_.clear();
  });
}

std::unique_ptr<DriveHandle> SpooledDevice::OpenDrive(size_t drive_index, VolumeId volume, Use use) {
  return std::make_unique<Drive>(*this, files_->OpenDrive(drive_index, volume, use));
}

void SpooledDevice::FillStatus(pb::ArchiveNodeStatus& status) const {
  files_->FillStatus(status);
  status.mutable_limits()->clear_bandwidth();
  if (status.storage_error().empty()) status.set_storage_error(presence_.GetError().message());
  recalls_.FillStatus(status);
  status.set_spooled_bytes(local_.SumSizes(/*is_cached=*/false));
  status.set_cached_bytes(local_.SumSizes(/*is_cached=*/true));
}

Task<Status> SpooledDevice::ListLocalVolumes() {
  if (is_disk_listed_) co_return Status();
  const Result<std::vector<VolumeId>> volumes = co_await files_->ListVolumes();
  FIRN_CO_RETURN_IF_ERROR(volumes);
  FIRN_CO_RETURN_IF_ERROR(co_await transfers_.Reset());
  // The previous process may have died before it synced that a volume is stored.
  FIRN_CO_RETURN_IF_ERROR(co_await catalog_.Sync());
  for (const VolumeId volume : *volumes) {
    const Result<uint64_t> size = co_await files_->GetSize(volume);
    const pb::VolumeRecord record = GetRecord(volume);
    LocalVolumes::Volume& state = local_.Add(volume);
    state.size = size.ok() ? *size : record.size();
    state.is_cached = record.has_stored();
    state.may_be_remote = true;
    if (state.is_cached) state.last_use_time = GetNow();
    if (state.is_cached && state.size != record.stored().size()) co_await local_.Evict(volume);
  }
  is_disk_listed_ = true;
  co_return Status();
}

Task<> SpooledDevice::AddUnrecoveredVolumes(const RemoteStore::Listing& listing,
                                            Function<bool(VolumeId)> is_unrecovered) {
  for (const auto& [volumes, is_index] : {std::pair(&listing.indexes, true), std::pair(&listing.volumes, false)}) {
    for (size_t index = 0; index < volumes->size(); ++index) {
      if (is_unrecovered((*volumes)[index])) unrecovered_volumes_[(*volumes)[index]] |= is_index;
      if (index % kMaxBatchSize == 0) co_await Sleep(0s);
    }
  }
}

Task<Result<std::vector<VolumeId>>> SpooledDevice::ListVolumes() {
  FIRN_CO_RETURN_IF_ERROR(co_await ListLocalVolumes());
  const TimePoint start = GetNow();
  // Any of these may be in the back end, and would otherwise be overwritten or erased if the listing omitted it.
  std::set<VolumeId> unstored_volumes = ListUnstoredVolumes(catalog_);
  for (const auto& [volume, state] : local_.GetAll()) {
    if (!state.is_cached && state.may_be_remote) unstored_volumes.insert(volume);
  }
  // If the catalog may be empty or old, an absence from the listing must repeat like any other.
  for (int count = 0; count < 2; ++count) {
    Result<RemoteStore::Listing> listing = co_await remote_.List();
    FIRN_CO_RETURN_IF_ERROR(listing);
    FIRN_CO_RETURN_IF_ERROR(co_await ledger_.CompleteListing(*listing, std::exchange(unstored_volumes, {})));
    co_await AddUnrecoveredVolumes(*listing, [this](VolumeId volume) { return !GetRecord(volume).has_stored(); });
    if (unrecovered_volumes_.empty() && catalog_.HasStoredVolumes()) break;
    if (count > 0) std::ignore = co_await presence_.CheckAllVolumes(listing, start);  // For HasVolume.
  }
  is_backend_listed_ = true;
  std::set<VolumeId> volumes;
  for (const auto& [volume, state] : local_.GetAll()) {
    if (!IsSiteVolume(volume)) volumes.insert(volume);
  }
  for (const auto& [volume, has_index] : unrecovered_volumes_) volumes.insert(volume);
  co_return std::vector(volumes.begin(), volumes.end());
}

bool SpooledDevice::IsUnrecovered(VolumeId volume) const { return unrecovered_volumes_.contains(volume); }

std::vector<VolumeId> SpooledDevice::ListUnrecoveredVolumes() const {
  const auto volumes = std::views::keys(unrecovered_volumes_);
  return {volumes.begin(), volumes.end()};
}

bool SpooledDevice::HasVolume(VolumeId volume) const {
  const pb::VolumeRecord record = GetRecord(volume);
  if (record.has_stored()) return !record.stored().has_damaged_size();
  return !IsUnrecovered(volume) && local_.GetAll().contains(volume);
}

// The index overrules a local file, which may be an older state of the volume from a disk that was rolled back.
Task<Result<bool>> SpooledDevice::ApplyIndex(VolumeId volume, std::string path, const pb::StoredVolume& stored,
                                             IndexVisitor& visitor) {
  if (local_.Find(volume) != nullptr) {
    const Result<uint64_t> size = co_await remote_.GetSize(GetVolumeObjectName(volume), stored.size());
    FIRN_CO_RETURN_IF_ERROR(size);
    if (*size != stored.size()) co_return false;  // The file may be all that is left.
  }
  FIRN_CO_RETURN_IF_ERROR(co_await ReadVolumeIndex(
      disk_, std::move(path), volume,
      [&](std::vector<CatalogEntry> copies) { visitor(std::move(copies), stored.upload_time()); }));
  catalog_.ClearUnidentifiedRanges(volume);
  catalog_.SetStoredVolume(volume, stored);
  FIRN_CO_RETURN_IF_ERROR(co_await catalog_.Sync());
  if (local_.Find(volume) != nullptr) co_await local_.Evict(volume);
  unrecovered_volumes_.erase(volume);
  co_return true;
}

Task<Result<bool>> SpooledDevice::ReadIndex(VolumeId volume, IndexVisitor visitor) {
  if (!unrecovered_volumes_.contains(volume)) co_return GetRecord(volume).has_stored();
  if (unrecovered_volumes_.at(volume)) {
    Result<pb::StoredVolume> stored = pb::CORRUPTED;
    const Result<RemoteStore::Download> download = co_await remote_.DownloadObject(
        GetIndexObjectName(volume),
        [&](const RemoteStore::Download& file) { return CheckIndex(disk_, file.path, volume, stored); });
    if (download.code() != pb::NOT_FOUND) FIRN_CO_RETURN_IF_ERROR(download);
    Result<bool> is_applied = stored.code() == pb::CORRUPTED || stored.ok() ? Result<bool>(false) : stored.status();
    if (stored.ok()) is_applied = co_await ApplyIndex(volume, download->path, *stored, visitor);
    if (download.ok()) co_await transfers_.RemoveFile(download->path);
    if (!is_applied.ok() || *is_applied) co_return is_applied;
    spdlog::warn("volume {:#x} has no index that matches it, and is scanned instead", volume);
    unrecovered_volumes_.at(volume) = false;
  }
  // A local file that is shorter than its object may be from a disk that was rolled back.
  const auto get_local_size = [&] { return local_.Find(volume) != nullptr ? local_.Find(volume)->size : 0; };
  const Result<uint64_t> size = co_await remote_.GetSize(GetVolumeObjectName(volume), std::nullopt);
  FIRN_CO_RETURN_IF_ERROR(size);
  if (*size > get_local_size()) {
    if (local_.Find(volume) == nullptr && !catalog_.IsLeftover(volume)) catalog_.MarkLeftover(volume);
    FIRN_CO_RETURN_IF_ERROR(co_await catalog_.Sync());
    recalls_.Start(volume, /*is_background=*/true);
    co_return MakeOfflineError(volume);
  }
  unrecovered_volumes_.erase(volume);
  co_return false;
}

Task<Result<uint64_t>> SpooledDevice::GetSize(VolumeId volume) {
  if (IsSiteVolume(volume)) {
    const std::optional<CatalogEntry> copy = site_.FindCopy(volume);
    co_return copy && !copy->record.is_bad() ? copy->record.size() : 0;
  }
  if (IsImportedVolume(volume)) co_return co_await files_->GetSize(volume);
  if (!GetRecord(volume).has_stored()) {
    if (unrecovered_volumes_.contains(volume)) co_return MakeOfflineError(volume);
    const bool was_listed = is_backend_listed_;
    Result<uint64_t> size = co_await files_->GetSize(volume);
    if (size.ok() && *size == 0 && !was_listed) co_return MakeOfflineError(volume);
    if (!GetRecord(volume).has_stored()) co_return size;  // Otherwise its upload has ended, and its file may be gone.
  }
  FIRN_CO_RETURN_IF_ERROR(recalls_.GetMediumError(volume));
  const pb::StoredVolume stored = GetRecord(volume).stored();
  co_return stored.has_damaged_size() ? stored.damaged_size() : stored.size();
}

Task<Status> SpooledDevice::RefreshSizes() {
  FIRN_CO_RETURN_IF_ERROR(co_await files_->RefreshSizes());
  removed_volumes_.clear();
  const TimePoint start = GetNow();
  const Result<RemoteStore::Listing> listing = co_await remote_.List();
  // The listings at the start may have been incomplete, or those of a bare mount point.
  if (listing.ok() && is_backend_listed_) {
    std::optional<RemoteStore::Listing> completed_listing;
    if (ledger_.HasUnprobedBlocks())
      FIRN_CO_RETURN_IF_ERROR(co_await ledger_.CompleteListing(completed_listing.emplace(*listing), {}));
    co_await AddUnrecoveredVolumes(completed_listing ? *completed_listing : *listing, [this](VolumeId volume) {
      if (local_.Find(volume) != nullptr || removed_volumes_.contains(volume)) return false;
      const std::optional<pb::VolumeRecord> record = catalog_.FindVolume(volume);
      return !record || (!record->has_stored() && record->copy_count() > 0);
    });
    if (unrecovered_volumes_.empty()) ledger_.RecordProgress();
  }
  co_return co_await presence_.CheckAllVolumes(listing, start);
}

Task<Status> SpooledDevice::CheckWritable() {
  FIRN_CO_RETURN_IF_ERROR(co_await files_->CheckWritable());
  if (!is_disk_listed_) co_return Status(pb::UNAVAILABLE, "the node has not listed its spool yet");
  const Result<DiskSpace> space = co_await local_.GetSpace(Use::kRegular);
  FIRN_CO_RETURN_IF_ERROR(space);
  const Result<bool> has_space = co_await local_.HasSpoolSpace(
      2 * std::min(drive_config_.archive_volume_size, space->available_bytes / kWriterSpaceDivisor));
  FIRN_CO_RETURN_IF_ERROR(has_space);
  co_return *has_space || local_.GetAll().empty() ? Status() : Status(pb::BUSY, "the spool is full");
}

// A full spool is no NO_SPACE, after which the writer's claims would fail instead of waiting for the uploads.
Task<Status> SpooledDevice::AdmitBlocks(const std::vector<DriveHandle::Block>& blocks) {
  uint64_t byte_count = 0;
  for (const DriveHandle::Block& block : blocks) {
    LocalVolumes::Volume& volume = local_.Add(block.volume);
    FIRN_CHECK(!volume.is_cached, "volume {:#x} is stored", block.volume);
    volume.size = std::max(volume.size, block.offset + block.bytes.size());
    byte_count += block.bytes.size();
  }
  const Result<bool> has_space = co_await local_.HasSpoolSpace(byte_count);
  FIRN_CO_RETURN_IF_ERROR(has_space);
  co_return *has_space ? Status() : Status(pb::UNAVAILABLE, "the spool is full");
}

Task<Status> SpooledDevice::Truncate(VolumeId volume, uint64_t size) {
  if (GetRecord(volume).has_stored())
    co_return Status(pb::NOT_PERMITTED, fmt::format("volume {:#x} is stored", volume));
  FIRN_CO_RETURN_IF_ERROR(co_await files_->Truncate(volume, size));
  if (LocalVolumes::Volume* local = local_.Find(volume)) local->size = size;
  co_return Status();
}

pb::RecallState SpooledDevice::GetRecallState(VolumeId volume) {
  if (LocalVolumes::Volume* local = local_.Find(volume)) {
    local->last_use_time = GetNow();
    return pb::RECALL_ONLINE;
  }
  if (IsSiteVolume(volume)) return GetSiteRecallState(volume);
  if (IsImportedVolume(volume)) return pb::RECALL_ONLINE;
  const pb::VolumeRecord record = GetRecord(volume);
  if (!is_disk_listed_) return pb::RECALL_OVERDUE;
  if (!record.has_stored())
    return is_backend_listed_ && !unrecovered_volumes_.contains(volume) ? pb::RECALL_ONLINE : pb::RECALL_OVERDUE;
  const bool is_lost = record.stored().has_damaged_size() && record.stored().damaged_size() == 0;
  return is_lost || record.copy_count() == 0 ? pb::RECALL_ONLINE : recalls_.GetState(volume);
}

// The shard answers OVERDUE for an unknown volume with its object.
pb::RecallState SpooledDevice::GetSiteRecallState(VolumeId volume) {
  const std::optional<CatalogEntry> copy = site_.FindCopy(volume);
  if (!copy) {
    const ObjectId id{.fid = GetSiteVolumeFid(volume)};
    return catalog_.FindCopy(id) || catalog_.IsPurged(id) ? pb::RECALL_ONLINE : pb::RECALL_OVERDUE;
  }
  return copy->record.size() == 0 || !site_.GetRecentLoss(volume).ok() ? pb::RECALL_ONLINE : recalls_.GetState(volume);
}

void SpooledDevice::StartRecall(VolumeId volume, bool is_background) {
  if (is_disk_listed_ && (IsSiteVolume(volume) || GetRecord(volume).has_stored()) &&
      GetRecallState(volume) != pb::RECALL_ONLINE)
    recalls_.Start(volume, is_background);
}

bool SpooledDevice::DiscardCachedFile(VolumeId volume) {
  const pb::VolumeRecord record = GetRecord(volume);
  // The last download of such a volume has matched its upload.
  const bool is_intact = record.stored().verification_time() != 0 && !record.stored().has_damaged_size();
  return (is_intact || IsSiteVolume(volume)) && local_.Discard(volume);
}

std::optional<uint64_t> SpooledDevice::FindVerifiedChecksum(VolumeId volume) {
  const LocalVolumes::Volume* local = local_.Find(volume);
  return local != nullptr ? local->verified_checksum : std::nullopt;
}

Task<Status> SpooledDevice::InstallVolume(VolumeId volume, std::string path) {
  if (IsSiteVolume(volume)) co_return co_await disk_.RenameFile(std::move(path), GetPath(volume));
  // A spooled file keeps the copies that have been read back from it, in case the object is a damaged upload.
  if (const LocalVolumes::Volume* local = local_.Find(volume); local != nullptr && !local->is_cached) {
    const Status status =
        co_await CopyFileTail(disk_, path, GetPath(volume), std::min(local->size, GetRecord(volume).size()));
    co_await transfers_.RemoveFile(std::move(path));
    co_return status;
  }
  const Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(path, Disk::OpenMode::kExisting);
  FIRN_CO_RETURN_IF_ERROR(file);
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Sync());
  const std::string target_path = GetPath(volume);
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.CreateDirectory(target_path.substr(0, target_path.rfind('/'))));
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.RenameFile(std::move(path), target_path));
  co_return co_await names_.SyncName(volume);
}

bool SpooledDevice::MayRemove(VolumeId volume) {
  const LocalVolumes::Volume* local = local_.Find(volume);
  if (!is_backend_listed_ || unrecovered_volumes_.contains(volume) || (local != nullptr && local->is_uploading))
    return false;
  if (presence_.GetUnindexedVolumes().contains(volume)) return false;  // Its index may be uploading.
  const pb::VolumeRecord record = GetRecord(volume);
  if ((!record.has_stored() && !IsImportedVolume(volume)) || record.repack_reason() == pb::REPACK_NONE) return true;
  const uint64_t barrier = removal_barriers_.try_emplace(volume, local_.GetNextSequence()).first->second;
  return std::ranges::none_of(local_.GetAll(), [&](const auto& item) {
    return !item.second.is_cached && item.second.sequence < barrier && GetRecord(item.first).copy_count() > 0;
  });
}

Task<std::map<VolumeId, Status>> SpooledDevice::Remove(std::vector<VolumeId> volumes) {
  std::vector<VolumeId> remote_volumes;
  for (const VolumeId volume : volumes) {
    const LocalVolumes::Volume* local = local_.Find(volume);
    if (local == nullptr || local->may_be_remote) remote_volumes.push_back(volume);
    recalls_.Cancel(volume);
    local_.Forget(volume);
    removal_barriers_.erase(volume);
  }
  std::map<VolumeId, Status> errors = co_await files_->Remove(std::move(volumes));
  if (remote_volumes.empty()) co_return errors;
  const Status identity_error = co_await remote_.CheckIdentity(VolumeBackend::ObjectKind::kVolume);
  std::vector<Task<Status>> removals;
  for (const VolumeId volume : remote_volumes) {
    if (identity_error.ok()) removals.push_back(removals_.Run(remote_.RemoveVolume(volume)));
  }
  const std::vector<Status> results = co_await WhenAll(std::move(removals));
  for (size_t index = 0; index < remote_volumes.size(); ++index) {
    const Status& status = identity_error.ok() ? results[index] : identity_error;
    if (!status.ok()) errors.emplace(remote_volumes[index], status);
    removed_volumes_.insert(remote_volumes[index]);
  }
  co_return errors;
}

}  // namespace firn
