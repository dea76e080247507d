#pragma once

#include <map>
#include <memory>
#include <span>

#include "archive/volume_device.h"
#include "storage/numbered_files.h"
#include "storage/space_guard.h"

namespace firn {

// The bytes of the simulated library's volumes, own and imported, as files on a local disk. It adds no delay. The
// contracts are those of DriveHandle and VolumeDevice.
class VolumeFiles final : public NumberedFiles {
 public:
  explicit VolumeFiles(Disk& disk)
      : NumberedFiles(disk, "volumes"), space_guard_(disk), repacking_space_guard_(disk, kRepackingReservePercent) {}

  std::string GetPath(uint64_t volume) const override;

  // Ranges that are close together take one disk read.
  Task<std::vector<Result<std::string>>> ReadRanges(VolumeId volume, std::span<const DriveHandle::Range> ranges,
                                                    ReadSource source);
  Task<Status> WriteBlock(DriveHandle::Block block, VolumeDevice::Use use);
  Task<Status> Sync(VolumeId volume, uint64_t durable_size);
  Task<Status> Recover(VolumeId volume);
  Task<Status> Truncate(VolumeId volume, uint64_t size);
  void Seal(VolumeId volume) { writable_files_.erase(volume); }
  Task<Result<DiskSpace>> GetSpace(VolumeDevice::Use use) { return GetSpaceGuard(use).GetUsableSpace(); }

 private:
  static constexpr uint64_t kRepackingReservePercent = 25;  // Stays free for the catalog.

  // Stays open from its first write, because only that descriptor is sure to report a failed writeback.
  struct WritableFile {
    std::shared_ptr<File> file;
    bool is_name_durable = false;
  };

  Disk::OpenMode GetOpenMode(uint64_t volume) const override;
  Task<> ReadAdjacentRanges(VolumeId volume, std::span<const DriveHandle::Range> ranges, ReadSource source,
                            std::span<Result<std::string>> results);
  SpaceGuard& GetSpaceGuard(VolumeDevice::Use use) {
    return use == VolumeDevice::Use::kRepacking ? repacking_space_guard_ : space_guard_;
  }

  SpaceGuard space_guard_;
  SpaceGuard repacking_space_guard_;
  std::map<VolumeId, WritableFile> writable_files_;
};

}  // namespace firn
