#include "archive/simulated/volume_files.h"

#include "archive/imported_volume.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr uint64_t kMaxMergedGap = 16 * kKiB;

uint64_t GetEnd(const DriveHandle::Range& range) { return range.offset + range.length; }

bool IsAdjacent(const DriveHandle::Range& previous, const DriveHandle::Range& next) {
  return next.offset >= GetEnd(previous) && next.offset - GetEnd(previous) <= kMaxMergedGap;
}

}  // namespace

std::string VolumeFiles::GetPath(uint64_t volume) const {
  return IsImportedVolume(volume) ? fmt::format("imported/{}", GetVolumeNumber(volume))
                                  : NumberedFiles::GetPath(volume);
}

Disk::OpenMode VolumeFiles::GetOpenMode(uint64_t volume) const {
  return IsImportedVolume(volume) ? Disk::OpenMode::kReadOnly : Disk::OpenMode::kExisting;
}

Task<std::vector<Result<std::string>>> VolumeFiles::ReadRanges(VolumeId volume,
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
  co_return results;
}

// Reads `ranges` at once, or one by one if that fails.
Task<> VolumeFiles::ReadAdjacentRanges(VolumeId volume, std::span<const DriveHandle::Range> ranges, ReadSource source,
                                       std::span<Result<std::string>> results) {
  const uint64_t begin = ranges.front().offset;
  Result<std::string> bytes = co_await Read(volume, begin, GetEnd(ranges.back()) - begin, source);
  if (ranges.size() == 1) {
    results.front() = std::move(bytes);
    co_return;
  }
  for (size_t index = 0; index < ranges.size(); ++index) {
    const DriveHandle::Range& range = ranges[index];
    if (bytes.ok()) {
      results[index] = bytes->substr(range.offset - begin, range.length);
    } else {
      results[index] = co_await Read(volume, range.offset, range.length, source);
    }
  }
}

Task<Status> VolumeFiles::WriteBlock(DriveHandle::Block block, VolumeDevice::Use use) {
  FIRN_CO_RETURN_IF_ERROR(co_await GetSpaceGuard(use).Admit(block.bytes.size()));
  if (!writable_files_.contains(block.volume)) {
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
  if (!writable.is_name_durable) FIRN_CO_RETURN_IF_ERROR(co_await SyncName(volume));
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
  if (!file.ok()) co_return file.code() == pb::NOT_FOUND ? Status() : file.status();
  co_return co_await (*file)->Truncate(size);
}

}  // namespace firn
