#pragma once

#include "data/guarded_disk.h"
#include "data/segment_store.h"

namespace firn {

// One disk of a data node, present or not. It lasts as long as the process.
class DataDisk {
 public:
  // `data_directory` is used only for kDataDirectoryDisk, which needs no guard: the node cannot do without it.
  DataDisk(Disk& data_directory, DiskNumber number, ChunkIndex& index, ChunkHandlers& handlers, Notifier& changed);

  DiskNumber GetNumber() const { return number_; }
  const pb::DiskRecord& GetRecord() const { return index_.GetDisk(number_); }
  bool IsRemoved() const { return GetRecord().state() == pb::DiskRecord::REMOVED; }
  GuardedDisk& GetGuard() { return guard_; }
  SegmentStore& GetSegments() { return segments_; }
  const SegmentStore& GetSegments() const { return segments_; }

  // Whether it is open, and its last write has not failed for another reason than a lack of space.
  bool IsWorking() const { return segments_.IsOpen() && !segments_.GetWriteMonitor().IsFailing(); }
  bool IsStalled() const { return guard_.IsStalled(); }
  // For how long it has not been working.
  Duration GetOutageDuration() const;

  Task<Status> MeasureSpace();
  // These are as of the last measurement.
  uint64_t GetTotalBytes() const { return total_bytes_; }
  uint64_t GetAvailableBytes() const { return available_bytes_; }
  uint64_t GetPoolId() const { return pool_id_; }  // See DiskSpace.
  // The bytes of chunks with which it is full. Other data on the file system lowers that.
  double GetUsableBytes() const { return static_cast<double>(usable_bytes_); }
  // The fraction of those that its chunks would take with `added_bytes` more.
  double GetFill(int64_t added_bytes = 0) const;

  uint64_t pending_bytes = 0;                 // Of the writes in progress.
  TimePoint refusal_time = TimePoint::min();  // Of the last write that it has not admitted.
  TimePoint counted_time = TimePoint::min();  // When it last counted toward the node's capacity.
  bool may_have_forgotten_segments = false;   // It has been attached since the last search for those.
  bool has_returned = false;                  // It has been attached again, and its chunks have not been checked since.

 private:
  const DiskNumber number_;
  ChunkIndex& index_;
  GuardedDisk guard_;
  SegmentStore segments_;
  TimePoint close_time_ = GetNow();
  uint64_t total_bytes_ = GetRecord().total_bytes();
  uint64_t available_bytes_ = 0;
  uint64_t usable_bytes_ = 0;
  uint64_t pool_id_ = 0;
};

}  // namespace firn
