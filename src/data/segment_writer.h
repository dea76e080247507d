#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "data/chunk_index.h"
#include "io/future.h"
#include "io/task_scope.h"
#include "storage/numbered_files.h"
#include "storage/space_guard.h"

namespace firn {

struct ChunkWrite {
  ChunkId id;
  std::string data;
  // For a copy: the chunk is indexed only if it is still in this segment, so that a removed one stays removed.
  std::optional<SegmentId> source_segment;
};

// Stores chunks durably and then indexes them. Small chunks share a segment and one sync for all that wait; a large
// one gets a segment of its own, so that removing it frees its space without compaction.
class SegmentWriter {
 public:
  SegmentWriter(NumberedFiles& files, DiskNumber disk, ChunkIndex& index, const SpaceGuard& space_guard);

  // Always writes, even a chunk that is present: an earlier copy may be bad.
  Task<Status> Write(std::vector<ChunkWrite> writes);

  // Creates and syncs a segment without chunks, which is then reclaimed. `reads_back` also verifies it on the medium.
  Task<Status> WriteProbe(bool reads_back);

  // Seals `segment` if it is the shared one and no write is in progress. Returns whether it is sealed.
  bool TrySeal(SegmentId segment);

 private:
  // Records that one write and one sync make durable.
  struct Group {
    std::string bytes;
    std::vector<SegmentEntry> entries;  // Their offsets are relative to `bytes`.
    std::vector<std::optional<SegmentId>> source_segments;
    std::vector<Future<Status>> waiters;
  };

  bool IsStillIn(const ChunkId& id, std::optional<SegmentId> source_segment) const;
  Task<Status> WriteSmallChunks(std::vector<ChunkWrite> writes);
  Task<Status> WriteLargeChunk(ChunkWrite write);
  Task<Status> WriteOwnSegment(SegmentId segment, std::string header, std::string data);
  Task<> RunGroupCommit();
  Task<Status> CommitGroup(Group& group);
  Task<Status> OpenSharedSegment();
  void SealSharedSegment();

  NumberedFiles& files_;
  const DiskNumber disk_;
  ChunkIndex& index_;
  const SpaceGuard& space_guard_;
  std::deque<Group> groups_;
  Notifier group_added_;
  bool is_committing_ = false;

  SegmentId shared_segment_ = 0;  // 0 if there is none.
  std::shared_ptr<File> shared_file_;
  uint64_t shared_size_ = 0;

  TaskScope tasks_;
};

}  // namespace firn
