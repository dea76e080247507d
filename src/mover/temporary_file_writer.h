#pragma once

#include <list>
#include <memory>
#include <string>

#include "archive/archive_client.h"
#include "data/chunk_client.h"
#include "mover/claim_tracker.h"

namespace firn::mover {

// A range in which a file had no extent.
struct FileGap {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// A restore attempt's temporary file, as far as the mover has filled it.
struct TemporaryFile {
  explicit TemporaryFile(std::unique_ptr<ActiveClaim> restore_claim);

  std::unique_ptr<ActiveClaim> claim;
  pb::RestoredContent content;
  std::string encoded_lengths;  // The end of a sparse object.
  int pending_write_count = 0;
  std::vector<std::pair<ChunkId, TimePoint>> stored_chunks;  // In the order of their times.
  FileGap known_gap;
  bool is_verified = false;  // All pieces have been read, and they match the inode's checksum.
};

// Stores the pieces that a mover's drives read as chunks, within a fixed amount of memory. The writes run in the
// background, so a drive is free as soon as it has been read.
class TemporaryFileWriter {
 public:
  TemporaryFileWriter(ChunkClient& chunks, ShardRouter& router) : chunks_(chunks), router_(router) {}

  // Waits until the writes in flight leave capacity for more.
  Task<> WaitForCapacity();

  // Takes the next `piece` of `file`, whose status is ok. Completes the claim once the last piece and all before it
  // are durable.
  void AddPiece(const std::shared_ptr<TemporaryFile>& file, CopyPiece piece);

  // Gives up the claims of the files that have writes in flight, so that another mover restores them.
  void CancelClaims();

 private:
  // Waits until the small chunks of bulk restores are due, so that they share a request and a sync on each data node.
  Task<> WaitForBatch(uint64_t size);
  // Whether extents hide the archive copy in all of [begin, end). They then do so until the swap. False if unknown.
  Task<bool> IsOverwritten(TemporaryFile& file, uint64_t begin, uint64_t end);
  Task<> WriteChunk(std::shared_ptr<TemporaryFile> file, ChunkId id, uint64_t offset, std::string data);
  void CompleteIfDurable(const std::shared_ptr<TemporaryFile>& file);
  // No data node repairs a chunk before its commit, so a long restore may have lost one with replaced disks.
  Task<> VerifyChunksAndComplete(std::shared_ptr<TemporaryFile> file);
  Task<> VerifyChunk(TemporaryFile& file, ChunkId id);

  ChunkClient& chunks_;
  ShardRouter& router_;
  uint64_t bytes_in_flight_ = 0;
  std::list<TemporaryFile*> writing_files_;  // One for each write, which keeps it alive.
  Notifier write_finished_;
  uint64_t batch_bytes_ = 0;
  size_t batch_chunk_count_ = 0;
  TimePoint batch_deadline_;
  Notifier batch_released_;
  TaskScope writes_;
};

}  // namespace firn::mover
