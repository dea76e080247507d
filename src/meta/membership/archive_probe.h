#pragma once

#include "io/task_scope.h"
#include "rpc/network.h"

namespace firn::meta {

// Counts the archive nodes that this metadata node cannot reach. A leader needs them for scheduling, releases and
// purges.
class ArchiveProbe {
 public:
  explicit ArchiveProbe(Network& network) : network_(network) { tasks_.Spawn(RunProbes()); }

  uint32_t GetSilentCount() const { return silent_count_; }

 private:
  Task<> RunProbes();

  Network& network_;
  uint32_t silent_count_ = 0;
  TaskScope tasks_;
};

}  // namespace firn::meta
