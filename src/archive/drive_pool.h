#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "archive/volume_store.h"
#include "cluster/config.h"
#include "io/task_scope.h"

namespace firn {

// The right to use one drive. Requests in progress share it, and fail once it has ended.
struct DriveLease {
  uint64_t id = 0;
  pb::DriveStatus::State purpose = pb::DriveStatus::READING;
  VolumeId volume = 0;  // Requested for reading; 0 for appending.
  NodeId holder = 0;
  TimePoint expiry = kNoDeadline;

  enum class Phase { kWaiting, kGranted, kEnded };
  Phase phase = Phase::kWaiting;
  size_t drive_index = 0;
  Notifier phase_changed;
};

// The drives of one archive node: who holds which, and how long mounts, seeks and transfers take. Each drive is a
// timeline on which operations are scheduled back to back, so late timers do not cost bandwidth.
class DrivePool {
 public:
  // `end_handler` is called with the id of each lease that ends, before its drive is assigned again.
  DrivePool(const ClusterConfig& config, uint32_t drive_count, VolumeStore& store,
            Function<void(uint64_t)> end_handler);

  // Queues `request`, and grants it at once if it can. A BACKGROUND lease is ended when its drive is needed.
  std::shared_ptr<DriveLease> Request(DriveLease request);
  // Returns null if the lease is unknown or has ended.
  std::shared_ptr<DriveLease> FindLease(uint64_t id) const;
  void Release(DriveLease& lease);

  // These schedule work for a granted lease, after the work already scheduled on its drive.
  void ScheduleMount(const DriveLease& lease, VolumeId volume);
  void ScheduleTransfer(const DriveLease& lease, uint64_t offset, uint64_t length);
  TimePoint GetCompletionTime(const DriveLease& lease) const { return drives_[lease.drive_index].busy_until; }
  VolumeId GetVolume(const DriveLease& lease) const { return drives_[lease.drive_index].volume; }

  size_t GetDriveCount() const { return drives_.size(); }
  uint64_t GetVolumeSize() const { return config_.archive_volume_size; }

  // Fails with SESSION_EXPIRED as soon as the lease has ended.
  static Status CheckLease(const DriveLease& lease);
  static Task<Status> WaitUntil(DriveLease& lease, TimePoint time);

  // When a drive was last in use for anything but scrubbing.
  TimePoint GetLastUseTime() const;
  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct Drive {
    std::shared_ptr<DriveLease> lease;
    VolumeId volume = 0;
    uint64_t position = 0;
    TimePoint mounted_at;
    TimePoint busy_until;
    VolumeId previous_volume = 0;  // Leaves the drive at unloaded_at.
    TimePoint unloaded_at;
    TimePoint last_use_time;
    bool is_mounted_for_scrubbing = false;
  };

  void GrantWaitingLeases();
  bool TryGrant(const std::shared_ptr<DriveLease>& lease);
  Drive* FindDriveWithVolume(VolumeId volume);
  Drive* FindReplaceableDrive();
  VolumeId ChooseAppendVolume();
  void EndLease(DriveLease& lease);
  Task<> ExpireLeases();

  const ClusterConfig& config_;
  VolumeStore& store_;
  Function<void(uint64_t)> end_handler_;
  std::vector<Drive> drives_;
  std::map<uint64_t, std::shared_ptr<DriveLease>> leases_;
  std::list<std::shared_ptr<DriveLease>> waiting_leases_;
  uint64_t mount_count_ = 0;
  Duration seek_time_ = 0s;
  Duration transfer_time_ = 0s;
  Notifier lease_added_;
  TaskScope tasks_;
};

// A lease of this node's own background work. It does not lapse, and ends with this object.
class LocalDriveLease {
 public:
  LocalDriveLease(DrivePool& drives, pb::DriveStatus::State purpose, VolumeId volume, NodeId node)
      : drives_(drives),
        lease_(drives.Request({.id = GetRandom(), .purpose = purpose, .volume = volume, .holder = node})) {}
  LocalDriveLease(const LocalDriveLease&) = delete;
  ~LocalDriveLease() { drives_.Release(*lease_); }

  Task<> WaitUntilGranted() {
    while (lease_->phase == DriveLease::Phase::kWaiting) co_await lease_->phase_changed.Wait();
  }
  const std::shared_ptr<DriveLease>& Get() const { return lease_; }

 private:
  DrivePool& drives_;
  std::shared_ptr<DriveLease> lease_;
};

}  // namespace firn
