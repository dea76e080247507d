#include "archive/volume_recovery.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/limits.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kMaxIndexReadCount = 32;

}  // namespace

Task<Status> VolumeRecovery::ScanVolumes() {
  const Result<std::vector<uint64_t>> volumes = co_await device_.ListVolumes();
  if (!volumes.ok()) {
    listing_error_ = Status(pb::UNAVAILABLE, volumes.status().message());
    co_return volumes.status();
  }
  TaskScope scans;
  for (VolumeId volume : *volumes) {
    const std::optional<pb::VolumeRecord> record = catalog_.FindVolume(volume);
    const bool is_remote = device_.IsUnrecovered(volume);
    if ((record && !record->is_open() && !is_remote) || new_volumes_.contains(volume)) continue;
    catalog_.SetVolumeOpen(volume, true);
    scans.Spawn(ScanOrDefer(volume));
    co_await scans.WaitUntilAtMost(is_remote ? kMaxIndexReadCount - 1 : 0);
  }
  co_await scans.WaitUntilAtMost(0);
  for (const auto& [volume, error] : scan_errors_) {
    if (error.code() == pb::NOT_SUPPORTED) co_return error;
  }
  doubtful_ids_.clear();
  for (VolumeId cursor = 0; !IsImportedVolume(cursor);) {
    const std::vector<VolumeEntry> page = catalog_.ListVolumes(cursor, kMaxBatchSize);
    if (page.empty()) break;
    for (const auto& [volume, record] : page) {
      if (record.is_open() && !scan_errors_.contains(volume) && !new_volumes_.contains(volume))
        catalog_.SetVolumeOpen(volume, false);
      if (!record.unidentified_ranges().empty()) damaged_volumes_.insert(volume);
    }
    cursor = page.back().id;
  }
  listing_error_ = Status();
  new_volumes_.clear();
  co_return co_await catalog_.Sync();
}

Task<> VolumeRecovery::ScanOrDefer(VolumeId volume) {
  scan_errors_.erase(volume);
  Status status = co_await ScanVolume(volume);
  if (status.ok()) co_return;
  spdlog::error("cannot scan volume {:#x}, which is kept for another attempt: {}", volume, status.ToString());
  scan_errors_[volume] = std::move(status);
}

Task<> VolumeRecovery::RepeatFailedScans() {
  if (!listing_error_.ok()) {
    if ((co_await ScanVolumes()).ok()) spdlog::info("the volumes have been listed");
    co_return;
  }
  for (const VolumeId volume : device_.ListUnrecoveredVolumes()) {
    if (scan_errors_.try_emplace(volume, pb::UNAVAILABLE, "the back end has listed it only now").second)
      catalog_.SetVolumeOpen(volume, true);
  }
  for (const auto& [volume, error] : std::map(scan_errors_)) {
    if (!(co_await ScanVolume(volume)).ok()) continue;
    spdlog::info("volume {:#x} has been scanned", volume);
    scan_errors_.erase(volume);
    catalog_.SetVolumeOpen(volume, false);
    if (!catalog_.FindVolume(volume)->unidentified_ranges().empty()) damaged_volumes_.insert(volume);
  }
  doubtful_ids_.clear();
}

// Catalogues the intact copies that follow the known ones. Those that nothing names are quarantined later. Any of the
// other bytes may have been acknowledged, because the catalog may be an old one.
Task<Status> VolumeRecovery::ScanVolume(VolumeId volume) {
  const Result<bool> has_index =
      co_await device_.ReadIndex(volume, std::bind_front(&VolumeRecovery::RecoverIndexedCopies, this));
  if (!has_index.ok() || *has_index) co_return has_index.status();
  const Result<uint64_t> size = co_await device_.GetSize(volume);
  FIRN_CO_RETURN_IF_ERROR(size);
  uint64_t offset = catalog_.FindVolume(volume)->size();
  if (offset < *size) FIRN_CO_RETURN_IF_ERROR(co_await device_.Recover(volume));
  VolumeScanner scanner(volume, *size,
                        [&](uint64_t begin, uint64_t length) { return device_.ReadBack(volume, begin, length); });
  bool follows_damage = !catalog_.FindVolume(volume)->unidentified_ranges().empty();
  while (offset < *size) {
    const Result<VolumeScanner::ScannedCopy> copy = co_await scanner.ScanCopy(offset);
    if (copy.ok() && !copy->record.is_bad()) {
      RecoverCopy({ObjectId::FromProto(copy->descriptor.id()), copy->record}, follows_damage);
      offset = GetEndOffset(copy->record);
      continue;
    }
    if (copy.code() != pb::CORRUPTED) FIRN_CO_RETURN_IF_ERROR(copy);
    if (copy.status().detail() == kIncompleteCopy && !follows_damage)
      co_return co_await device_.Truncate(volume, offset);
    // The length in a header that may be content could reach over real copies.
    follows_damage |= !copy.ok();
    const Result<uint64_t> end =
        follows_damage ? co_await scanner.FindHeader(offset + 1) : Result<uint64_t>(GetEndOffset(copy->record));
    FIRN_CO_RETURN_IF_ERROR(end);
    spdlog::warn("volume {:#x} has no intact copy from offset {} to {}", volume, offset, *end);
    catalog_.AddUnidentifiedRange(volume, offset, *end);
    offset = *end;
  }
  co_return Status();
}

// A copy that the scan has just verified replaces a catalogued one with the same content: a catalog that was rolled
// back may name a volume that a repack has erased since. One in a leftover replaces only a bad or absent copy.
void VolumeRecovery::RecoverCopy(const CatalogEntry& copy, bool follows_damage) {
  if (catalog_.IsPurged(copy.id)) return;
  const std::optional<pb::CopyRecord> existing = catalog_.FindCopy(copy.id);
  const bool replaces_doubtful_copy = doubtful_ids_.erase(copy.id) > 0;
  if (existing && !HaveSameContent(*existing, copy.record) && !replaces_doubtful_copy) return;
  const VolumeId volume = copy.record.volume();
  if (existing && existing->volume() != volume && catalog_.IsLeftover(volume) && !replaces_doubtful_copy) {
    if (!existing->is_bad() && device_.HasVolume(existing->volume())) return;
    ResumeRepack(volume);  // The copy has left it before, so it needs a name that no removal has had.
  }
  if (follows_damage && (!existing || replaces_doubtful_copy)) doubtful_ids_.insert(copy.id);
  if (existing && !existing->is_bad() && existing->volume() != volume &&
      catalog_.FindVolume(existing->volume())->has_stored())
    ResumeRepack(existing->volume());
  catalog_.PutCopies({copy});
}

void VolumeRecovery::ResumeRepack(VolumeId volume) {
  if (catalog_.FindVolume(volume).value_or(pb::VolumeRecord()).repack_reason() == pb::REPACK_NONE)
    catalog_.SetRepackReason(volume, pb::REPACK_SPARSE);
}

// An index is not verified against its volume, so of two copies of an object the one that was written later stays.
void VolumeRecovery::RecoverIndexedCopies(std::vector<CatalogEntry> copies, WallTime upload_time) {
  std::erase_if(copies, [&](const CatalogEntry& copy) {
    if (catalog_.IsPurged(copy.id)) return true;
    const std::optional<pb::CopyRecord> existing = catalog_.FindCopy(copy.id);
    if (!existing) return false;
    if (copy.record.is_bad() || !HaveSameContent(*existing, copy.record)) return true;
    if (existing->is_bad() || existing->volume() == copy.record.volume()) return false;
    // An old catalog may name a volume that a repack has erased since.
    if (!device_.HasVolume(existing->volume()) || catalog_.IsLeftover(existing->volume())) return false;
    const pb::VolumeRecord volume = *catalog_.FindVolume(existing->volume());
    if (!volume.has_stored() && !IsImportedVolume(existing->volume())) ResumeRepack(copy.record.volume());
    return !volume.has_stored() || volume.stored().upload_time() > upload_time;
  });
  catalog_.PutCopies(copies);
}

Status VolumeRecovery::GetScanError(VolumeId volume) const {
  if (!IsImportedVolume(volume)) FIRN_RETURN_IF_ERROR(listing_error_);
  const auto error = scan_errors_.find(volume);
  if (error == scan_errors_.end()) return {};
  return {pb::IO_ERROR, fmt::format("the node could not scan it at its start: {}", error->second.message())};
}

Status VolumeRecovery::GetFirstScanError() const {
  FIRN_RETURN_IF_ERROR(listing_error_);
  if (scan_errors_.empty()) return {};
  const auto& [volume, error] = *scan_errors_.begin();
  return {pb::UNAVAILABLE, fmt::format("the node does not know the copies in volume {}: {}", volume, error.message())};
}

bool VolumeRecovery::IdentifyCopy(pb::CopyRecord& record) const {
  if (!HasUnidentifiedRanges(record.volume())) return false;
  const pb::VolumeRecord volume = *catalog_.FindVolume(record.volume());
  const auto& ranges = volume.unidentified_ranges();
  record.set_header_size(kFixedHeaderSize);
  const auto first = std::ranges::upper_bound(ranges, record.offset(), {}, &pb::VolumeRecord::Range::end);
  // Content that looks like headers divides a copy into several ranges.
  const auto last = std::ranges::lower_bound(ranges, GetEndOffset(record), {}, &pb::VolumeRecord::Range::end);
  if (last == ranges.end() || first->begin() > record.offset()) return false;
  // Exact unless the next copy has lost its magic too. After a wrong guess the content fails its checksum, and the
  // record only keeps the volume.
  if (const uint64_t descriptor_size = last->end() - GetEndOffset(record); descriptor_size <= kMaxDescriptorSize) {
    record.set_header_size(kFixedHeaderSize + descriptor_size);
    record.set_is_salvageable(true);
  }
  record.set_is_bad(true);
  return true;
}

Task<> VolumeRecovery::ReleaseUnidentifiedRanges() {
  while (!damaged_volumes_.empty()) {
    const VolumeId volume = damaged_volumes_.extract(damaged_volumes_.begin()).value();
    if (scan_errors_.contains(volume)) continue;
    const pb::VolumeRecord record = *catalog_.FindVolume(volume);
    // The catalog must know the identified copies after a crash.
    Status status = co_await catalog_.Sync();
    if (status.ok() && record.unidentified_ranges().rbegin()->end() > record.size()) {
      status = co_await device_.Truncate(volume, record.size());
    }
    if (!status.ok()) spdlog::error("cannot cut off the end of volume {:#x}: {}", volume, status.ToString());
    catalog_.ClearUnidentifiedRanges(volume);
  }
}

}  // namespace firn
