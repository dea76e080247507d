#pragma once

#include <span>

#include <absl/container/btree_map.h>

#include "client/chunk_uploader.h"

namespace firn {

// Rewrites the badly fragmented parts of layouts, and mostly overwritten chunks, in the background and one file at a
// time. It holds no handle and gives way to any other change of the layout, so it never delays or fails another call.
class Compactor {
 public:
  // A kMaxChunkSize range of a file is rewritten once it has this many extents.
  static constexpr size_t kMinExtentCount = 64;

  Compactor(ChunkClient& chunks, ChunkUploader& uploader, SessionPool& sessions, NamespaceReader& reader)
      : chunks_(chunks), uploader_(uploader), sessions_(sessions), reader_(reader) {}

  // Whether `extent` counts toward the fragmentation of its file.
  static bool IsFragment(const pb::Extent& extent) { return extent.length() < kMaxChunkSize / kMinExtentCount; }

  void Schedule(Fid fid, const pb::Credentials& writer);

  // Takes the result of a commit, a truncation or a punched hole.
  void ObserveChange(const pb::Attributes& attributes, const pb::Credentials& writer);

 private:
  struct Job {
    pb::Credentials writer;
    bool is_fragmented = false;
    bool has_replaced_bytes = false;
    int failure_count = 0;
  };

  class FileAccess;

  Job& QueueJob(Fid fid, const pb::Credentials& writer);
  Task<> Run();
  Task<> RunJob(Fid fid, Job job);
  Task<Status> CompactFile(FileAccess& file);
  // Copies the data of `extents` into one chunk, and adds the extents that replace them to `commit`.
  Task<Status> Rewrite(FileAccess& file, const pb::Attributes& attributes, std::span<const pb::Extent> extents,
                       pb::CommitWrite& commit);

  ChunkClient& chunks_;
  ChunkUploader& uploader_;
  SessionPool& sessions_;
  NamespaceReader& reader_;
  absl::btree_map<Fid, Job> queue_;
  TaskScope tasks_;
};

}  // namespace firn
