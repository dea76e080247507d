#include "admin/restore_estimate.h"

#include <algorithm>
#include <set>

namespace firn {
namespace {

using Sweep = RestoreEstimator::Sweep;
using Volume = RestoreEstimator::Volume;

constexpr double kSecondsPerNanosecond = 1e-9;
// The scheduler collects bulk requests for this part of a mount before it assigns drives.
constexpr double kGatherFraction = 0.125;

// The drives of the archive nodes that answer, and the time from which each is free.
class DriveSchedule {
 public:
  explicit DriveSchedule(const pb::StatusReport& status) {
    for (const pb::NodeReport& node : status.nodes()) {
      const pb::ArchiveLimits& limits = node.archive().limits();
      if (limits.bandwidth() == 0 || limits.volume_size() == 0) continue;
      for (const pb::DriveStatus& drive : node.archive().drives()) {
        drives_.push_back(
            {.node = node.id(), .limits = &limits, .volume = drive.volume(), .position = drive.position()});
        drives_.back().free_time = kGatherFraction * GetMountTime(limits);
      }
    }
  }

  // Adds `sweep` where it ends first. Returns false if no drive can read any of `volumes`.
  bool AddSweep(const std::vector<Volume>& volumes, const Sweep& sweep) {
    const auto [drive, end_time] = FindEarliestEnd(volumes, sweep, /*excluded_node=*/0);
    if (drive == nullptr) return false;
    drive->free_time = end_time;
    drive->volume = std::ranges::find(volumes, drive->node, &Volume::first)->second;
    drive->position = sweep.end_offset;
    drive->last_volumes = &volumes;
    drive->last_sweep = &sweep;
    return true;
  }

  // The end of the last sweep, after drives without work have joined the longest ones through their other copies.
  double Finish() {
    std::ranges::sort(drives_, std::greater(), &Drive::free_time);
    for (Drive& drive : drives_) {
      if (drive.last_sweep != nullptr) ShareLastSweep(drive);
    }
    return std::ranges::max(drives_, {}, &Drive::free_time).free_time;
  }

 private:
  struct Drive {
    NodeId node = 0;
    const pb::ArchiveLimits* limits = nullptr;
    uint64_t volume = 0;
    uint64_t position = 0;
    double free_time = 0;
    const std::vector<Volume>* last_volumes = nullptr;
    const Sweep* last_sweep = nullptr;
  };

  static double GetMountTime(const pb::ArchiveLimits& limits) {
    return static_cast<double>(limits.mount_latency_ns()) * kSecondsPerNanosecond;
  }

  static double GetTransferTime(const Drive& drive, uint64_t byte_count) {
    return static_cast<double>(byte_count) / static_cast<double>(drive.limits->bandwidth());
  }

  static double GetSeekTime(const Drive& drive, uint64_t distance) {
    const double fraction = static_cast<double>(distance) / static_cast<double>(drive.limits->volume_size());
    return static_cast<double>(drive.limits->full_seek_time_ns()) * kSecondsPerNanosecond * std::min(1.0, fraction);
  }

  static double GetEndTime(const Drive& drive, uint64_t volume, const Sweep& sweep) {
    const bool is_mounted = drive.volume == volume;
    const uint64_t position = is_mounted ? drive.position : 0;
    const uint64_t distance = std::max(position, sweep.begin_offset) - std::min(position, sweep.begin_offset);
    const uint64_t span = sweep.end_offset - sweep.begin_offset;
    return drive.free_time + (is_mounted ? 0 : GetMountTime(*drive.limits)) + GetSeekTime(drive, distance) +
           GetSeekTime(drive, span - std::min(span, sweep.byte_count)) + GetTransferTime(drive, sweep.byte_count);
  }

  std::pair<Drive*, double> FindEarliestEnd(const std::vector<Volume>& volumes, const Sweep& sweep,
                                            NodeId excluded_node) {
    std::pair<Drive*, double> best = {nullptr, 0};
    for (Drive& drive : drives_) {
      const auto volume = std::ranges::find(volumes, drive.node, &Volume::first);
      if (volume == volumes.end() || drive.node == excluded_node) continue;
      const double end_time = GetEndTime(drive, volume->second, sweep);
      if (best.first == nullptr || end_time < best.second) best = {&drive, end_time};
    }
    return best;
  }

  // Two drives halve what remains once the second has its volume, but one drive reads each object.
  void ShareLastSweep(Drive& drive) {
    const Sweep& sweep = *drive.last_sweep;
    const auto [second, alone_end_time] = FindEarliestEnd(*drive.last_volumes, sweep, drive.node);
    if (second == nullptr) return;
    const double transfer_time = GetTransferTime(drive, sweep.byte_count);
    const double join_time = alone_end_time - transfer_time;
    const double end_time = std::max((join_time + drive.free_time) / 2,
                                     drive.free_time - transfer_time + GetTransferTime(drive, sweep.max_object_size));
    if (end_time >= drive.free_time) return;
    drive.free_time = second->free_time = end_time;
    second->volume = 0;
    second->last_sweep = nullptr;
  }

  std::vector<Drive> drives_;
};

}  // namespace

void RestoreEstimator::AddObject(const pb::ArchiveObject& object) {
  std::vector<Volume> volumes;
  for (const pb::ArchiveLocation& location : object.locations())
    volumes.emplace_back(location.node(), location.volume());
  Sweep& sweep = sweeps_[std::move(volumes)];
  const uint64_t offset = object.locations().empty() ? 0 : object.locations(0).offset();
  sweep.byte_count += object.size();
  sweep.max_object_size = std::max(sweep.max_object_size, object.size());
  sweep.begin_offset = std::min(sweep.begin_offset, offset);
  sweep.end_offset = std::max(sweep.end_offset, offset + object.size());
}

size_t RestoreEstimator::CountVolumes() const {
  std::set<Volume> first_volumes;
  for (const auto& [volumes, sweep] : sweeps_) {
    if (!volumes.empty()) first_volumes.insert(volumes.front());
  }
  return first_volumes.size();
}

std::optional<double> RestoreEstimator::EstimateSeconds(const pb::StatusReport& status) const {
  if (sweeps_.empty()) return 0;
  std::vector<const decltype(sweeps_)::value_type*> largest_first;
  largest_first.reserve(sweeps_.size());
  for (const auto& entry : sweeps_) largest_first.push_back(&entry);
  std::ranges::sort(largest_first, std::greater(), [](const auto* entry) { return entry->second.byte_count; });
  DriveSchedule schedule(status);
  for (const auto* entry : largest_first) {
    if (!schedule.AddSweep(entry->first, entry->second)) return std::nullopt;
  }
  return schedule.Finish();
}

}  // namespace firn
