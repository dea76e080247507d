#pragma once

#include "archive/drive_pool.h"
#include "archive/volume_store.h"
#include "storage/scrub_schedule.h"

namespace firn {

// Reads every copy against its checksum, a volume at a time, while the node's drives have nothing else to do, or on any
// free drive if the pass would otherwise exceed `period`. Every few seconds it verifies unreadable copies again, and
// the volumes that a recall has found altered.
class VolumeScrubber {
 public:
  // A volume in a back end is recalled and read only once it has not been verified for `recall_interval`, unless that
  // is 0.
  VolumeScrubber(NodeId node, VolumeStore& store, DrivePool& drives, Duration period, Duration recall_interval);

  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  enum class Selection { kAllCopies, kUnreadableCopies };

  Task<> RunPasses();
  uint64_t GetVolumeCount() const { return store_.GetCatalog().GetSummary().volume_count(); }
  void FinishVolume(VolumeId volume);
  bool IsDue(VolumeId volume) const;
  Task<> WaitForIdleDrives();
  Task<> VerifyRecalledVolumes();
  Task<> RecheckUnreadableVolumes();
  // Advances `cursor` to each copy that it has checked. Fails if the drive is taken away or the medium does not answer.
  Task<Status> ScrubVolume(VolumeId volume, Selection selection, std::optional<CatalogEntry>& cursor);
  Task<Status> VerifyCopies(DriveLease& lease, std::vector<CatalogEntry> copies, std::optional<CatalogEntry>& cursor);

  const NodeId node_;
  VolumeStore& store_;
  DrivePool& drives_;
  const Duration recall_interval_;
  ScrubSchedule schedule_;  // Its unit is a volume.
  uint64_t scrubbed_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
