#pragma once

#include <map>

#include "client/chunk_uploader.h"

namespace firn {

// Copies what one file still uses of its mostly overwritten chunks into new chunks, which frees the old ones. Its
// commits replace only bytes that nobody has changed since, so it makes progress beside any writer.
class ChunkReclaimer {
 public:
  ChunkReclaimer(ChunkClient& chunks, ChunkUploader& uploader, SessionPool& sessions, NamespaceReader& reader, Fid fid,
                 const Caller& caller)
      : chunks_(chunks), uploader_(uploader), sessions_(sessions), reader_(reader), fid_(fid), caller_(caller) {}

  // Whether enough was overwritten to pay for a pass over the layout.
  static bool IsNeeded(const pb::Attributes& attributes);

  // Afterwards each chunk that the file had is gone, or more than half used.
  Task<Status> ReclaimChunks();

 private:
  struct ChunkUsage {
    uint64_t used_bytes = 0;
    uint64_t length = 0;  // A lower bound if the extents precede format 3.
  };
  struct Copy {
    pb::Extent source;
    uint64_t chunk_offset = 0;  // In data_.
  };

  Task<Result<pb::GetInodeResponse>> FetchPage(uint64_t offset);
  void CountUsage(const pb::Layout& layout);
  Task<Status> RelocatePage(const pb::Layout& layout);
  // Appends the bytes of `sources`, which are in one chunk, to data_.
  Task<Status> CopySources(const std::vector<pb::Extent>& sources);
  // Stores data_ and commits copies_.
  Task<Status> CommitCopies(uint64_t examined_bytes = 0);

  ChunkClient& chunks_;
  ChunkUploader& uploader_;
  SessionPool& sessions_;
  NamespaceReader& reader_;
  const Fid fid_;
  const Caller& caller_;
  std::map<ChunkId, ChunkUsage> usage_;
  std::string data_;
  std::vector<Copy> copies_;
};

}  // namespace firn
