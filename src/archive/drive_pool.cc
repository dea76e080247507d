#include "archive/drive_pool.h"

#include <algorithm>
#include <tuple>

#include "archive/archive_methods.h"

namespace firn {
namespace {

constexpr Duration kMaxRenewalDelay = 2min;  // Ends a lease whose release was dropped.
constexpr Duration kExpiryCheckInterval = 100ms;

// A mount cannot be interrupted, so a repack must not start one in the pause between two jobs of a bulk restore. It
// gets only a drive that has been idle for this many mount latencies, plus a constant.
constexpr int kRepackingIdleFactor = 2;
constexpr Duration kMinRepackingIdleTime = 1s;

// A request takes the drive from a lease of lower priority.
enum class Priority { kNone, kScrubbing, kRepacking, kRegular };

Priority GetPriority(const DriveLease* lease) {
  if (lease == nullptr) return Priority::kNone;
  if (lease->purpose == pb::DriveStatus::BACKGROUND) return Priority::kScrubbing;
  return lease->purpose == pb::DriveStatus::REPACKING ? Priority::kRepacking : Priority::kRegular;
}

VolumeDevice::Use GetUse(const DriveLease& lease) {
  if (lease.purpose == pb::DriveStatus::BACKGROUND) return VolumeDevice::Use::kScrubbing;
  if (lease.may_use_reserve) return VolumeDevice::Use::kRepacking;
  return lease.purpose == pb::DriveStatus::REPACKING ? VolumeDevice::Use::kRepacking : VolumeDevice::Use::kRegular;
}

}  // namespace

DrivePool::DrivePool(const Network& network, VolumeStore& store, Duration mount_latency,
                     Function<void(uint64_t)> end_handler)
    : network_(network),
      store_(store),
      device_(store.GetDevice()),
      repacking_idle_time_(kRepackingIdleFactor * mount_latency + kMinRepackingIdleTime),
      end_handler_(std::move(end_handler)),
      drives_(device_.GetDriveCount()) {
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
    drive.is_mounted_for_scrubbing = false;
    lease.drive->Close();
    if (GetPriority(&lease) == Priority::kRegular) drive.last_use_time = GetNow();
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
  Drive* drive = FindReplaceableDrive(*lease);
  if (drive == nullptr) return false;
  const VolumeId volume = lease->volume != 0 ? lease->volume : ChooseAppendVolume(lease->append_offset);
  if (Drive* loaded_drive = FindDriveWithVolume(volume)) drive = loaded_drive;
  if (!IsAvailable(*drive, *lease)) return false;
  if (drive->lease) EndLease(*drive->lease);
  drive->lease = lease;
  lease->drive_index = drive - drives_.data();
  drive->is_mounted_for_scrubbing = GetPriority(lease.get()) == Priority::kScrubbing && GetVolume(*drive) != volume;
  lease->drive = device_.OpenDrive(lease->drive_index, volume, GetUse(*lease));
  lease->phase = DriveLease::Phase::kGranted;
  lease->phase_changed.NotifyAll();
  return true;
}

DrivePool::Drive* DrivePool::FindDriveWithVolume(VolumeId volume) {
  const auto drive =
      std::ranges::find(drives_, volume, [this](const Drive& candidate) { return GetVolume(candidate); });
  return drive == drives_.end() ? nullptr : &*drive;
}

bool DrivePool::IsAvailable(const Drive& drive, const DriveLease& request) const {
  if (GetPriority(drive.lease.get()) >= GetPriority(&request)) return false;
  return request.purpose != pb::DriveStatus::REPACKING || GetNow() >= drive.last_use_time + repacking_idle_time_;
}

// An empty drive, else the least recently used one.
DrivePool::Drive* DrivePool::FindReplaceableDrive(const DriveLease& request) {
  const auto drive = std::ranges::min_element(drives_, {}, [&](const Drive& candidate) {
    const bool keeps_volume = GetVolume(candidate) != 0 && !candidate.is_mounted_for_scrubbing;
    return std::tuple(!IsAvailable(candidate, request), keeps_volume, GetPriority(candidate.lease.get()),
                      candidate.last_use_time);
  });
  return drive == drives_.end() || !IsAvailable(*drive, request) ? nullptr : &*drive;
}

// One of `preferred_size` if possible, else a mounted one, else a partly filled one, else a new one.
VolumeId DrivePool::ChooseAppendVolume(std::optional<uint64_t> preferred_size) {
  VolumeId best_volume = 0;
  std::pair<bool /*has the size*/, bool /*is mounted*/> best_key;
  for (const auto& [id, volume] : store_.GetIdleVolumes()) {
    const Drive* drive = FindDriveWithVolume(id);
    const std::pair key(volume->size == preferred_size, drive != nullptr);
    const bool is_in_use = drive != nullptr && GetPriority(drive->lease.get()) > Priority::kScrubbing;
    if (is_in_use || (best_volume != 0 && key <= best_key)) continue;
    best_volume = id;
    best_key = key;
  }
  const bool needs_new_volume = best_volume == 0 || (preferred_size == 0 && !best_key.first);
  return needs_new_volume ? store_.CreateIdleVolume() : best_volume;
}

Status DrivePool::CheckLease(const DriveLease& lease) {
  if (lease.phase == DriveLease::Phase::kGranted) return {};
  return {pb::SESSION_EXPIRED, fmt::format("drive lease {:#x} has ended", lease.id)};
}

// On a narrow link the renewals wait behind the holder's copies.
bool DrivePool::HasExpired(const DriveLease& lease) const {
  const TimePoint now = GetNow();
  if (now < lease.expiry) return false;
  const TimePoint receive_time = network_.GetBulkReceiveTime(lease.holder, lease.expiry - kDriveLeaseDuration);
  return now >= std::min(receive_time + kDriveLeaseDuration, lease.expiry + kMaxRenewalDelay);
}

Task<> DrivePool::ExpireLeases() {
  while (true) {
    while (leases_.empty()) co_await lease_added_.Wait();
    co_await Sleep(kExpiryCheckInterval);
    std::vector<std::shared_ptr<DriveLease>> expired_leases;
    for (const auto& [id, lease] : leases_) {
      if (HasExpired(*lease)) expired_leases.push_back(lease);
    }
    for (const std::shared_ptr<DriveLease>& lease : expired_leases) EndLease(*lease);
    // A writer that has moved on to a new volume has freed the previous one, and drives become idle.
    GrantWaitingLeases();
  }
}

TimePoint DrivePool::GetLastUseTime() const {
  TimePoint time;
  for (const Drive& drive : drives_) {
    time = std::max(time, GetPriority(drive.lease.get()) == Priority::kRegular ? GetNow() : drive.last_use_time);
  }
  return time;
}

void DrivePool::FillStatus(pb::ArchiveNodeStatus& status) const {
  device_.FillStatus(status);
  for (const Drive& drive : drives_) {
    pb::DriveStatus& drive_status = *status.mutable_drives(static_cast<int>(&drive - drives_.data()));
    drive_status.set_state(drive.lease ? drive.lease->purpose : pb::DriveStatus::FREE);
    drive_status.set_holder(drive.lease ? drive.lease->holder : 0);
  }
  status.set_waiting_requests(waiting_leases_.size());
}

}  // namespace firn
