#include "archive/drive_pool.h"

#include <algorithm>
#include <tuple>

namespace firn {
namespace {

constexpr Duration kExpiryCheckInterval = 100ms;

bool IsBackground(const DriveLease& lease) { return lease.purpose == pb::DriveStatus::BACKGROUND; }

// Whether a new lease can have the drive that `lease`, which may be null, holds.
bool IsPreemptible(const std::shared_ptr<DriveLease>& lease) { return !lease || IsBackground(*lease); }

Duration ScaleDuration(Duration duration, uint64_t numerator, uint64_t denominator) {
  return std::chrono::ceil<Duration>(duration * (static_cast<double>(numerator) / static_cast<double>(denominator)));
}

}  // namespace

DrivePool::DrivePool(const ClusterConfig& config, uint32_t drive_count, VolumeStore& store,
                     Function<void(uint64_t)> end_handler)
    : config_(config), store_(store), end_handler_(std::move(end_handler)), drives_(drive_count) {
  tasks_.Spawn(ExpireLeases());
}

std::shared_ptr<DriveLease> DrivePool::Request(DriveLease request) {
  auto lease = std::make_shared<DriveLease>(std::move(request));
  leases_[lease->id] = lease;
  waiting_leases_.push_back(lease);
  lease_added_.NotifyAll();
  GrantWaitingLeases();
  return lease;
}

std::shared_ptr<DriveLease> DrivePool::FindLease(uint64_t id) const {
  const auto entry = leases_.find(id);
  return entry == leases_.end() ? nullptr : entry->second;
}

void DrivePool::Release(DriveLease& lease) {
  EndLease(lease);
  GrantWaitingLeases();
}

void DrivePool::EndLease(DriveLease& lease) {
  if (lease.phase == DriveLease::Phase::kEnded) return;
  const std::shared_ptr<DriveLease> owner = leases_.extract(lease.id).mapped();
  if (lease.phase == DriveLease::Phase::kWaiting) {
    waiting_leases_.remove(owner);
  } else {
    Drive& drive = drives_[lease.drive_index];
    drive.lease.reset();
    // Transfers that nobody will receive are abandoned, but a mount runs to its end.
    drive.unloaded_at = std::min(drive.unloaded_at, GetNow());
    drive.mounted_at = std::min(drive.mounted_at, GetNow() + config_.archive_mount_latency);
    if (drive.is_mounted_for_scrubbing) drive = Drive{.last_use_time = drive.last_use_time};
    drive.busy_until = std::max(GetNow(), drive.mounted_at);
    if (!IsBackground(lease)) drive.last_use_time = GetNow();
  }
  lease.phase = DriveLease::Phase::kEnded;
  lease.phase_changed.NotifyAll();
  end_handler_(lease.id);
}

// A request whose volume is in use does not hold up the ones behind it, and is still first when that volume is free.
void DrivePool::GrantWaitingLeases() {
  for (auto lease = waiting_leases_.begin(); lease != waiting_leases_.end();) {
    lease = TryGrant(*lease) ? waiting_leases_.erase(lease) : std::next(lease);
  }
}

bool DrivePool::TryGrant(const std::shared_ptr<DriveLease>& lease) {
  Drive* drive = FindReplaceableDrive();
  if (drive == nullptr) return false;
  const VolumeId volume = lease->volume != 0 ? lease->volume : ChooseAppendVolume();
  if (Drive* loaded_drive = FindDriveWithVolume(volume)) drive = loaded_drive;
  if (drive->lease) {
    if (!IsPreemptible(drive->lease) || IsBackground(*lease)) return false;
    EndLease(*drive->lease);
  }
  drive->lease = lease;
  lease->drive_index = drive - drives_.data();
  lease->phase = DriveLease::Phase::kGranted;
  lease->phase_changed.NotifyAll();
  ScheduleMount(*lease, volume);
  return true;
}

DrivePool::Drive* DrivePool::FindDriveWithVolume(VolumeId volume) {
  const auto drive = std::ranges::find(drives_, volume, &Drive::volume);
  return drive == drives_.end() ? nullptr : &*drive;
}

// An empty drive, else the least recently used one.
DrivePool::Drive* DrivePool::FindReplaceableDrive() {
  const auto drive = std::ranges::min_element(drives_, {}, [](const Drive& candidate) {
    const bool keeps_volume = candidate.volume != 0 && !candidate.is_mounted_for_scrubbing;
    return std::tuple(!IsPreemptible(candidate.lease), keeps_volume, candidate.lease != nullptr,
                      candidate.last_use_time);
  });
  return drive == drives_.end() || !IsPreemptible(drive->lease) ? nullptr : &*drive;
}

// A mounted volume if possible, else a partly filled one, else a new one.
VolumeId DrivePool::ChooseAppendVolume() {
  VolumeId unmounted_volume = 0;
  for (VolumeId volume : store_.GetIdleVolumes()) {
    const Drive* drive = FindDriveWithVolume(volume);
    if (drive == nullptr) {
      unmounted_volume = volume;
    } else if (IsPreemptible(drive->lease)) {
      return volume;
    }
  }
  return unmounted_volume != 0 ? unmounted_volume : store_.CreateIdleVolume();
}

void DrivePool::ScheduleMount(const DriveLease& lease, VolumeId volume) {
  Drive& drive = drives_[lease.drive_index];
  if (drive.volume == volume) return;
  TimePoint start = std::max(GetNow(), drive.busy_until);
  for (const Drive& other : drives_) {
    if (other.previous_volume == volume) start = std::max(start, other.unloaded_at);
  }
  drive.previous_volume = std::exchange(drive.volume, volume);
  drive.unloaded_at = start;
  drive.position = 0;
  drive.busy_until = drive.mounted_at = start + config_.archive_mount_latency;
  drive.is_mounted_for_scrubbing = IsBackground(lease);
  if (!IsBackground(lease)) ++mount_count_;
}

void DrivePool::ScheduleTransfer(const DriveLease& lease, uint64_t offset, uint64_t length) {
  Drive& drive = drives_[lease.drive_index];
  const uint64_t distance = std::max(offset, drive.position) - std::min(offset, drive.position);
  const Duration seek_time = ScaleDuration(
      config_.archive_full_seek_time, std::min(distance, config_.archive_volume_size), config_.archive_volume_size);
  const Duration transfer_time = ScaleDuration(1s, length, config_.archive_bandwidth);
  drive.busy_until = std::max(GetNow(), drive.busy_until) + seek_time + transfer_time;
  drive.position = offset + length;
  if (IsBackground(lease)) return;
  seek_time_ += seek_time;
  transfer_time_ += transfer_time;
}

Status DrivePool::CheckLease(const DriveLease& lease) {
  if (lease.phase == DriveLease::Phase::kGranted) return {};
  return {pb::SESSION_EXPIRED, fmt::format("drive lease {:#x} has ended", lease.id)};
}

Task<Status> DrivePool::WaitUntil(DriveLease& lease, TimePoint time) {
  if (lease.phase == DriveLease::Phase::kGranted && GetNow() < time) co_await lease.phase_changed.Wait(time);
  co_return CheckLease(lease);
}

Task<> DrivePool::ExpireLeases() {
  while (true) {
    while (leases_.empty()) co_await lease_added_.Wait();
    co_await Sleep(kExpiryCheckInterval);
    std::vector<std::shared_ptr<DriveLease>> expired_leases;
    for (const auto& [id, lease] : leases_) {
      if (lease->expiry <= GetNow()) expired_leases.push_back(lease);
    }
    for (const std::shared_ptr<DriveLease>& lease : expired_leases) EndLease(*lease);
    GrantWaitingLeases();  // A writer that has moved on to a new volume has freed the previous one.
  }
}

TimePoint DrivePool::GetLastUseTime() const {
  TimePoint time;
  for (const Drive& drive : drives_) time = std::max(time, IsPreemptible(drive.lease) ? drive.last_use_time : GetNow());
  return time;
}

void DrivePool::FillStatus(pb::ArchiveNodeStatus& status) const {
  pb::ArchiveLimits& limits = *status.mutable_limits();
  limits.set_mount_latency_ns(config_.archive_mount_latency.count());
  limits.set_full_seek_time_ns(config_.archive_full_seek_time.count());
  limits.set_bandwidth(config_.archive_bandwidth);
  limits.set_volume_size(config_.archive_volume_size);
  for (const Drive& drive : drives_) {
    pb::DriveStatus& drive_status = *status.add_drives();
    drive_status.set_state(drive.lease ? drive.lease->purpose : pb::DriveStatus::FREE);
    drive_status.set_holder(drive.lease ? drive.lease->holder : 0);
    drive_status.set_volume(drive.volume);
    drive_status.set_position(drive.position);
  }
  status.set_waiting_requests(waiting_leases_.size());
  status.set_volume_mounts(mount_count_);
  status.set_mount_time_ns(mount_count_ * config_.archive_mount_latency.count());
  status.set_seek_time_ns(seek_time_.count());
  status.set_transfer_time_ns(transfer_time_.count());
}

}  // namespace firn
