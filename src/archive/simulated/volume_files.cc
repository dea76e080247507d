#include "archive/simulated/volume_files.h"

#include <algorithm>

#include "archive/imported_volume.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr uint64_t kMaxMergedGap = 16 * kKiB;
constexpr const char* kImportDirectory = "imported";
// The marker is an empty directory, which takes one call to create atomically and one to check.
constexpr std::string_view kMarkerPrefix = "owner-";

std::string GetMarkerPath(const VolumeDirectoryOwner& owner) {
  return fmt::format("{}/{}{}", VolumeFiles::kRootDirectory, kMarkerPrefix, owner.name);
}

uint64_t GetEnd(const DriveHandle::Range& range) { return range.offset + range.length; }

bool IsAdjacent(const DriveHandle::Range& previous, const DriveHandle::Range& next) {
  return next.offset >= GetEnd(previous) && next.offset - GetEnd(previous) <= kMaxMergedGap;
}

}  // namespace

VolumeFiles::VolumeFiles(Disk& disk, VolumeDirectoryOwner owner)
    : NumberedFiles(disk, kRootDirectory),
      disk_(disk),
      owner_(std::move(owner)),
      space_guard_(disk),
      repacking_space_guard_(disk, kRepackingReservePercent) {}

std::string VolumeFiles::GetPath(uint64_t volume) const {
  if (IsSiteVolume(volume)) return fmt::format("{}/{:016x}.object", kTransferDirectory, volume);
  return IsImportedVolume(volume) ? fmt::format("{}/{}", kImportDirectory, GetVolumeNumber(volume))
                                  : NumberedFiles::GetPath(volume);
}

Disk::OpenMode VolumeFiles::GetOpenMode(uint64_t volume) const {
  return IsImportedVolume(volume) ? Disk::OpenMode::kReadOnly : Disk::OpenMode::kExisting;
}

Task<Status> VolumeFiles::CheckMarker() {
  const Result<std::vector<std::string>> names = co_await disk_.ListDirectory(GetMarkerPath(owner_));
  marker_error_ = names.ok() ? Status()
                             : Status(pb::UNAVAILABLE, fmt::format("the directory of the volumes is not mounted, or is "
                                                                   "not this node's: {}",
                                                                   names.status().message()));
  co_return marker_error_;
}

Task<Status> VolumeFiles::AddMarker() {
  const Result<std::vector<std::string>> names = co_await disk_.ListDirectory(kRootDirectory);
  const auto is_marker = [](const std::string& name) { return name.starts_with(kMarkerPrefix); };
  Result<std::vector<VolumeId>> volumes = std::vector<VolumeId>();
  if (names.ok()) {
    if (std::ranges::any_of(*names, is_marker)) co_return co_await CheckMarker();
    volumes = co_await List(1);
  } else if (names.code() != pb::NOT_FOUND) {
    volumes = names.status();
  }
  if (!owner_.recognizes(volumes.ok() ? *volumes : std::vector<VolumeId>())) co_return co_await CheckMarker();
  FIRN_CO_RETURN_IF_ERROR(volumes);
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.CreateDirectory(GetMarkerPath(owner_)));
  co_return co_await CheckMarker();
}

Task<Status> VolumeFiles::CheckAfterFailure(VolumeId volume) {
  Close(volume);  // The descriptor may belong to a file system that has been mounted again since.
  if (!IsImportedVolume(volume) || IsSiteVolume(volume)) co_return co_await CheckMarker();
  // Firn writes no marker there, so any file stands for one. The error makes the copies unreadable, and so rebuilds
  // them.
  const Result<std::vector<std::string>> names = co_await disk_.ListDirectory(kImportDirectory);
  if (names.ok() && !names->empty()) co_return Status();
  co_return Status(pb::IO_ERROR, fmt::format("the directory `{}` is empty or not mounted", kImportDirectory));
}

Task<Result<std::vector<VolumeId>>> VolumeFiles::ListVolumes() {
  if (!(co_await CheckMarker()).ok()) FIRN_CO_RETURN_IF_ERROR(co_await AddMarker());
  Result<std::vector<VolumeId>> volumes = co_await List(1);
  FIRN_CO_RETURN_IF_ERROR(co_await CheckMarker());
  co_return volumes;
}

// An absence counts only between two checks of the marker, because an outage may begin or end at any time.
Task<Result<uint64_t>> VolumeFiles::GetVolumeSize(VolumeId volume) {
  for (bool is_repeat = false;; is_repeat = true) {
    Result<uint64_t> size = co_await GetSize(volume);
    if (size.ok() && *size > 0) co_return size;
    FIRN_CO_RETURN_IF_ERROR(co_await CheckAfterFailure(volume));
    if (is_repeat) co_return size;
  }
}

Task<Result<std::string>> VolumeFiles::ReadRange(VolumeId volume, uint64_t offset, uint64_t length, ReadSource source) {
  for (bool is_repeat = false;; is_repeat = true) {
    Result<std::string> bytes = co_await Read(volume, offset, length, source);
    if (bytes.ok()) co_return bytes;
    FIRN_CO_RETURN_IF_ERROR(co_await CheckAfterFailure(volume));
    if (is_repeat) co_return bytes;
  }
}

Task<Result<std::vector<Result<std::string>>>> VolumeFiles::ReadRanges(VolumeId volume,
                                                                       std::span<const DriveHandle::Range> ranges,
                                                                       ReadSource source) {
  std::vector<Result<std::string>> results(ranges.size(), std::string());
  TaskScope reads;
  for (size_t begin = 0, end = 1; begin < ranges.size(); begin = end++) {
    if (IsSyntheticVolume(volume)) {
      const DriveHandle::Range& range = ranges[begin];
      const SyntheticCopy copy{GetVolumeNumber(volume), range.copy_offset, range.copy_size};
      results[begin] = copy.ComputeContent(range.offset - range.copy_offset, range.length);
      continue;
    }
    while (end < ranges.size() && IsAdjacent(ranges[end - 1], ranges[end])) ++end;
    reads.Spawn(
        ReadAdjacentRanges(volume, ranges.subspan(begin, end - begin), source, std::span(results).subspan(begin)));
  }
  co_await reads.WaitUntilAtMost(0);
  for (const Result<std::string>& result : results) {
    if (result.code() == pb::UNAVAILABLE) co_return result.status();
  }
  co_return results;
}

// Reads `ranges` at once, or one by one if that fails.
Task<> VolumeFiles::ReadAdjacentRanges(VolumeId volume, std::span<const DriveHandle::Range> ranges, ReadSource source,
                                       std::span<Result<std::string>> results) {
  const uint64_t begin = ranges.front().offset;
  Result<std::string> bytes = co_await ReadRange(volume, begin, GetEnd(ranges.back()) - begin, source);
  if (ranges.size() == 1) {
    results.front() = std::move(bytes);
    co_return;
  }
  for (size_t index = 0; index < ranges.size(); ++index) {
    const DriveHandle::Range& range = ranges[index];
    if (bytes.ok()) {
      results[index] = bytes->substr(range.offset - begin, range.length);
    } else if (bytes.code() == pb::UNAVAILABLE) {
      results[index] = bytes.status();
    } else {
      results[index] = co_await ReadRange(volume, range.offset, range.length, source);
    }
  }
}

Task<Status> VolumeFiles::WriteBlock(DriveHandle::Block block, VolumeDevice::Use use) {
  FIRN_CO_RETURN_IF_ERROR(co_await GetSpaceGuard(use).Admit(block.bytes.size()));
  if (!writable_files_.contains(block.volume)) {
    FIRN_CO_RETURN_IF_ERROR(co_await CheckMarker());
    const Result<std::shared_ptr<File>> file = co_await Create(block.volume);
    FIRN_CO_RETURN_IF_ERROR(file);
    writable_files_.try_emplace(block.volume, WritableFile{*file});
  }
  const std::shared_ptr<File> file = writable_files_.at(block.volume).file;
  co_return co_await file->Write(block.offset, std::move(block.bytes));
}

Task<Status> VolumeFiles::Sync(VolumeId volume, uint64_t durable_size) {
  if (!writable_files_.contains(volume)) {
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("nothing has been written to volume {:#x}", volume));
  }
  const WritableFile writable = writable_files_.at(volume);
  FIRN_CO_RETURN_IF_ERROR(co_await TruncateOnError(co_await writable.file->Sync(), *writable.file, durable_size));
  if (const Status status = writable.is_name_durable ? Status() : co_await SyncName(volume); !status.ok()) {
    FIRN_CO_RETURN_IF_ERROR(co_await CheckMarker());
    co_return status;
  }
  if (writable_files_.contains(volume)) writable_files_.at(volume).is_name_durable = true;
  co_return Status();
}

Task<Status> VolumeFiles::Recover(VolumeId volume) {
  const Result<std::shared_ptr<File>> file = co_await Open(volume);
  FIRN_CO_RETURN_IF_ERROR(file);
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Sync());
  co_return co_await SyncName(volume);
}

Task<Status> VolumeFiles::Truncate(VolumeId volume, uint64_t size) {
  const Result<std::shared_ptr<File>> file = co_await Open(volume);
  if (!file.ok()) co_return file.code() == pb::NOT_FOUND ? co_await CheckMarker() : file.status();
  co_return co_await (*file)->Truncate(size);
}

Task<std::map<VolumeId, Status>> VolumeFiles::RemoveVolumes(std::vector<VolumeId> volumes) {
  std::map<VolumeId, Status> errors;
  if (volumes.empty()) co_return errors;
  for (const VolumeId volume : volumes) Seal(volume);
  Status marker_error = co_await CheckMarker();
  if (marker_error.ok()) {
    errors = co_await Remove(volumes);
    marker_error = co_await CheckMarker();
  }
  for (const VolumeId volume : volumes) {
    if (!marker_error.ok()) errors[volume] = marker_error;
  }
  co_return errors;
}

}  // namespace firn
