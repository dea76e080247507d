#pragma once

#include <map>
#include <set>

#include <absl/container/flat_hash_map.h>

#include "meta/server/transaction_coordinator.h"

namespace firn::meta {

// Splits the directories of this shard that are large, that overload it, or that a user names.
class DirectorySplitter {
 public:
  DirectorySplitter(LeaderCore& core, TransactionCoordinator& transactions)
      : core_(core), transactions_(transactions) {}

  Task<Result<pb::Empty>> Split(const CallContext& context, const pb::SplitDirectoryRequest& request);
  Task<Result<pb::Empty>> ReportOwnerChange(const CallContext& context, const pb::ReportOwnerChangeRequest& request);

  // For each request to the shard.
  void RecordRequest(Duration queue_time) {
    ++interval_.request_count;
    interval_.queue_time += queue_time;
  }
  void HandleApplied(const pb::Command& command);

 private:
  struct Interval {
    TimePoint start_time = GetNow();
    uint64_t request_count = 0;
    Duration queue_time{};  // The sum over those requests.
    uint64_t addition_count = 0;
    absl::flat_hash_map<Fid, uint64_t> directory_addition_counts;
  };

  void RecordAdditions(Fid directory, uint64_t count);
  void SplitHotDirectories(const Interval& interval);
  // Fails if `directory` cannot be split at present, and with ALREADY_EXISTS if it is split.
  Status CheckSplit(Fid directory) const;
  void StartSplit(Fid directory, size_t min_name_count);
  Task<> SplitInBackground(Fid directory, size_t min_name_count);
  // Stops at one more than kMaxSplitNameCount.
  Task<size_t> CountNames(Fid directory);
  // Only in a task of tasks_, because a transaction must not be cancelled before the term ends.
  Task<Status> RunSplit(Fid directory, size_t min_name_count);
  Task<> SplitForRequest(Fid directory, Future<Status> result);

  LeaderCore& core_;
  TransactionCoordinator& transactions_;
  Interval interval_;
  std::set<Fid> started_directories_;  // By a trigger, until a pause after the attempt has ended.
  std::map<Fid, Notifier> running_splits_;
  TaskScope tasks_;
};

// For a `command` that has succeeded. If it has set the owner or the group of a split directory, has that directory's
// own shard report the change to the mounts.
Task<> ReportOwnerOfSplitDirectory(LeaderCore& core, const pb::Command& command);

}  // namespace firn::meta
