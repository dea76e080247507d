#include "archive/volume_store.h"

#include <algorithm>
#include <tuple>

#include <spdlog/spdlog.h>

#include "archive/task_limits.h"
#include "common/checksum.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr Duration kReclamationDelay = 1s;
constexpr Duration kRemovalRetryDelay = 20s;
constexpr Duration kBackendRecoveryTimeout = 10s;
constexpr Duration kSealingInterval = 250ms;

// Volume ids come in runs that start at a random multiple of kVolumeRunLength. A stored counter would repeat ids
// after a wipe or a rollback of the disk.
constexpr uint64_t kVolumeRunLength = 4096;
constexpr uint64_t kVolumeRunCount = uint64_t{1} << 40;

}  // namespace

Task<Result<std::unique_ptr<VolumeStore>>> VolumeStore::Open(std::unique_ptr<Catalog> catalog,
                                                             std::unique_ptr<VolumeDevice> device, NodeId node,
                                                             std::optional<Duration> seal_delay) {
  auto store = std::make_unique<VolumeStore>(std::move(device), node, std::move(catalog));
  store->seal_delay_ = seal_delay;
  const std::optional<Status> result =
      seal_delay ? co_await RunWithTimeout(store->recovery_.ScanVolumes(), kBackendRecoveryTimeout)
                 : co_await store->recovery_.ScanVolumes();
  if (const Status status = result.value_or(Status(pb::UNAVAILABLE, "the back end is still being read"));
      !status.ok()) {
    if (status.code() != pb::UNAVAILABLE) co_return status;
    spdlog::error("the node starts without its volumes, and waits for them: {}", status.message());
  }
  store->tasks_.Spawn(store->RunReclamation());
  if (seal_delay) store->tasks_.Spawn(store->RunSealing());
  co_return store;
}

VolumeStore::VolumeStore(std::unique_ptr<VolumeDevice> device, NodeId node, std::unique_ptr<Catalog> catalog)
    : node_(node), catalog_(std::move(catalog)), device_(std::move(device)) {}

pb::ArchiveLocation VolumeStore::GetLocation(const pb::CopyRecord& record) const {
  pb::ArchiveLocation location;
  location.set_node(node_);
  location.set_volume(record.volume());
  location.set_offset(record.offset());
  if (record.has_site_object()) *location.mutable_site_object() = record.site_object();
  return location;
}

VolumeScanner VolumeStore::CreateScanner(VolumeId volume, uint64_t end_offset) {
  return {volume, end_offset,
          [this, volume](uint64_t offset, uint64_t length) { return device_->ReadBack(volume, offset, length); }};
}

VolumeId VolumeStore::CreateIdleVolume() {
  while (next_volume_ % kVolumeRunLength == 0 || catalog_->FindVolume(next_volume_)) {
    const uint64_t random = ComputeHash(fmt::format("{} {}", node_, GetWallTime()), GetRandom());
    next_volume_ = random % kVolumeRunCount * kVolumeRunLength + 1;
  }
  const VolumeId volume = next_volume_++;
  catalog_->SetVolumeOpen(volume, true);
  recovery_.AddNewVolume(volume);
  idle_volumes_[volume] = std::make_shared<OpenVolume>(OpenVolume{.id = volume});
  return volume;
}

std::shared_ptr<OpenVolume> VolumeStore::AcquireVolume(VolumeId volume) {
  return idle_volumes_.extract(idle_volumes_.contains(volume) ? volume : CreateIdleVolume()).mapped();
}

void VolumeStore::ReleaseVolume(std::shared_ptr<OpenVolume> volume, bool is_appendable) {
  if (volume->size > 0 && !volume->first_release_time) volume->first_release_time = GetNow();
  if (is_appendable && !IsQueuedForRepack(volume->id) && !IsDueForSealing(*volume)) {
    idle_volumes_[volume->id] = volume;
  } else if (seal_delay_ && volume->size == catalog_->FindVolume(volume->id).value_or(pb::VolumeRecord()).size()) {
    CloseVolume(volume->id);  // Nothing is to be cut off, so its upload can start.
  } else {
    closing_volumes_.push_back(std::move(volume));
  }
  ScheduleReclamation();
}

void VolumeStore::QueueRepack(VolumeId volume, pb::RepackReason reason) {
  if (catalog_->FindVolume(volume).value_or(pb::VolumeRecord()).repack_reason() >= reason) return;
  catalog_->SetRepackReason(volume, reason);
  if (idle_volumes_.erase(volume) > 0) CloseVolume(volume);
  ScheduleReclamation();
}

bool VolumeStore::IsQueuedForRepack(VolumeId volume) const {
  const std::optional<pb::VolumeRecord> record = catalog_->FindVolume(volume);
  return record && record->repack_reason() != pb::REPACK_NONE;
}

Status VolumeStore::GetReclamationError(VolumeId volume) const {
  const auto error = removal_errors_.find(volume);
  return error == removal_errors_.end() ? recovery_.GetScanError(volume) : error->second;
}

void VolumeStore::AdoptCopy(const pb::ArchiveObject& object) {
  const auto location = std::ranges::find(object.locations(), node_, &pb::ArchiveLocation::node);
  const ObjectId id = ObjectId::FromProto(object.id());
  if (location == object.locations().end()) {
    // The site may have removed or reused what no file names. If a recovery names it again, it is adopted again.
    if (id.action_id != 0 || object.locations().empty()) return;
    if (!IsImportedVolume(catalog_->FindCopy(id).value_or(pb::CopyRecord()).volume())) return;
    catalog_->ForgetCopy(id);
    return ScheduleReclamation();
  }
  const bool is_imported = IsImportedVolume(location->volume());
  if (!is_imported && !recovery_.HasUnidentifiedRanges(location->volume())) return;
  if (std::optional<pb::CopyRecord> existing = catalog_->FindCopy(id)) {
    if (existing->checksum() != kUnknownChecksum || object.checksum() == kUnknownChecksum) return;
    existing->set_checksum(object.checksum());
    return catalog_->PutCopies({{id, *std::move(existing)}});
  }
  if (catalog_->IsPurged(id) || IsSiteVolume(location->volume()) != location->has_site_object()) return;
  pb::CopyRecord record;
  if (location->has_site_object()) *record.mutable_site_object() = location->site_object();
  record.set_volume(location->volume());
  record.set_offset(location->offset());
  record.set_size(object.size());
  record.set_checksum(object.checksum());
  if (is_imported || recovery_.IdentifyCopy(record)) catalog_->PutCopies({{id, std::move(record)}});
}

Task<> VolumeStore::RepeatFailedScans() {
  co_await recovery_.RepeatFailedScans();
  ScheduleReclamation();
}

Task<> VolumeStore::ReleaseUnidentifiedRanges() {
  co_await recovery_.ReleaseUnidentifiedRanges();
  ScheduleReclamation();
}

void VolumeStore::SetCopyStatus(const CatalogEntry& copy, const Status& status) {
  std::optional<pb::CopyRecord> record = catalog_->FindCopy(copy.id);
  if (!record || record->volume() != copy.record.volume() || record->offset() != copy.record.offset()) return;
  const bool was_bad = record->is_bad();
  const bool is_damage_proved = was_bad && !record->is_volume_short() && !record->is_unreadable();
  const bool is_error = !status.ok() && status.code() != pb::CORRUPTED;
  if (status.code() == pb::UNAVAILABLE || (is_error && is_damage_proved)) return;
  const auto has_detail = [&status](uint64_t detail) {
    return status.code() == pb::CORRUPTED && status.detail() == detail;
  };
  const auto get_flags = [&record] {
    return std::tuple(record->is_bad(), record->is_salvageable(), record->is_volume_short(), record->is_unreadable());
  };
  const auto previous_flags = get_flags();
  record->set_is_bad(!status.ok());
  record->set_is_salvageable(has_detail(kInvalidHeader) && (!is_damage_proved || record->is_salvageable()));
  record->set_is_volume_short(has_detail(kIncompleteCopy) && !is_damage_proved);
  record->set_is_unreadable(is_error);
  if (is_error) unreadable_volumes_[record->volume()] = GetNow();
  if (get_flags() == previous_flags) return;
  catalog_->PutCopies({{copy.id, *record}});
  ScheduleReclamation();  // Which syncs the catalog.
  if (status.ok() || was_bad) return;
  spdlog::warn("the copy of FID {:#x} in volume {:#x} at offset {} is bad: {}", copy.id.fid, record->volume(),
               record->offset(), status.ToString());
  ++bad_copy_count_;
  if (bad_copy_handler_) bad_copy_handler_(copy);
}

bool VolumeStore::MayHaveCopy(const ObjectId& id) const {
  const std::optional<pb::CopyRecord> record = catalog_->FindCopy(id);
  return record ? record->is_unreadable() : recovery_.HasScanErrors();
}

Task<VolumeStore::VolumeErrors> VolumeStore::CheckVolumeSizes(std::vector<CatalogEntry>& copies) {
  std::map<VolumeId, Result<uint64_t>> volume_sizes;
  VolumeErrors errors;
  for (CatalogEntry& copy : copies) {
    const VolumeId volume = copy.record.volume();
    if (IsSyntheticVolume(volume)) continue;
    if (!volume_sizes.contains(volume)) volume_sizes.emplace(volume, co_await device_->GetSize(volume));
    const Result<uint64_t>& size = volume_sizes.at(volume);
    if (size.code() == pb::UNAVAILABLE) {
      errors.emplace(volume, size.status());
    } else if (!size.ok() || *size < GetEndOffset(copy.record) || copy.record.is_bad()) {
      ApplyVolumeSize(copy, size);
    }
  }
  co_return errors;
}

void VolumeStore::ApplyVolumeSize(CatalogEntry& copy, const Result<uint64_t>& size) {
  const VolumeId volume = copy.record.volume();
  // A repack may have moved the copy and erased the volume while its size was being read.
  const std::optional<pb::CopyRecord> current = catalog_->FindCopy(copy.id);
  if (!current) return;
  copy.record = *current;
  if (current->volume() != volume) return;
  if (!size.ok() || *size < GetEndOffset(*current)) {
    // Later copies must not go into a volume that has lost its earlier content.
    if (idle_volumes_.erase(volume) > 0) CloseVolume(volume);
    SetCopyStatus(copy, size.ok() ? Status(pb::CORRUPTED, fmt::format("volume {:#x} is missing or truncated", volume),
                                           kIncompleteCopy)
                                  : size.status());
  } else if (current->is_volume_short()) {
    // An own volume may also have grown past a gap, so the scrubber decides.
    SetCopyStatus(copy, IsImportedVolume(volume) ? Status() : Status(pb::IO_ERROR, "the volume has returned"));
  } else if (current->is_unreadable()) {
    unreadable_volumes_.try_emplace(volume, GetNow());
  }
  copy.record = *catalog_->FindCopy(copy.id);
}

pb::CopyResult VolumeStore::DescribeCopy(const pb::ArchiveObject& object, const VolumeErrors& errors) const {
  pb::CopyResult result;
  *result.mutable_id() = object.id();
  const std::optional<pb::CopyRecord> record = catalog_->FindCopy(ObjectId::FromProto(object.id()));
  if (!record) {
    // A repack or repair may have moved the copy from its location in `object` to any volume.
    const bool is_unknown = recovery_.HasScanErrors() && !catalog_->IsPurged(ObjectId::FromProto(object.id()));
    result.set_code(is_unknown ? pb::UNAVAILABLE : pb::NOT_FOUND);
  } else if (record->is_unreadable() || errors.contains(record->volume())) {
    result.set_code(pb::UNAVAILABLE);
    result.set_is_pending(!record->is_unreadable() && errors.at(record->volume()).code() == pb::TIMED_OUT);
  } else if (record->is_bad() || record->size() != object.size() ||
             !AreChecksumsCompatible(record->checksum(), object.checksum())) {
    result.set_code(pb::CORRUPTED);
    if (record->is_salvageable()) *result.mutable_salvageable_location() = GetLocation(*record);
  } else {
    *result.mutable_location() = GetLocation(*record);
  }
  return result;
}

Task<Result<pb::CopyResults>> VolumeStore::ConfirmCopies(const pb::ConfirmCopiesRequest& request) {
  std::vector<CatalogEntry> copies;
  for (const pb::ArchiveObject& object : request.objects()) {
    const ObjectId id = ObjectId::FromProto(object.id());
    if (request.removes_tombstones()) catalog_->RemoveTombstone(id);
    AdoptCopy(object);
    if (std::optional<pb::CopyRecord> record = catalog_->FindCopy(id)) copies.push_back({id, *std::move(record)});
  }
  std::set<VolumeId> volumes;
  for (const CatalogEntry& copy : copies) volumes.insert(copy.record.volume());
  std::optional<TimePoint> min_query_time;
  if (request.has_max_answer_age_ms())
    min_query_time = GetNow() - std::chrono::milliseconds(request.max_answer_age_ms());
  VolumeErrors errors = co_await device_->ConfirmVolumes(std::move(volumes), min_query_time);
  errors.merge(co_await CheckVolumeSizes(copies));
  pb::CopyResults response;
  for (const pb::ArchiveObject& object : request.objects()) *response.add_results() = DescribeCopy(object, errors);
  // A flush that is still in progress may have added one of these copies.
  FIRN_CO_RETURN_IF_ERROR(co_await catalog_->Sync());
  co_return response;
}

Task<Status> VolumeStore::PurgeObjects(std::vector<ObjectId> ids) {
  catalog_->PurgeCopies({ids.begin(), ids.end()}, GetWallTime());
  ScheduleReclamation();
  co_return co_await catalog_->Sync();
}

Task<Result<pb::ListCopiesResponse>> VolumeStore::ListCopies(ObjectId after) {
  FIRN_CO_RETURN_IF_ERROR(recovery_.GetListingError());
  std::vector<CatalogEntry> copies = catalog_->ListCopies(after, kMaxBatchSize);
  if (const VolumeErrors errors = co_await CheckVolumeSizes(copies); !errors.empty()) co_return errors.begin()->second;
  pb::ListCopiesResponse page;
  page.set_is_last_page(copies.size() < kMaxBatchSize);
  for (const auto& [id, record] : copies) {
    pb::ListCopiesResponse::Copy& copy = *page.add_copies();
    *copy.mutable_id() = id.ToProto();
    *copy.mutable_location() = GetLocation(record);
    copy.set_size(record.size());
    copy.set_checksum(record.checksum());
    copy.set_is_bad(record.is_bad());
  }
  co_return page;
}

void VolumeStore::CloseVolume(VolumeId volume) {
  device_->Seal(volume);
  catalog_->SetVolumeOpen(volume, false);
}

bool VolumeStore::IsDueForSealing(const OpenVolume& volume) const {
  return seal_delay_ && volume.first_release_time && GetNow() >= *volume.first_release_time + *seal_delay_;
}

void VolumeStore::SealIdleVolumes(bool seals_all) {
  std::erase_if(idle_volumes_, [&](const auto& item) {
    const bool is_sealed = seals_all ? item.second->size > 0 : IsDueForSealing(*item.second);
    if (is_sealed) CloseVolume(item.first);
    return is_sealed;
  });
}

// Only the upload of its volumes empties a full spool.
Task<> VolumeStore::RunSealing() {
  while (true) {
    co_await Sleep(kSealingInterval);
    if (!idle_volumes_.empty()) SealIdleVolumes((co_await device_->CheckWritable()).code() == pb::BUSY);
  }
}

void VolumeStore::ScheduleReclamation() {
  needs_reclamation_ = true;
  reclamation_scheduled_.NotifyAll();
}

Task<> VolumeStore::RunReclamation() {
  while (true) {
    if (!needs_reclamation_)
      co_await reclamation_scheduled_.Wait(removal_errors_.empty() ? kNoDeadline : GetNow() + kRemovalRetryDelay);
    co_await Sleep(kReclamationDelay);
    needs_reclamation_ = false;
    if (const Status status = co_await ReclaimVolumes(); !status.ok()) {
      spdlog::error("cannot reclaim volumes: {}", status.ToString());
      needs_reclamation_ = true;
    }
  }
}

// Cuts off what a failed or abandoned batch has left after the last copy.
Task<Status> VolumeStore::CloseReleasedVolumes() {
  Status status;
  for (const std::shared_ptr<OpenVolume>& volume : std::exchange(closing_volumes_, {})) {
    const uint64_t size = catalog_->FindVolume(volume->id)->size();
    if (size < volume->size) {
      if (Status result = co_await device_->Truncate(volume->id, size); !result.ok()) status = std::move(result);
    }
    CloseVolume(volume->id);
  }
  co_return status;
}

Task<Status> VolumeStore::ReclaimVolumes() {
  FIRN_CO_RETURN_IF_ERROR(co_await CloseReleasedVolumes());
  std::vector<VolumeId> volumes;
  for (VolumeId volume : catalog_->ListEmptyVolumes()) {
    // It stays on the device, because it may hold objects that have not been imported yet. VolumeRepacker
    // removes the record of a retired one, once the device allows it.
    if (IsImportedVolume(volume) && !IsQueuedForRepack(volume)) {
      catalog_->RemoveVolume(volume);
      continue;
    }
    if (const auto idle = idle_volumes_.find(volume); idle != idle_volumes_.end()) {
      if (idle->second->size == 0) continue;  // It is still empty, and may be mounted for a writer.
      idle_volumes_.erase(idle);
      CloseVolume(volume);
    }
    const pb::VolumeRecord record = *catalog_->FindVolume(volume);
    if (record.is_open() || !record.unidentified_ranges().empty()) continue;
    if (device_->MayRemove(volume)) {
      if (!IsImportedVolume(volume)) volumes.push_back(volume);
      continue;
    }
    needs_reclamation_ = true;
    // The volume waits for the upload of those that have taken its copies.
    if (record.repack_reason() != pb::REPACK_NONE && catalog_->GetSummary().bytes_to_repack() == 0)
      SealIdleVolumes(/*seals_all=*/true);
  }
  // The catalog must not name a removed volume after a crash.
  FIRN_CO_RETURN_IF_ERROR(co_await catalog_->Sync());
  std::map<VolumeId, Status> errors = co_await device_->Remove(volumes);
  for (VolumeId volume : volumes) {
    if (!errors.contains(volume)) {
      catalog_->RemoveVolume(volume);
    } else if (!removal_errors_.contains(volume)) {
      spdlog::error("cannot remove volume {:#x}: {}", volume, errors.at(volume).ToString());
    }
  }
  removal_errors_ = std::move(errors);
  // Otherwise a restart would list the erased volumes again.
  co_return co_await catalog_->Sync();
}

}  // namespace firn
