#pragma once

#include <deque>
#include <memory>

#include "archive/archive_client.h"
#include "mover/temporary_file_writer.h"

namespace firn::mover {

// Completes the restore claims whose copies could not be read from one archive node. The node's catalog decides
// whether a copy is bad or has only moved, so neither an outdated location nor a passing error fails a restore. The
// shard queues the restore again, so no job needs two drives.
class UnreadableCopies {
 public:
  UnreadableCopies(ArchiveClient& archive, NodeId node) : archive_(archive), node_(node) {}

  // `location` is where the read has failed.
  void Add(std::shared_ptr<TemporaryFile> file, pb::ArchiveLocation location);
  Task<> WaitUntilResolved() { return tasks_.WaitUntilAtMost(0); }

 private:
  struct Copy {
    std::shared_ptr<TemporaryFile> file;
    pb::ArchiveLocation location;
  };

  Task<> ResolveCopies();

  ArchiveClient& archive_;
  const NodeId node_;
  std::deque<Copy> copies_;
  TaskScope tasks_;
};

}  // namespace firn::mover
