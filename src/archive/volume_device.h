#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/function.h"
#include "common/ids.h"
#include "common/time.h"
#include "io/disk.h"
#include "io/task.h"
#include "proto/archive.pb.h"

namespace firn {

using VolumeId = uint64_t;

struct CatalogEntry {
  ObjectId id;
  pb::CopyRecord record;
};

// One holder's use of a drive. The drive executes calls in the order in which they start, and they may overlap.
class DriveHandle {
 public:
  // Bytes of the mounted volume.
  struct Range {
    uint64_t offset = 0;
    uint64_t length = 0;
    // The copy that contains them, by which an imported volume without a medium computes its bytes.
    uint64_t copy_offset = 0;
    uint64_t copy_size = 0;
  };
  struct Block {
    VolumeId volume = 0;
    uint64_t offset = 0;
    std::string bytes;
  };

  virtual ~DriveHandle() = default;

  // Mounted or being mounted.
  virtual VolumeId GetVolume() const = 0;
  virtual void Mount(VolumeId volume) = 0;

  // One result for each of `ranges`: its bytes, CORRUPTED if the volume is absent or too short, or the medium's error.
  virtual Task<Result<std::vector<Result<std::string>>>> Read(std::vector<Range> ranges) = 0;

  // Creates volumes as needed. A block of a further volume mounts that one. Until their Sync, the earlier volumes still
  // take blocks that arrive late. Fails with NO_SPACE.
  virtual Task<Status> Write(std::vector<Block> blocks) = 0;

  // Makes `volume` durable, and prepares what has been written for VolumeDevice::ReadBack. After an error, the bytes
  // from `durable_size` on may be gone.
  virtual Task<Status> Sync(VolumeId volume, uint64_t durable_size) = 0;

  // Returns once the drive has finished all earlier calls.
  virtual Task<Status> WaitUntilIdle() = 0;

  // Frees the drive. Calls in progress and later ones fail with SESSION_EXPIRED. A mount runs to its end.
  virtual void Close() = 0;
};

// The medium of one archive node: numbered volumes of bytes, and the drives that read and write them. The catalog,
// the format of copies, leases on drives, repair and scrubbing lie above it. Only a medium that has proved to be this
// node's reports a volume as absent or short. Otherwise a call fails with UNAVAILABLE, which says nothing about any
// volume.
class VolumeDevice {
 public:
  // kScrubbing bypasses caches, counts in no statistic, and ejects a volume that was mounted only for it.
  // kRepacking counts in no statistic, and may write into the space that GetRepackingSpace adds.
  enum class Use { kRegular, kScrubbing, kRepacking };

  virtual ~VolumeDevice() = default;

  virtual size_t GetDriveCount() const = 0;
  // 0 if the drive is empty.
  virtual VolumeId GetMountedVolume(size_t drive_index) const = 0;
  // Starts to mount `volume`, which no other drive may hold. The drive must have no open handle.
  virtual std::unique_ptr<DriveHandle> OpenDrive(size_t drive_index, VolumeId volume, Use use) = 0;

  // Sets the limits, the drives' statistics, is_stalled, the storage error, and an entry with the volume and position
  // of each drive.
  virtual void FillStatus(pb::ArchiveNodeStatus& status) const = 0;

  // The following need no drive.

  // Without the imported ones.
  virtual Task<Result<std::vector<VolumeId>>> ListVolumes() = 0;
  // 0 if the volume is absent.
  virtual Task<Result<uint64_t>> GetSize(VolumeId volume) = 0;
  // Fails unless the medium answers. After a success, GetSize knows of each volume that has been absent since before.
  virtual Task<Status> RefreshSizes() = 0;
  // Fails with UNAVAILABLE or BUSY while a writer should wait.
  virtual Task<Status> CheckWritable() = 0;
  // The space for new blocks, without the device's reserve.
  virtual Task<Result<DiskSpace>> GetSpace() = 0;
  // Includes a part of the device's reserve, so that a full archive can be repacked.
  virtual Task<Result<DiskSpace>> GetRepackingSpace() = 0;

  // Makes durable what an earlier start of the node has written to `volume`, and prepares it for ReadBack.
  virtual Task<Status> Recover(VolumeId volume) = 0;
  // Exactly `length` bytes as the medium holds them, after a Sync or Recover. Errors are those of DriveHandle::Read.
  virtual Task<Result<std::string>> ReadBack(VolumeId volume, uint64_t offset, uint64_t length) = 0;

  // Both succeed for an absent volume. Only Remove is durable.
  virtual Task<Status> Truncate(VolumeId volume, uint64_t size) = 0;
  // Tries all of `volumes`, and returns the errors of those that may remain.
  virtual Task<std::map<VolumeId, Status>> Remove(std::vector<VolumeId> volumes) = 0;
  // No further block will be written to `volume`.
  virtual void Seal(VolumeId volume) = 0;

  // The rest concerns a device with a back end. The defaults are those of one whose volumes are always online.

  // GetSize answers from the device's own record. This brings that up to date for `volumes` within a fraction of a
  // second, and returns the errors of those for which it cannot: TIMED_OUT if a repeat may get the answer. With
  // `min_query_time`, the back end must have been asked since then.
  virtual Task<std::map<VolumeId, Status>> ConfirmVolumes(std::set<VolumeId> /*volumes*/,
                                                          std::optional<TimePoint> /*min_query_time*/) {
    co_return std::map<VolumeId, Status>();
  }

  // Counts as a use of an online volume.
  virtual pb::RecallState GetRecallState(VolumeId /*volume*/) { return pb::RECALL_ONLINE; }
  // May do nothing, so repeat it until the volume is online.
  virtual void StartRecall(VolumeId /*volume*/, bool /*is_background*/) {}
  // Starts a recall and fails with UNAVAILABLE unless a drive can read `volume` now.
  Status RequireOnline(VolumeId volume) {
    if (GetRecallState(volume) == pb::RECALL_ONLINE) return {};
    StartRecall(volume, /*is_background=*/true);
    return {pb::UNAVAILABLE, fmt::format("volume {:#x} is being recalled", volume)};
  }

  // Call it when the bytes of a copy in `volume` are wrong. Returns true if they came from a cached file that may have
  // been damaged since its download. The volume is then offline, and nothing is known about the copy.
  virtual bool DiscardCachedFile(VolumeId /*volume*/) { return false; }

  // Of an online site volume: XXH3-64 of the bytes that have matched the manifest.
  virtual std::optional<uint64_t> FindVerifiedChecksum(VolumeId /*volume*/) { return std::nullopt; }

  // Those whose copies must be read now, because a download contradicts the catalog: it differs from the upload, so
  // that ConfirmVolumes refuses the volume, or it matches although copies are marked as bad.
  virtual std::set<VolumeId> ListUnverifiedVolumes() const { return {}; }
  // Call it once each copy of `volume` has been read, and marked if it is bad.
  virtual void RecordVerification(VolumeId /*volume*/) {}

  // False for an empty volume while it is being uploaded, or while the copies that it has given away are only spooled.
  virtual bool MayRemove(VolumeId /*volume*/) { return true; }

  // Whether a listing has found `volume` in the back end although the catalog does not call it stored.
  virtual bool IsUnrecovered(VolumeId /*volume*/) const { return false; }
  virtual std::vector<VolumeId> ListUnrecoveredVolumes() const { return {}; }
  // False if the catalogued `volume` is unrecovered, or is known to be missing or of another size.
  virtual bool HasVolume(VolumeId /*volume*/) const { return true; }
  // Passes the copies in the index of such a volume to `visitor`. Returns false if the volume must be scanned instead.
  using IndexVisitor = Function<void(std::vector<CatalogEntry> copies, WallTime upload_time)>;
  virtual Task<Result<bool>> ReadIndex(VolumeId /*volume*/, IndexVisitor /*visitor*/) { co_return false; }
};

}  // namespace firn
