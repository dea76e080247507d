#pragma once

#include <filesystem>

#include <absl/container/flat_hash_set.h>

#include "common/ids.h"
#include "io/notifier.h"
#include "io/task_scope.h"

namespace firn {

// A read(2) keeps the position of a shared descriptor locked while it waits for a restore, and a call that needs that
// lock sends no request. This class finds such calls among all threads, for as long as a read asks for them. See
// journal/bugs/seek-behind-waiting-read.md.
class PositionWaiters {
 public:
  explicit PositionWaiters(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

  // Returns once a search has found a call that may wait for the position of a descriptor of `fid`. A result lasts
  // until the next search, because further reads may be in front of that call.
  Task<> WaitForWaiter(Fid fid);

 private:
  Task<> SearchWhileNeeded();

  const std::filesystem::path mount_point_;
  size_t reader_count_ = 0;
  absl::flat_hash_set<uint64_t> found_inodes_;  // By the latest search.
  Notifier search_ended_;
  TaskScope search_;
};

}  // namespace firn
