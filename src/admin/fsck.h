#pragma once

#include <cstdint>
#include <functional>

#include "cluster/config.h"
#include "io/task.h"
#include "proto/admin.pb.h"
#include "rpc/network.h"

namespace firn {

struct FsckOptions {
  bool verify_content = false;  // Has the data nodes read every chunk.
  // Optional. The counts are of inodes and entries in the first pass; the total is an estimate.
  std::function<void(uint64_t done_count, uint64_t total_count)> on_progress;
};

// Compares the namespace, the data nodes and the archive by scanning them. It changes nothing and may run under load:
// it reports only what a second look confirms. A shard or node that cannot be scanned is an error of the report.
// See journal/fsck.md.
Task<pb::FsckReport> RunFsck(Network& network, const ClusterConfig& config, FsckOptions options = {});

bool IsClean(const pb::FsckReport& report);

}  // namespace firn
