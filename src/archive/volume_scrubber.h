#pragma once

#include "archive/drive_pool.h"
#include "archive/volume_store.h"

namespace firn {

// Reads every copy against its checksum, a volume at a time, while the node's drives have nothing else to do.
class VolumeScrubber {
 public:
  VolumeScrubber(NodeId node, VolumeStore& store, DrivePool& drives);

  uint64_t GetScrubbedBytes() const { return scrubbed_bytes_; }

 private:
  Task<> RunPasses();
  Task<> WaitForIdleDrives();
  // Advances `cursor` to each copy that it has checked. Fails if the drive is taken away.
  Task<Status> ScrubVolume(VolumeId volume, std::optional<CatalogEntry>& cursor);

  const NodeId node_;
  VolumeStore& store_;
  DrivePool& drives_;
  uint64_t scrubbed_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
