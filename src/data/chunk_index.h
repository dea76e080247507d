#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "data/segment_format.h"
#include "io/disk.h"

namespace firn {

using SegmentId = uint64_t;

// Maps chunks to their locations and counts the live bytes of each segment. Changes are not synced as they are
// made: the segments are the log, and recovery replays those that the index may not cover.
class ChunkIndex {
 public:
  static constexpr char kChunkPrefix = 'c';

  static Task<Result<std::unique_ptr<ChunkIndex>>> Open(Disk& disk);
  ChunkIndex(std::unique_ptr<KeyValueStore> store, pb::ChunkStoreRecord summary);

  const pb::ChunkStoreRecord& GetSummary() const { return summary_; }
  // For the records of HistoryTracker and Quarantine.
  KeyValueStore& GetStore() { return *store_; }
  Task<Status> Sync() { return store_->Sync(); }

  std::optional<pb::ChunkRecord> FindChunk(const ChunkId& id) const;
  // At most `limit` chunks with ids above `after`, in id order.
  std::vector<SegmentEntry> ListChunks(const ChunkId& after, size_t limit) const;
  // Adds or replaces the chunks, atomically.
  void PutChunks(const std::vector<SegmentEntry>& entries);
  // Returns how many of `ids` were present.
  size_t RemoveChunks(const std::vector<ChunkId>& ids);
  void SetScrubCursor(const ChunkId& id);

  // An open segment may take further records, and is never reclaimed.
  SegmentId AllocateSegment();
  void ReopenSegment(SegmentId segment);
  void SealSegment(SegmentId segment);
  bool IsSegmentOpen(SegmentId segment) const { return open_segments_.contains(segment); }
  std::optional<pb::SegmentRecord> FindSegment(SegmentId segment) const;
  // Forgets a segment whose file is durably gone.
  void RemoveSegment(SegmentId segment);

  // The key prefixes of two lists of segments.
  enum class Sparseness : char { kHalfDead = 'r', kEighthDead = 'p' };
  static bool IsSparse(const pb::SegmentRecord& record, Sparseness sparseness);
  // Such segments above `after`.
  std::vector<SegmentId> ListSparseSegments(Sparseness sparseness, SegmentId after, size_t limit) const;
  // Omits `segment` from that list until it loses another chunk.
  void PostponeSegment(SegmentId segment, Sparseness sparseness);

 private:
  // The changes of one atomic write.
  struct Update {
    WriteBatch batch;
    std::map<SegmentId, pb::SegmentRecord> segments;
  };

  pb::SegmentRecord& EditSegment(Update& update, SegmentId segment) const;
  bool RemoveChunk(Update& update, const ChunkId& id);
  void Commit(Update update);

  std::unique_ptr<KeyValueStore> store_;
  pb::ChunkStoreRecord summary_;
  std::set<SegmentId> open_segments_;
};

}  // namespace firn
