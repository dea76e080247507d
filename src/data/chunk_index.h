#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/function.h"
#include "data/segment_format.h"
#include "io/disk.h"
#include "proto/data_disks.pb.h"

namespace firn {

// A disk's number in the high bits, and the number of a file on that disk in the others.
using SegmentId = uint64_t;
using DiskNumber = uint32_t;

inline constexpr DiskNumber kDataDirectoryDisk = 0;
inline constexpr DiskNumber kMaxDiskNumber = 0xffff;
inline constexpr int kFileNumberBits = 48;

constexpr SegmentId MakeSegmentId(DiskNumber disk, uint64_t file) { return uint64_t{disk} << kFileNumberBits | file; }
constexpr DiskNumber GetDiskNumber(SegmentId segment) { return segment >> kFileNumberBits; }
constexpr uint64_t GetFileNumber(SegmentId segment) { return segment - MakeSegmentId(GetDiskNumber(segment), 0); }

// Maps chunks to their locations on all disks, and counts the live bytes of each segment. Changes are not synced as
// they are made: the segments are the log, and recovery replays those that the index may not cover.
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

  const std::map<DiskNumber, pb::DiskRecord>& GetDisks() const { return disks_; }
  const pb::DiskRecord& GetDisk(DiskNumber disk) const { return disks_.at(disk); }
  DiskNumber AddDisk(uint64_t id, const std::string& path);
  void EditDisk(DiskNumber disk, FunctionRef<void(pb::DiskRecord&)> edit);
  void SwapDiskPaths(DiskNumber first, DiskNumber second);
  // `handler` is called after each change of a disk's segments.
  void SetChangeHandler(Function<void(DiskNumber)> handler) { change_handler_ = std::move(handler); }

  // An open segment may take further records, and is never reclaimed.
  SegmentId AllocateSegment(DiskNumber disk);
  std::vector<SegmentId> ListOpenSegments(DiskNumber disk) const;
  void ReopenSegment(SegmentId segment);
  void SealSegment(SegmentId segment);
  bool IsSegmentOpen(SegmentId segment) const { return open_segments_.contains(segment); }
  std::optional<pb::SegmentRecord> FindSegment(SegmentId segment) const;
  // Forgets a segment whose file is durably gone.
  void RemoveSegment(SegmentId segment);

  // The key prefixes of two lists of segments.
  enum class Sparseness : char { kHalfDead = 'r', kEighthDead = 'p' };
  static bool IsSparse(const pb::SegmentRecord& record, Sparseness sparseness);
  // Such segments above `after`, on its disk.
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
  void CountChunk(const pb::ChunkRecord& record, int64_t count);
  void PutDisk(WriteBatch& batch, DiskNumber disk) const;
  void Commit(Update update);

  std::unique_ptr<KeyValueStore> store_;
  pb::ChunkStoreRecord summary_;
  std::set<SegmentId> open_segments_;
  std::map<DiskNumber, pb::DiskRecord> disks_;
  Function<void(DiskNumber)> change_handler_;
};

}  // namespace firn
