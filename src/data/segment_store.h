#pragma once

#include <set>
#include <string>
#include <vector>

#include "data/chunk_index.h"
#include "data/segment_writer.h"
#include "data/write_monitor.h"
#include "storage/space_guard.h"

namespace firn {

// Both are optional.
struct ChunkHandlers {
  Function<void(const ChunkId&)> handle_bad_chunk;
  Function<void(const ChunkId&)> handle_replayed_chunk;
};

std::string FormatChunkId(const ChunkId& id);

// The segment files of one disk: writes, reads, replay and the reclamation of their space.
class SegmentStore {
 public:
  SegmentStore(Disk& disk, DiskNumber number, ChunkIndex& index, ChunkHandlers& handlers);

  // Replays the segments that the index may not cover; with no index, all of them. A segment that cannot be read is
  // kept, and replayed once it can.
  Task<Status> Open();
  // After the disk has gone. Closes its files.
  void Close();
  bool IsOpen() const { return is_open_; }

  // Replays the files that the index has forgotten, which a disk has if it returns in an earlier state.
  Task<> ReplayForgottenSegments();
  // Fails if the disk may have chunks that the index lacks.
  Status CheckIndexIsComplete() const;

  SpaceGuard& GetSpaceGuard() { return space_guard_; }
  const WriteMonitor& GetWriteMonitor() const { return write_monitor_; }
  uint64_t GetBadChunkCount() const { return bad_chunk_count_; }

  // Succeeds once all of `writes` are durable and indexed. The caller has admitted them.
  Task<Status> Write(std::vector<ChunkWrite> writes);

  // Verified bytes.
  Task<Result<std::string>> ReadRecord(const pb::ChunkRecord& record, uint64_t offset, uint64_t length,
                                       ReadSource source);
  // 0 for an absent file.
  Task<Result<uint64_t>> GetSegmentSize(SegmentId segment) { return files_.GetSize(GetFileNumber(segment)); }
  std::string GetPath(SegmentId segment) const;

  // Does nothing and returns false if the chunk is no longer at `failed_record`. While the store is closed, an error
  // says nothing about the chunk, so it only calls the handler.
  bool MarkBad(const ChunkId& id, const pb::ChunkRecord& failed_record, const Status& cause);
  void ClearBadMark(const ChunkId& id, const pb::ChunkRecord& verified_record);

  // Call after each change of the index's segments on this disk.
  void ScheduleMaintenance();

 private:
  bool HasOtherDisks() const { return index_.GetDisks().size() > 1; }
  Task<Status> WriteProbe();
  Task<Status> ReplayAndSeal(SegmentId segment);
  Task<Status> ReplaySegment(SegmentId segment);
  Task<Result<std::vector<SegmentEntry>>> ReadSegment(SegmentId segment, uint64_t offset, std::string& bytes);

  // The failure of one segment's replay, compaction or removal delays only that segment.
  void DeferSegment(SegmentId segment, std::string_view operation, const Status& cause);
  Task<> RetryDeferredSegments();

  Task<> RunMaintenance();
  using Sparseness = ChunkIndex::Sparseness;
  bool HasState(pb::DiskRecord::State state) const { return index_.GetDisk(number_).state() == state; }
  bool HasEighthDeadSegment() const;
  Task<Status> ReclaimSegments(Sparseness sparseness);
  Task<Status> RemoveSegments(std::vector<SegmentId> segments, TimePoint pacing_deadline = {});
  Task<Status> CompactSegment(SegmentId segment);

  const DiskNumber number_;
  ChunkIndex& index_;
  ChunkHandlers& handlers_;
  NumberedFiles files_;
  SpaceGuard space_guard_;
  SegmentWriter writer_;
  bool is_open_ = false;
  bool is_index_current_ = false;  // It has been open since the start.
  uint64_t close_count_ = 0;
  std::set<SegmentId> deferred_segments_;
  std::set<SegmentId> unreplayed_segments_;  // They may have chunks that the index lacks.
  Notifier segment_deferred_;
  uint64_t bad_chunk_count_ = 0;
  bool needs_maintenance_ = true;
  Notifier maintenance_scheduled_;
  WriteMonitor write_monitor_{[this] { return WriteProbe(); }};
  TaskScope tasks_;
};

}  // namespace firn
