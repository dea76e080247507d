#pragma once

#include <map>
#include <span>

#include "cluster/service.h"
#include "data/data_disk.h"

namespace firn {

// The disks of a data node: their states and totals, and the choice of one for each write. See journal/data-disks.md.
class DiskSet {
 public:
  DiskSet(const Environment& environment, ChunkIndex& index, ChunkHandlers& handlers);

  // Includes the removed ones.
  std::map<DiskNumber, DataDisk>& GetDisks() { return disks_; }
  DataDisk& GetDisk(SegmentId segment) { return disks_.at(GetDiskNumber(segment)); }
  const DataDisk& GetDisk(SegmentId segment) const { return disks_.at(GetDiskNumber(segment)); }
  // Null unless a disk that is not removed has `path`.
  DataDisk* FindDisk(std::string_view path);
  DataDisk& AddDisk(uint64_t id, const std::string& path);
  void SetState(DataDisk& disk, pb::DiskRecord::State state);

  // Whether the cluster's feature level allows other disks than the data directory.
  bool AllowsDisks() const;
  // Whether `disk` takes new chunks while it works. Otherwise its chunks move to the others.
  bool IsActive(const DataDisk& disk) const;
  // False for a removed disk, and for a data directory that is empty and not listed as a disk.
  bool IsInUse(const DataDisk& disk) const;
  // Whether the chunks of `disk` must be fetched from other nodes.
  bool HasFailed(const DataDisk& disk) const;
  // Fails if a disk may have chunks that the index lacks, unless it has been absent for replacement_delay.
  Status CheckIndexIsComplete() const;

  // Succeeds once all of `writes` are durable. Fails with NO_SPACE if they would use the reserve of each disk.
  Task<Status> Write(std::vector<ChunkWrite> writes);
  // Leaves `writes` unchanged if `disk` does not admit them.
  static Task<Status> WriteToDisk(DataDisk& disk, std::vector<ChunkWrite>& writes);

  // The node's weight in the placement. With `grace`, it includes the disks that have counted that recently.
  uint64_t ComputeCapacity(Duration grace = 0s);
  // Records what each disk will add to the capacity, until it is overdue, if it is missing at the next start.
  Task<> StoreCapacities();
  // For how long no active disk has been working.
  Duration GetOutageDuration() const;
  void FillStatus(pb::DataNodeStatus& status);

  // Notified when a disk comes, goes or changes its state.
  Notifier& GetChangeNotifier() { return changed_; }

 private:
  DataDisk& CreateDisk(DiskNumber number);
  // The active and open disk, other than `excluded`, that should take `size` bytes, or null.
  DataDisk* ChooseDisk(uint64_t size, std::span<DataDisk* const> excluded);
  bool IsOverdue(const DataDisk& disk) const;

  const Environment& environment_;
  ChunkIndex& index_;
  ChunkHandlers& handlers_;
  const TimePoint start_time_ = GetNow();
  bool is_data_directory_listed_;
  Notifier changed_;
  std::map<DiskNumber, DataDisk> disks_;
};

// Those of the node's entry in the configuration, normalized.
std::vector<std::string> ListConfiguredDisks(const Environment& environment);

}  // namespace firn
