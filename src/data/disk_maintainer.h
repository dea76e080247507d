#pragma once

#include <map>
#include <set>

#include "cluster/map_client.h"
#include "data/chunk_repairer.h"
#include "data/chunk_store.h"

namespace firn {

// Scans the index whenever a disk needs it: has the chunks of a failed disk repaired, checks those of one that has
// returned, and moves chunks off disks that are draining or fuller than the others.
class DiskMaintainer {
 public:
  DiskMaintainer(ChunkStore& store, ChunkRepairer& repairer, MapClient& maps);

  // True while a disk may lack chunks whose repair has not been scheduled yet.
  bool IsReconciling() const;

 private:
  bool HasUnscheduledRepairs(const DataDisk& disk) const;
  bool IsBalanced(const DataDisk& disk) const { return disks_.IsActive(disk) && disk.IsWorking(); }
  bool NeedsDrain(const DataDisk& disk) const;
  // Over the disks for which IsBalanced holds.
  double ComputeMeanFill() const;
  bool NeedsBalancing() const;

  Task<> WatchDisks();
  Task<> RunPasses();
  Task<> RunPass(bool is_balancing);
  // Null if a chunk of `length` bytes should stay on `source`. A `fill_limit` of infinity only drains.
  DataDisk* ChooseTarget(DataDisk& source, int64_t length, double fill_limit);
  Task<> MoveChunk(SegmentEntry entry, DataDisk& source, DataDisk& target);
  Task<> RunSegmentSearches();

  ChunkStore& store_;
  DiskSet& disks_;
  ChunkRepairer& repairer_;
  MapClient& maps_;
  std::set<const DataDisk*> scheduled_disks_;   // Failed ones, for all of whose chunks a repair has been scheduled.
  std::set<const DataDisk*> scheduling_disks_;  // Those for which the current pass does that.
  bool is_checking_ = false;                    // The current pass covers a disk that has returned.
  std::map<DiskNumber, int64_t> moving_bytes_;  // What the moves in progress add to each disk.
  uint64_t moved_count_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
