#pragma once

#include <span>

#include <absl/container/btree_map.h>

#include "client/chunk_uploader.h"

namespace firn {

// Rewrites the badly fragmented parts of layouts, and mostly overwritten chunks, in the background and one file at a
// time. It holds no handle and gives way to any other change of the layout, so it never delays or fails another call.
// Of the writers of a shared file, the shard lets only one do that.
class Compactor {
 public:
  // A kMaxChunkSize range of a file is rewritten once it has this many extents.
  static constexpr size_t kMinExtentCount = 64;

  Compactor(ChunkClient& chunks, ChunkUploader& uploader, SessionPool& sessions)
      : chunks_(chunks), uploader_(uploader), sessions_(sessions) {}

  // Whether `extent` counts toward the fragmentation of its file.
  static bool IsFragment(const pb::Extent& extent) { return extent.length() < kMaxChunkSize / kMinExtentCount; }

  // Takes the result of a commit.
  void Schedule(const pb::Attributes& attributes, const pb::Credentials& writer);

  // Takes the result of a commit, a truncation or a punched hole.
  void ObserveChange(const pb::Attributes& attributes, const pb::Credentials& writer);

 private:
  struct Job {
    pb::Credentials writer;
    uint64_t data_version = 0;  // After this client's latest change, or at the previous attempt.
    TimePoint start_time;
    bool is_fragmented = false;
    bool has_replaced_bytes = false;
    int failure_count = 0;
    int refusal_count = 0;  // Attempts that met another claim or a change, since this client's latest change.
  };

  class FileAccess;

  Job& QueueJob(Fid fid, const pb::Credentials& writer);
  void RequeueJob(Fid fid, Job job);
  Task<> Run();
  Task<> RunJob(Fid fid, Job job);
  // Fails with LAYOUT_CHANGED, and updates `job`, if another client is changing the file.
  Task<Status> CompactFile(FileAccess& file, Job& job);
  // Copies the data of `extents` into one chunk, and adds the extents that replace them to `commit`.
  Task<Status> Rewrite(FileAccess& file, const pb::Attributes& attributes, std::span<const pb::Extent> extents,
                       pb::CommitWrite& commit);

  ChunkClient& chunks_;
  ChunkUploader& uploader_;
  SessionPool& sessions_;
  absl::btree_map<Fid, Job> queue_;
  TaskScope tasks_;
};

}  // namespace firn
