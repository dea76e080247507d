#include "archive/simulated/simulated_library.h"

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include <absl/cleanup/cleanup.h>

#include "archive/simulated/drive_timelines.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr Duration kStallTimeout = 10s;

// The disk operations of the drives that have not returned.
class PendingOperations {
 public:
  template <typename T>
  Task<T> Track(Task<T> operation) {
    const auto entry = start_times_.insert(start_times_.end(), GetNow());
    const absl::Cleanup remove_entry = [&] { start_times_.erase(entry); };
    co_return co_await operation;
  }

  bool IsStalled() const { return !start_times_.empty() && GetNow() >= start_times_.front() + kStallTimeout; }

 private:
  std::list<TimePoint> start_times_;
};

// Each call schedules its work on the drive's timeline, does its disk I/O meanwhile, and returns at the scheduled time.
class SimulatedDrive final : public DriveHandle {
 public:
  SimulatedDrive(DriveTimelines& timelines, VolumeFiles& files, PendingOperations& operations, size_t index,
                 VolumeDevice::Use use)
      : timelines_(timelines), files_(files), operations_(operations), index_(index), use_(use) {}

  VolumeId GetVolume() const override { return volume_; }

  void Mount(VolumeId volume) override {
    if (is_closed_ || volume == volume_) return;
    ScheduleReadBack();
    previous_volumes_.insert(std::exchange(volume_, volume));
    timelines_.ScheduleMount(index_, volume, use_);
  }

  Task<Result<std::vector<Result<std::string>>>> Read(std::vector<Range> ranges) override {
    FIRN_CO_RETURN_IF_ERROR(CheckOpen());
    for (const Range& range : ranges) timelines_.ScheduleTransfer(index_, range.offset, range.length, use_);
    const TimePoint completion_time = timelines_.GetCompletionTime(index_);
    const bool is_scrubbing = use_ == VolumeDevice::Use::kScrubbing;
    // A scrubber that loses its drive during the mount then costs no disk read.
    if (is_scrubbing) FIRN_CO_RETURN_IF_ERROR(co_await WaitUntil(completion_time));
    Result<std::vector<Result<std::string>>> results = co_await operations_.Track(
        files_.ReadRanges(volume_, ranges, is_scrubbing ? ReadSource::kMedium : ReadSource::kCache));
    FIRN_CO_RETURN_IF_ERROR(co_await WaitUntil(completion_time));
    co_return results;
  }

  Task<Status> Write(std::vector<Block> blocks) override {
    FIRN_CO_RETURN_IF_ERROR(CheckOpen());
    for (const Block& block : blocks) {
      // A late block is not worth two mounts.
      if (previous_volumes_.contains(block.volume)) continue;
      Mount(block.volume);
      timelines_.ScheduleTransfer(index_, block.offset, block.bytes.size(), use_);
      uint64_t& end = unverified_ranges_[block.offset];
      end = std::max(end, block.offset + block.bytes.size());
    }
    const TimePoint completion_time = timelines_.GetCompletionTime(index_);
    for (Block& block : blocks)
      FIRN_CO_RETURN_IF_ERROR(co_await operations_.Track(files_.WriteBlock(std::move(block), use_)));
    co_return co_await WaitUntil(completion_time);
  }

  Task<Status> Sync(VolumeId volume, uint64_t durable_size) override {
    FIRN_CO_RETURN_IF_ERROR(CheckOpen());
    ScheduleReadBack();
    co_return co_await operations_.Track(files_.Sync(volume, durable_size));
  }

  Task<Status> WaitUntilIdle() override { return WaitUntil(timelines_.GetCompletionTime(index_)); }

  void Close() override {
    if (std::exchange(is_closed_, true)) return;
    timelines_.CancelWork(index_);
    closed_.NotifyAll();
  }

 private:
  // The drive passes over what it has written while that volume is still mounted.
  void ScheduleReadBack() {
    uint64_t position = 0;
    for (const auto& [offset, end] : std::exchange(unverified_ranges_, {})) {
      if (end <= position) continue;
      const uint64_t begin = std::max(offset, position);
      timelines_.ScheduleTransfer(index_, begin, end - begin, use_);
      position = end;
    }
  }

  Status CheckOpen() const {
    if (!is_closed_) return {};
    return {pb::SESSION_EXPIRED, fmt::format("the use of drive {} has ended", index_)};
  }

  Task<Status> WaitUntil(TimePoint time) {
    if (!is_closed_ && GetNow() < time) co_await closed_.Wait(time);
    co_return CheckOpen();
  }

  DriveTimelines& timelines_;
  VolumeFiles& files_;
  PendingOperations& operations_;
  const size_t index_;
  const VolumeDevice::Use use_;
  VolumeId volume_ = 0;
  std::set<VolumeId> previous_volumes_;
  std::map<uint64_t /*offset*/, uint64_t /*end*/> unverified_ranges_;  // Of volume_.
  bool is_closed_ = false;
  Notifier closed_;
};

class SimulatedLibrary final : public VolumeDevice {
 public:
  SimulatedLibrary(const ClusterConfig& config, size_t drive_count, Disk& disk, VolumeDirectoryOwner owner)
      : timelines_(config, drive_count), files_(disk, std::move(owner)) {}

  size_t GetDriveCount() const override { return timelines_.GetDriveCount(); }
  VolumeId GetMountedVolume(size_t drive_index) const override { return timelines_.GetVolume(drive_index); }

  std::unique_ptr<DriveHandle> OpenDrive(size_t drive_index, VolumeId volume, Use use) override {
    auto drive = std::make_unique<SimulatedDrive>(timelines_, files_, operations_, drive_index, use);
    drive->Mount(volume);
    return drive;
  }

  void FillStatus(pb::ArchiveNodeStatus& status) const override {
    timelines_.FillStatus(status);
    status.set_is_stalled(operations_.IsStalled());
    status.set_is_volume_directory_unavailable(!files_.GetMarkerError().ok());
    status.set_storage_error(files_.GetMarkerError().message());
  }

  Task<Result<std::vector<VolumeId>>> ListVolumes() override { return files_.ListVolumes(); }
  Task<Result<uint64_t>> GetSize(VolumeId volume) override { return files_.GetVolumeSize(volume); }
  Task<Status> RefreshSizes() override { return files_.CheckMarker(); }
  Task<Status> CheckWritable() override {
    co_return files_.GetMarkerError().ok() ? Status() : co_await files_.CheckMarker();
  }
  Task<Result<DiskSpace>> GetSpace() override { return files_.GetSpace(Use::kRegular); }
  Task<Result<DiskSpace>> GetRepackingSpace() override { return files_.GetSpace(Use::kRepacking); }
  Task<Status> Recover(VolumeId volume) override { return files_.Recover(volume); }

  Task<Result<std::string>> ReadBack(VolumeId volume, uint64_t offset, uint64_t length) override {
    return operations_.Track(files_.ReadRange(volume, offset, length, ReadSource::kMedium));
  }

  Task<Status> Truncate(VolumeId volume, uint64_t size) override { return files_.Truncate(volume, size); }

  Task<std::map<VolumeId, Status>> Remove(std::vector<VolumeId> volumes) override {
    return files_.RemoveVolumes(std::move(volumes));
  }

  void Seal(VolumeId volume) override { files_.Seal(volume); }

 private:
  DriveTimelines timelines_;
  VolumeFiles files_;
  PendingOperations operations_;
};

}  // namespace

std::unique_ptr<VolumeDevice> CreateSimulatedLibrary(const ClusterConfig& config, size_t drive_count, Disk& disk,
                                                     VolumeDirectoryOwner owner) {
  return std::make_unique<SimulatedLibrary>(config, drive_count, disk, std::move(owner));
}

}  // namespace firn
