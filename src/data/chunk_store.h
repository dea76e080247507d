#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "data/chunk_index.h"
#include "data/segment_writer.h"
#include "data/write_monitor.h"
#include "storage/space_guard.h"

namespace firn {

// One data node's chunks on its disk.
class ChunkStore {
 public:
  // Replays the segments that the index may not cover; with no index, all of them. A segment that cannot be read is
  // kept, and replayed once it can.
  static Task<Result<std::unique_ptr<ChunkStore>>> Open(Disk& disk);
  ChunkStore(Disk& disk, std::unique_ptr<ChunkIndex> index);

  // `handler` is called whenever a read or a check finds a bad copy.
  void SetBadChunkHandler(Function<void(const ChunkId&)> handler) { bad_chunk_handler_ = std::move(handler); }
  // `handler` is called for each chunk that a replay finds after Open has returned.
  void SetReplayedChunkHandler(Function<void(const ChunkId&)> handler) { replayed_chunk_handler_ = std::move(handler); }

  // Succeeds once all of `writes` are durable. Fails with NO_SPACE if they would use the disk's reserve.
  Task<Status> Write(std::vector<ChunkWrite> writes);

  // Verified bytes; a `length` of 0 reads to the end. Fails with NOT_FOUND or CORRUPTED.
  Task<Result<std::string>> Read(ChunkId id, uint64_t offset, uint64_t length);

  // Not durable at once: a crash may bring the chunks back. Their space returns within seconds.
  void Remove(const std::vector<ChunkId>& ids);

  bool HasChunk(const ChunkId& id) const { return index_->FindChunk(id).has_value(); }
  bool HasBadChunk(const ChunkId& id) const { return index_->FindChunk(id).value_or(pb::ChunkRecord()).is_bad(); }
  // Fails if `id` may be in a segment that is not replayed. Repairs, drains and restores give up a chunk that all nodes
  // deny.
  Status CheckPresenceIsKnown(const ChunkId& id) const;

  // Present and not known to be bad.
  bool HasIntactChunk(const ChunkId& id) const;

  // Up to `limit` chunks above `after`, each checked against the size of its file or, with `verify_content`, read
  // from the medium. Any error marks the chunk as bad, and a successful read from the medium clears that mark.
  // A page with `verify_content` ends early after some MiB.
  Task<pb::ListStoredChunksResponse> List(ChunkId after, size_t limit, bool verify_content);

  // The same chunks, unchecked.
  std::vector<SegmentEntry> ListRecords(ChunkId after, size_t limit) const { return index_->ListChunks(after, limit); }

  KeyValueStore& GetIndexStore() { return index_->GetStore(); }
  const pb::ChunkStoreRecord& GetSummary() const { return index_->GetSummary(); }

  ChunkId GetScrubCursor() const { return ChunkId::FromProto(index_->GetSummary().scrub_cursor()); }
  void SetScrubCursor(const ChunkId& id) { index_->SetScrubCursor(id); }

  const WriteMonitor& GetWriteMonitor() const { return write_monitor_; }

  // Only the fields that concern the store.
  Task<Result<pb::DataNodeStatus>> GetStatus();

 private:
  Task<Status> ProbeDisk();
  Task<Status> Recover();
  Task<Status> ReplaySegment(SegmentId segment);
  Task<Result<std::vector<SegmentEntry>>> ReadSegment(SegmentId segment, uint64_t offset, std::string& bytes);

  Task<Result<std::string>> ReadRecord(const pb::ChunkRecord& record, uint64_t offset, uint64_t length,
                                       ReadSource source);
  // Does nothing and returns false if the chunk is no longer at `failed_record`.
  bool MarkBad(const ChunkId& id, const pb::ChunkRecord& failed_record, const Status& cause);
  void ClearBadMark(const ChunkId& id, const pb::ChunkRecord& verified_record);

  // The failure of one segment's replay, compaction or removal delays only that segment.
  void DeferSegment(SegmentId segment, std::string_view operation, const Status& cause);
  Task<> RetryDeferredSegments();

  void ScheduleMaintenance();
  Task<> RunMaintenance();
  using Sparseness = ChunkIndex::Sparseness;
  bool HasEighthDeadSegment() const;
  Task<Status> ReclaimSegments(Sparseness sparseness);
  Task<Status> RemoveSegments(std::vector<SegmentId> segments, TimePoint pacing_deadline = {});
  Task<Status> CompactSegment(SegmentId segment);

  std::unique_ptr<ChunkIndex> index_;
  NumberedFiles files_;
  SpaceGuard space_guard_;
  SegmentWriter writer_;
  Function<void(const ChunkId&)> bad_chunk_handler_;
  Function<void(const ChunkId&)> replayed_chunk_handler_;
  std::set<SegmentId> deferred_segments_;
  std::set<SegmentId> unreplayed_segments_;  // They may have chunks that the index lacks.
  Notifier segment_deferred_;
  uint64_t bad_chunk_count_ = 0;
  uint64_t removed_chunk_count_ = 0;
  bool needs_maintenance_ = true;
  Notifier maintenance_scheduled_;
  WriteMonitor write_monitor_{[this] { return ProbeDisk(); }};
  TaskScope tasks_;
};

}  // namespace firn
