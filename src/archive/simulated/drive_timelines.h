#pragma once

#include <vector>

#include "archive/volume_device.h"
#include "cluster/config.h"

namespace firn {

// How long the simulated drives take for mounts, seeks and transfers. Each drive is a timeline on which operations are
// scheduled back to back, so late timers do not cost bandwidth. Does no I/O.
class DriveTimelines {
 public:
  DriveTimelines(const ClusterConfig& config, size_t drive_count) : config_(config), drives_(drive_count) {}

  size_t GetDriveCount() const { return drives_.size(); }
  VolumeId GetVolume(size_t drive_index) const { return drives_[drive_index].volume; }
  TimePoint GetCompletionTime(size_t drive_index) const { return drives_[drive_index].busy_until; }

  // These schedule work after the work already scheduled on the drive.
  void ScheduleMount(size_t drive_index, VolumeId volume, VolumeDevice::Use use);
  void ScheduleTransfer(size_t drive_index, uint64_t offset, uint64_t length, VolumeDevice::Use use);

  // Abandons the drive's transfers. A mount runs to its end, unless it was for scrubbing.
  void CancelWork(size_t drive_index);

  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct Drive {
    VolumeId volume = 0;
    uint64_t position = 0;
    TimePoint mounted_at;
    TimePoint busy_until;
    VolumeId previous_volume = 0;  // Leaves the drive at unloaded_at.
    TimePoint unloaded_at;
    bool is_mounted_for_scrubbing = false;
  };

  const ClusterConfig& config_;
  std::vector<Drive> drives_;
  uint64_t mount_count_ = 0;
  Duration seek_time_ = 0s;
  Duration transfer_time_ = 0s;
};

}  // namespace firn
