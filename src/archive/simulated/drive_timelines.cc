#include "archive/simulated/drive_timelines.h"

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace firn {
namespace {

Duration ScaleDuration(Duration duration, uint64_t numerator, uint64_t denominator) {
  return std::chrono::ceil<Duration>(duration * (static_cast<double>(numerator) / static_cast<double>(denominator)));
}

}  // namespace

void DriveTimelines::ScheduleMount(size_t drive_index, VolumeId volume, VolumeDevice::Use use) {
  Drive& drive = drives_[drive_index];
  if (drive.volume == volume) return;
  TimePoint start = std::max(GetNow(), drive.busy_until);
  for (const Drive& other : drives_) {
    if (other.previous_volume == volume) start = std::max(start, other.unloaded_at);
  }
  drive.previous_volume = std::exchange(drive.volume, volume);
  drive.unloaded_at = start;
  drive.position = 0;
  drive.busy_until = drive.mounted_at = start + config_.archive_mount_latency;
  drive.is_mounted_for_scrubbing = use == VolumeDevice::Use::kScrubbing;
  if (use == VolumeDevice::Use::kRegular) ++mount_count_;
}

void DriveTimelines::ScheduleTransfer(size_t drive_index, uint64_t offset, uint64_t length, VolumeDevice::Use use) {
  Drive& drive = drives_[drive_index];
  const uint64_t distance = std::max(offset, drive.position) - std::min(offset, drive.position);
  const Duration seek_time = ScaleDuration(
      config_.archive_full_seek_time, std::min(distance, config_.archive_volume_size), config_.archive_volume_size);
  const Duration transfer_time = ScaleDuration(1s, length, config_.archive_bandwidth);
  drive.busy_until = std::max(GetNow(), drive.busy_until) + seek_time + transfer_time;
  drive.position = offset + length;
  if (use != VolumeDevice::Use::kRegular) return;
  seek_time_ += seek_time;
  transfer_time_ += transfer_time;
}

void DriveTimelines::CancelWork(size_t drive_index) {
  Drive& drive = drives_[drive_index];
  drive.unloaded_at = std::min(drive.unloaded_at, GetNow());
  drive.mounted_at = std::min(drive.mounted_at, GetNow() + config_.archive_mount_latency);
  if (drive.is_mounted_for_scrubbing) drive = Drive();
  drive.busy_until = std::max(GetNow(), drive.mounted_at);
}

void DriveTimelines::FillStatus(pb::ArchiveNodeStatus& status) const {
  pb::ArchiveLimits& limits = *status.mutable_limits();
  limits.set_mount_latency_ns(config_.archive_mount_latency.count());
  limits.set_full_seek_time_ns(config_.archive_full_seek_time.count());
  limits.set_bandwidth(config_.archive_bandwidth);
  limits.set_volume_size(config_.archive_volume_size);
  for (const Drive& drive : drives_) {
    pb::DriveStatus& drive_status = *status.add_drives();
    drive_status.set_volume(drive.volume);
    drive_status.set_position(drive.position);
  }
  status.set_volume_mounts(mount_count_);
  status.set_mount_time_ns(mount_count_ * config_.archive_mount_latency.count());
  status.set_seek_time_ns(seek_time_.count());
  status.set_transfer_time_ns(transfer_time_.count());
}

}  // namespace firn
