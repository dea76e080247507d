#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "archive/volume_store.h"
#include "io/task_scope.h"
#include "rpc/network.h"

namespace firn {

// The right to use one drive. Requests in progress share it, and fail once it has ended.
struct DriveLease {
  uint64_t id = 0;
  pb::DriveStatus::State purpose = pb::DriveStatus::READING;
  VolumeId volume = 0;                    // Requested for reading; 0 for appending.
  std::optional<uint64_t> append_offset;  // The preferred size of the volume to append to.
  NodeId holder = 0;
  TimePoint expiry = kNoDeadline;
  bool may_use_reserve = false;  // As a REPACKING lease may.

  enum class Phase { kWaiting, kGranted, kEnded };
  Phase phase = Phase::kWaiting;
  size_t drive_index = 0;
  std::unique_ptr<DriveHandle> drive;  // From the grant on. It is closed when the lease ends.
  Notifier phase_changed;
};

// Decides who holds each drive of one archive node.
class DrivePool {
 public:
  // `end_handler` is called with the id of each lease that ends, before its drive is assigned again.
  DrivePool(const Network& network, VolumeStore& store, Duration mount_latency, Function<void(uint64_t)> end_handler);

  // Queues `request`, and grants it at once if it can. A BACKGROUND or REPACKING lease is ended when more urgent
  // work needs its drive.
  std::shared_ptr<DriveLease> Request(DriveLease request);
  // Returns null if the lease is unknown or has ended.
  std::shared_ptr<DriveLease> FindLease(uint64_t id) const;
  void Release(DriveLease& lease);

  size_t GetDriveCount() const { return drives_.size(); }

  // Fails with SESSION_EXPIRED as soon as the lease has ended.
  static Status CheckLease(const DriveLease& lease);

  // When a drive was last in use for anything but scrubbing and repacking.
  TimePoint GetLastUseTime() const;
  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct Drive {
    std::shared_ptr<DriveLease> lease;
    TimePoint last_use_time;
    bool is_mounted_for_scrubbing = false;
  };

  bool HasExpired(const DriveLease& lease) const;
  void GrantWaitingLeases();
  bool TryGrant(const std::shared_ptr<DriveLease>& lease);
  VolumeId GetVolume(const Drive& drive) const { return device_.GetMountedVolume(&drive - drives_.data()); }
  Drive* FindDriveWithVolume(VolumeId volume);
  bool IsAvailable(const Drive& drive, const DriveLease& request) const;
  Drive* FindReplaceableDrive(const DriveLease& request);
  VolumeId ChooseAppendVolume(std::optional<uint64_t> preferred_size);
  void EndLease(DriveLease& lease);
  Task<> ExpireLeases();

  const Network& network_;
  VolumeStore& store_;
  VolumeDevice& device_;
  const Duration repacking_idle_time_;
  Function<void(uint64_t)> end_handler_;
  std::vector<Drive> drives_;
  std::map<uint64_t, std::shared_ptr<DriveLease>> leases_;
  std::list<std::shared_ptr<DriveLease>> waiting_leases_;
  Notifier lease_added_;
  TaskScope tasks_;
};

// A lease of this node's own background work. It does not lapse, and ends with this object.
class LocalDriveLease {
 public:
  LocalDriveLease(DrivePool& drives, DriveLease request) : drives_(drives) {
    request.id = GetRandom();
    lease_ = drives.Request(std::move(request));
  }
  LocalDriveLease(const LocalDriveLease&) = delete;
  ~LocalDriveLease() { drives_.Release(*lease_); }

  // The lease may have been preempted by the time this returns.
  Task<> WaitUntilGranted(TimePoint deadline = kNoDeadline) {
    while (IsWaiting() && co_await lease_->phase_changed.Wait(deadline)) {
    }
  }
  bool IsWaiting() const { return lease_->phase == DriveLease::Phase::kWaiting; }
  const std::shared_ptr<DriveLease>& Get() const { return lease_; }

 private:
  DrivePool& drives_;
  std::shared_ptr<DriveLease> lease_;
};

}  // namespace firn
