#pragma once

#include <optional>
#include <string>

#include "common/ids.h"
#include "common/limits.h"
#include "data/chunk_store.h"
#include "proto/data.pb.h"

// A copy chunk holds bytes that a compaction or a reclamation has copied from other chunks, which are then deleted. Its
// trailer describes those bytes, so that a restore of metadata that names the deleted chunks finds them. Its nonce is a
// hash of the trailer, so no file content can pass for one. See docs/reference/formats.md.
namespace firn {

// Leaves space for a trailer with kMaxBatchSize ranges.
inline constexpr uint64_t kMaxCopySize = kMaxChunkSize - uint64_t{48} * kMaxBatchSize;

struct CopyChunk {
  uint64_t nonce = 0;
  std::string bytes;
};

class CopyChunkBuilder {
 public:
  uint64_t GetSize() const { return data_.size(); }

  // Adds the file's `bytes` from `file_offset`. Returns their offset in the chunk.
  uint64_t AddRange(uint64_t file_offset, std::string_view bytes);

  // The ranges that follow come from `source`. Each range of a chunk has a source, or none has.
  void BeginSource(const pb::ChunkId& source) { next_source_ = source; }

  // `attributes` were read together with the extents that the ranges came from. Leaves the builder empty.
  CopyChunk TakeChunk(const pb::Attributes& attributes);

 private:
  std::string data_;
  pb::CopyChunkTrailer trailer_;
  std::optional<pb::ChunkId> next_source_;
};

// Omits the chunks whose trailers `store` cannot read.
Task<Result<pb::ListCopyChunksResponse>> ListCopyChunks(ChunkStore& store, const pb::ListCopyChunksRequest& request);

}  // namespace firn
