#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "bulk_restore.h"
#include "findings.h"
#include "model.h"
#include "mount_set.h"

namespace firn::campaign {

struct ReaderResult {
  uint64_t read_count = 0;
  double slowest_read_seconds = 0;
};

// Threads that each read one random file of the dataset after another while it is being restored. The load may rename
// and remove these files meanwhile.
class BlockedReaders {
 public:
  BlockedReaders(const Options& options, Model& model, MountSet& mounts, const BulkRestore& restore,
                 Findings& findings);

  // Waits until the restore and all reads have ended.
  ReaderResult Finish();

 private:
  void ReadRandomFile(Random& random, ReaderResult& result);

  Model& model_;
  MountSet& mounts_;
  Findings& findings_;
  std::vector<ReaderResult> results_;
  std::vector<std::jthread> threads_;
};

}  // namespace firn::campaign
