#pragma once

#include <map>

#include "data/chunk_client.h"
#include "data/copy_chunk.h"
#include "proto/meta.pb.h"

namespace firn {

// How a mount or a mover reads and replaces the extents of one file.
class LayoutAccess {
 public:
  virtual ~LayoutAccess() = default;

  // The attributes, and the layout from `offset`.
  virtual Task<Result<pb::GetInodeResponse>> FetchPage(uint64_t offset) = 0;
  virtual Task<Result<ChunkId>> StoreChunk(CopyChunk chunk) = 0;
  // Sets the FID in `commit`.
  virtual Task<Status> Commit(pb::CommitWrite commit) = 0;
};

// Copies what one file still uses of its mostly overwritten chunks into new chunks, which frees the old ones. Its
// commits replace only bytes that nobody has changed since, so it makes progress beside any writer.
class ChunkReclaimer {
 public:
  ChunkReclaimer(ChunkClient& chunks, LayoutAccess& file) : chunks_(chunks), file_(file) {}

  // Afterwards each chunk that the file had is gone, or more than half used.
  Task<Status> ReclaimChunks();

 private:
  struct ChunkUsage {
    uint64_t used_bytes = 0;
    uint64_t length = 0;  // A lower bound if the extents precede format 3.
  };
  struct Copy {
    pb::Extent source;
    uint64_t chunk_offset = 0;  // In builder_.
  };

  void CountUsage(const pb::Layout& layout);
  Task<Status> RelocatePage(const pb::Layout& layout);
  // Appends the bytes of `sources`, which are in one chunk, to builder_.
  Task<Status> CopySources(const std::vector<pb::Extent>& sources);
  // Stores the chunk of builder_, and commits copies_.
  Task<Status> CommitCopies(uint64_t examined_bytes = 0);

  ChunkClient& chunks_;
  LayoutAccess& file_;
  std::map<ChunkId, ChunkUsage> usage_;
  pb::Attributes attributes_;  // Of the page that is being copied.
  CopyChunkBuilder builder_;
  std::vector<Copy> copies_;
};

}  // namespace firn
