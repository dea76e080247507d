#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <string>

#include "common/result.h"
#include "findings.h"
#include "options.h"

namespace firn::campaign {

struct RestoreCounters {
  uint64_t completed = 0;
  uint64_t cancelled = 0;
  uint64_t failed = 0;
  uint64_t bytes_read = 0;
  uint64_t volume_mounts = 0;
};

struct RestoreResult {
  RestoreCounters counters;  // The increase during the restore.
  uint64_t volume_count = 0;
  double duration_seconds = 0;
  double limit_seconds = 0;  // 0 if the drives' bandwidth is unknown.
  // Further lower bounds of the duration: one drive reads a file, and one drive each of a volume's two copies.
  double largest_file_seconds = 0;
  double largest_volume_seconds = 0;
};

// Restores the dataset of a Firn file system through the `firn` command and times it. Nothing else may restore there.
class BulkRestore {
 public:
  // `root` is the name of the tree in each of options.mounts.
  BulkRestore(const Options& options, std::string root) : options_(options), root_(std::move(root)) {}
  ~BulkRestore() { is_abandoned_ = true; }

  // Requires the tree to contain only the dataset.
  Status ArchiveAndRelease();

  // Returns once all requests are durable.
  Status Start();
  bool IsRunning() const { return result_.wait_for(0s) != std::future_status::ready; }

  // Waits for the end, then checks that each restore ended once and that no file is still released.
  Result<RestoreResult> Finish(Findings& findings);

 private:
  std::string GetTreePath() const { return options_.mounts[0] + '/' + root_; }
  Result<RestoreCounters> QueryCounters(size_t mount_index) const;
  Result<double> QuerySecondsPerByte() const;
  Result<RestoreResult> PollUntilEnd(RestoreCounters initial_counters, Clock::time_point start_time) const;
  double ComputeLimitSeconds(uint64_t bytes_read) const;

  const Options& options_;
  const std::string root_;
  uint64_t volume_count_ = 0;
  uint64_t largest_file_size_ = 0;
  uint64_t largest_volume_size_ = 0;
  double seconds_per_byte_ = 0;  // Of one drive.
  std::atomic<bool> is_abandoned_ = false;
  std::future<Result<RestoreResult>> result_;
};

}  // namespace firn::campaign
