#pragma once

#include <memory>
#include <string>
#include <vector>

#include "data/disk_attacher.h"

namespace firn {

// One data node's chunks on its disks, with one index in its data directory.
class ChunkStore {
 public:
  // Fails only for the data directory. Another disk that cannot be used is reported, and attached once it can.
  static Task<Result<std::unique_ptr<ChunkStore>>> Open(const Environment& environment);
  ChunkStore(const Environment& environment, std::unique_ptr<ChunkIndex> index);

  // `handler` is called whenever a read or a check finds a bad copy.
  void SetBadChunkHandler(Function<void(const ChunkId&)> handler) { handlers_.handle_bad_chunk = std::move(handler); }
  // `handler` is called for each chunk that a replay finds after Open has returned.
  void SetReplayedChunkHandler(Function<void(const ChunkId&)> handler) {
    handlers_.handle_replayed_chunk = std::move(handler);
  }

  // Succeeds once all of `writes` are durable. Fails with NO_SPACE if they would use the disks' reserves.
  Task<Status> Write(std::vector<ChunkWrite> writes) { return disks_.Write(std::move(writes)); }

  // Verified bytes; a `length` of 0 reads to the end. Fails with NOT_FOUND, CORRUPTED or IO_ERROR.
  Task<Result<std::string>> Read(ChunkId id, uint64_t offset, uint64_t length);

  // Not durable at once: a crash may bring the chunks back. Their space returns within seconds.
  void Remove(const std::vector<ChunkId>& ids);

  bool HasChunk(const ChunkId& id) const { return index_->FindChunk(id).has_value(); }
  bool HasBadChunk(const ChunkId& id) const;
  // Fails if `id` is on a disk that has failed and may still have it, or may be in a segment that is not replayed.
  // Repairs, drains and restores give up a chunk that all nodes deny.
  Status CheckPresenceIsKnown(const ChunkId& id) const;

  // Present and not known to be bad, on a disk that has not failed.
  bool HasIntactChunk(const ChunkId& id) const;

  // Up to `limit` chunks above `after`, each checked against the size of its file or, with `verify_content`, read
  // from the medium. Any error marks the chunk as bad, and a successful read from the medium clears that mark.
  // A page with `verify_content` ends early after some MiB.
  Task<pb::ListStoredChunksResponse> List(ChunkId after, size_t limit, bool verify_content);
  // The same for `entries`, without is_last_page.
  Task<pb::ListStoredChunksResponse> CheckRecords(std::vector<SegmentEntry> entries, bool verify_content);

  // The chunks of List, unchecked.
  std::vector<SegmentEntry> ListRecords(ChunkId after, size_t limit) const { return index_->ListChunks(after, limit); }

  KeyValueStore& GetIndexStore() { return index_->GetStore(); }
  const pb::ChunkStoreRecord& GetSummary() const { return index_->GetSummary(); }

  ChunkId GetScrubCursor() const { return ChunkId::FromProto(index_->GetSummary().scrub_cursor()); }
  void SetScrubCursor(const ChunkId& id) { index_->SetScrubCursor(id); }

  DiskSet& GetDisks() { return disks_; }
  DiskAttacher& GetAttacher() { return attacher_; }

  // Only the fields that concern the store.
  Task<Result<pb::DataNodeStatus>> GetStatus();

 private:
  DataDisk& GetDataDirectory() { return disks_.GetDisks().at(kDataDirectoryDisk); }
  bool IsIntact(const pb::ChunkRecord& record) const;

  std::unique_ptr<ChunkIndex> index_;
  ChunkHandlers handlers_;
  DiskSet disks_;
  DiskAttacher attacher_;
  uint64_t removed_chunk_count_ = 0;
};

}  // namespace firn
