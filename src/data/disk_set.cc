#include "data/disk_set.h"

#include <ranges>
#include <set>

#include <absl/cleanup/cleanup.h>

#include "cluster/cluster_map.h"
#include "cluster/disk_paths.h"
#include "cluster/placement.h"

namespace firn {
namespace {

// A disk whose writes have failed for this long has its chunks repaired on the others.
constexpr Duration kMaxWriteFailureDuration = 10s;
// A disk that has refused a write is tried last for this long.
constexpr Duration kRefusalDuration = 1s;
// Writes go to the emptiest disk until it has this much more in progress than another one.
constexpr uint64_t kBacklogStep = 8 * kMiB;
// The fast tier's capacity would dip, and files would be released, if it fell before the placement has followed.
constexpr Duration kPlacementDelay = 10s;

uint64_t GetStoredSize(const std::vector<ChunkWrite>& writes) {
  uint64_t size = 0;
  for (const ChunkWrite& write : writes) size += GetChunkHeaderSize(write.data.size()) + write.data.size();
  return size;
}

// Adds up the space of disks, and counts it once for those that share a file system.
class SpaceSum {
 public:
  void Add(const DataDisk& disk, uint64_t bytes) {
    if (disk.GetPoolId() == 0 || pool_ids_.insert(disk.GetPoolId()).second) bytes_ += bytes;
  }
  uint64_t GetBytes() const { return bytes_; }

 private:
  std::set<uint64_t> pool_ids_;
  uint64_t bytes_ = 0;
};

}  // namespace

std::vector<std::string> ListConfiguredDisks(const Environment& environment) {
  const NodeConfig* node = FindNode(environment.config, environment.node);
  return ListDiskPaths(node == nullptr ? NodeConfig() : *node);
}

DiskSet::DiskSet(const Environment& environment, ChunkIndex& index, ChunkHandlers& handlers)
    : environment_(environment),
      index_(index),
      handlers_(handlers),
      is_data_directory_listed_(std::ranges::count(ListConfiguredDisks(environment), kDataDirectoryPath) > 0) {
  for (const DiskNumber number : index.GetDisks() | std::views::keys) CreateDisk(number);
  index.SetChangeHandler([this](DiskNumber number) { disks_.at(number).GetSegments().ScheduleMaintenance(); });
}

DataDisk& DiskSet::CreateDisk(DiskNumber number) {
  return disks_.try_emplace(number, *environment_.disk, number, index_, handlers_, changed_).first->second;
}

DataDisk* DiskSet::FindDisk(std::string_view path) {
  for (DataDisk& disk : disks_ | std::views::values) {
    if (!disk.IsRemoved() && disk.GetRecord().path() == path) return &disk;
  }
  return nullptr;
}

DataDisk& DiskSet::AddDisk(uint64_t id, const std::string& path) { return CreateDisk(index_.AddDisk(id, path)); }

void DiskSet::SetState(DataDisk& disk, pb::DiskRecord::State state) {
  index_.EditDisk(disk.GetNumber(), [state](pb::DiskRecord& record) { record.set_state(state); });
  if (disk.GetNumber() == kDataDirectoryDisk && state == pb::DiskRecord::ACTIVE) is_data_directory_listed_ = true;
  if (disk.IsRemoved()) disk.GetGuard().Disconnect("the disk was removed");
  disk.GetSegments().ScheduleMaintenance();
  changed_.NotifyAll();
}

bool DiskSet::AllowsDisks() const {
  const SharedMap& map = environment_.reactors.front().network->GetClusterMap();
  return disks_.size() > 1 ||
         (map == nullptr ? environment_.config.feature_level : GetFeatureLevel(*map)) >= kDataDisksLevel;
}

bool DiskSet::IsActive(const DataDisk& disk) const {
  if (disk.GetRecord().state() != pb::DiskRecord::ACTIVE) return false;
  if (disk.GetNumber() != kDataDirectoryDisk || is_data_directory_listed_) return true;
  // A data directory that is no longer listed serves until the first of the listed disks does.
  return disks_.size() == 1 && (disk.GetRecord().chunk_count() > 0 || !AllowsDisks());
}

bool DiskSet::IsInUse(const DataDisk& disk) const {
  return !disk.IsRemoved() && (disk.GetNumber() != kDataDirectoryDisk || is_data_directory_listed_ || IsActive(disk) ||
                               disk.GetRecord().chunk_count() > 0);
}

bool DiskSet::HasFailed(const DataDisk& disk) const {
  if (!disk.GetSegments().IsOpen()) return true;
  return !disk.IsWorking() && disk.GetOutageDuration() >= kMaxWriteFailureDuration && GetOutageDuration() == 0s;
}

bool DiskSet::IsOverdue(const DataDisk& disk) const {
  const Duration delay = environment_.config.replacement_delay;
  return delay > 0s && disk.GetOutageDuration() >= delay;
}

Status DiskSet::CheckIndexIsComplete() const {
  for (const DataDisk& disk : disks_ | std::views::values) {
    if (disk.IsRemoved() || (!disk.GetSegments().IsOpen() && IsOverdue(disk))) continue;
    FIRN_RETURN_IF_ERROR(disk.GetSegments().CheckIndexIsComplete());
  }
  return {};
}

DataDisk* DiskSet::ChooseDisk(uint64_t size, std::span<DataDisk* const> excluded) {
  const TimePoint now = GetNow();
  const auto get_rank = [now, size](const DataDisk& disk) {
    return std::tuple(!disk.IsWorking(), disk.IsStalled(), disk.refusal_time + kRefusalDuration > now,
                      disk.pending_bytes / kBacklogStep, disk.GetFill(static_cast<int64_t>(disk.pending_bytes + size)));
  };
  DataDisk* best = nullptr;
  for (DataDisk& disk : disks_ | std::views::values) {
    if (!IsActive(disk) || !disk.GetSegments().IsOpen() || std::ranges::count(excluded, &disk) > 0) continue;
    if (best == nullptr || get_rank(disk) < get_rank(*best)) best = &disk;
  }
  return best;
}

Task<Status> DiskSet::Write(std::vector<ChunkWrite> writes) {
  const uint64_t size = GetStoredSize(writes);
  Status status;
  std::vector<DataDisk*> tried_disks;
  while (DataDisk* disk = ChooseDisk(size, tried_disks)) {
    if (!tried_disks.empty() && !disk->IsWorking()) break;
    status = co_await WriteToDisk(*disk, writes);
    if (status.ok()) co_return status;
    tried_disks.push_back(disk);
    if (!writes.empty()) continue;
    // The caller gives up on NO_SPACE, and repeats the write after other errors.
    const DataDisk* other = ChooseDisk(size, tried_disks);
    const bool has_space = other != nullptr && other->GetAvailableBytes() >= kMaxChunkSize;
    co_return status.code() == pb::NO_SPACE&& has_space ? Status(pb::UNAVAILABLE, status.message()) : status;
  }
  co_return tried_disks.empty() ? Status(pb::IO_ERROR, "no disk of this node is usable; see `firn disk list`") : status;
}

Task<Status> DiskSet::WriteToDisk(DataDisk& disk, std::vector<ChunkWrite>& writes) {
  const uint64_t size = GetStoredSize(writes);
  disk.pending_bytes += size;
  const absl::Cleanup subtract = [&disk, size] { disk.pending_bytes -= size; };
  Status status = co_await disk.GetSegments().GetSpaceGuard().Admit(size);
  if (status.ok()) status = co_await disk.GetSegments().Write(std::exchange(writes, {}));
  if (!status.ok()) disk.refusal_time = GetNow();
  co_return status;
}

uint64_t DiskSet::ComputeCapacity(Duration grace) {
  SpaceSum capacity;
  for (DataDisk& disk : disks_ | std::views::values) {
    const bool is_counted = IsActive(disk) && !IsOverdue(disk);
    if (is_counted) disk.counted_time = GetNow();
    if (is_counted || disk.counted_time + grace > GetNow())
      capacity.Add(disk, disk.GetTotalBytes() - ComputeDiskReserve(disk.GetTotalBytes()));
  }
  return capacity.GetBytes();
}

Task<> DiskSet::StoreCapacities() {
  std::map<uint64_t, size_t> disk_counts;  // By pool.
  for (const DataDisk& disk : disks_ | std::views::values) {
    if (IsActive(disk) && disk.GetPoolId() != 0) ++disk_counts[disk.GetPoolId()];
  }
  bool has_changed = false;
  for (const auto& [number, disk] : disks_) {
    if (number == kDataDirectoryDisk || !IsActive(disk)) continue;
    const uint64_t bytes = disk_counts[disk.GetPoolId()] > 1 || IsOverdue(disk) ? 0 : disk.GetTotalBytes();
    if (bytes == disk.GetRecord().total_bytes()) continue;
    index_.EditDisk(number, [bytes](pb::DiskRecord& record) { record.set_total_bytes(bytes); });
    has_changed = true;
  }
  if (has_changed) std::ignore = co_await index_.Sync();
}

Duration DiskSet::GetOutageDuration() const {
  Duration duration = GetNow() - start_time_;
  for (const DataDisk& disk : disks_ | std::views::values) {
    if (IsActive(disk)) duration = std::min(duration, disk.GetOutageDuration());
  }
  return duration;
}

void DiskSet::FillStatus(pb::DataNodeStatus& status) {
  const auto is_writable = [this](const DataDisk& disk) { return IsActive(disk) && disk.IsWorking(); };
  status.set_is_failing_writes(std::ranges::none_of(disks_ | std::views::values, is_writable));
  if (status.is_failing_writes()) status.set_last_write_error("no disk is usable");
  status.set_capacity_bytes(ComputeCapacity(kPlacementDelay));
  SpaceSum total;
  SpaceSum available;
  for (const DataDisk& disk : disks_ | std::views::values) {
    const WriteMonitor& monitor = disk.GetSegments().GetWriteMonitor();
    status.set_bad_chunks_found(status.bad_chunks_found() + disk.GetSegments().GetBadChunkCount());
    status.set_writes_failed(status.writes_failed() + monitor.GetFailureCount());
    if (!IsActive(disk)) continue;
    if (status.is_failing_writes() && monitor.IsFailing()) status.set_last_write_error(monitor.GetLastError());
    if (!IsOverdue(disk) || status.is_failing_writes()) total.Add(disk, disk.GetTotalBytes());
    // A node that cannot write at all counts as one that is down, whose share of the space the others stand for.
    if (disk.IsWorking() || status.is_failing_writes()) available.Add(disk, disk.GetAvailableBytes());
  }
  status.set_total_bytes(total.GetBytes());
  status.set_available_bytes(available.GetBytes());
}

}  // namespace firn
