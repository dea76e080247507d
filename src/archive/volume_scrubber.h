#pragma once

#include "archive/drive_pool.h"
#include "archive/volume_store.h"

namespace firn {

// Reads every copy against its checksum, a volume at a time, while the node's drives have nothing else to do.
// It verifies unreadable copies again every few seconds.
class VolumeScrubber {
 public:
  VolumeScrubber(NodeId node, VolumeStore& store, DrivePool& drives);

  uint64_t GetScrubbedBytes() const { return scrubbed_bytes_; }

 private:
  enum class Selection { kAllCopies, kUnreadableCopies };

  Task<> RunPasses();
  Task<> WaitForIdleDrives();
  Task<> RecheckUnreadableVolumes();
  // Advances `cursor` to each copy that it has checked. Fails if the drive is taken away or the medium does not answer.
  Task<Status> ScrubVolume(VolumeId volume, Selection selection, std::optional<CatalogEntry>& cursor);
  Task<Status> VerifyCopies(DriveLease& lease, std::vector<CatalogEntry> copies, std::optional<CatalogEntry>& cursor);

  const NodeId node_;
  VolumeStore& store_;
  DrivePool& drives_;
  uint64_t scrubbed_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
