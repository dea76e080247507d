#pragma once

#include <map>
#include <memory>
#include <span>

#include "archive/volume_device.h"
#include "common/function.h"
#include "storage/numbered_files.h"
#include "storage/space_guard.h"

namespace firn {

struct VolumeDirectoryOwner {
  std::string name;  // Unique among the nodes of all clusters.
  // Whether a directory that has `volumes` and no marker is the node's: a new one, or one of an earlier release.
  Function<bool(const std::vector<VolumeId>& volumes)> recognizes;
};

// The bytes of the simulated library's volumes, own and imported, as files on a local disk. It adds no delay. The
// contracts are those of DriveHandle and VolumeDevice.
class VolumeFiles final : public NumberedFiles {
 public:
  static constexpr const char* kRootDirectory = "volumes";
  // Of a node with a back end, which empties it at each start. It also has the recalled site volumes.
  static constexpr const char* kTransferDirectory = "volumes/transfers";

  VolumeFiles(Disk& disk, VolumeDirectoryOwner owner);

  std::string GetPath(uint64_t volume) const override;

  // Fails with UNAVAILABLE unless the directory has its owner's marker, which a bare mount point lacks.
  Task<Status> CheckMarker();
  // The result of the last check.
  const Status& GetMarkerError() const { return marker_error_; }

  // Adds the marker to a directory that the owner recognizes.
  Task<Result<std::vector<VolumeId>>> ListVolumes();
  Task<Result<uint64_t>> GetVolumeSize(VolumeId volume);
  Task<Result<std::string>> ReadRange(VolumeId volume, uint64_t offset, uint64_t length, ReadSource source);
  // Ranges that are close together take one disk read.
  Task<Result<std::vector<Result<std::string>>>> ReadRanges(VolumeId volume, std::span<const DriveHandle::Range> ranges,
                                                            ReadSource source);
  Task<std::map<VolumeId, Status>> RemoveVolumes(std::vector<VolumeId> volumes);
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
  Task<Status> AddMarker();
  // Call it after an operation on `volume` has failed. Returns OK if that failure says something about the volume.
  Task<Status> CheckAfterFailure(VolumeId volume);
  Task<> ReadAdjacentRanges(VolumeId volume, std::span<const DriveHandle::Range> ranges, ReadSource source,
                            std::span<Result<std::string>> results);
  SpaceGuard& GetSpaceGuard(VolumeDevice::Use use) {
    return use == VolumeDevice::Use::kRepacking ? repacking_space_guard_ : space_guard_;
  }

  Disk& disk_;
  VolumeDirectoryOwner owner_;
  Status marker_error_;
  SpaceGuard space_guard_;
  SpaceGuard repacking_space_guard_;
  std::map<VolumeId, WritableFile> writable_files_;
};

}  // namespace firn
