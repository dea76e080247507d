#pragma once

#include <map>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>

#include "cluster/shard_router.h"
#include "control/pin_budget.h"
#include "io/task_scope.h"
#include "proto/control.pb.h"

namespace firn {

// Creates one staging request, whole or not at all.
class StageCreator {
 public:
  // The list of files takes about 100 bytes for each, until the request is committed.
  static constexpr size_t kMaxFileCount = 2'000'000;

  // The references outlive the creator, and `router` outlives `cleanup_tasks`.
  StageCreator(ShardRouter& router, TaskScope& cleanup_tasks, pb::JobProgress& progress)
      : router_(router), cleanup_tasks_(cleanup_tasks), progress_(progress) {}
  StageCreator(const StageCreator&) = delete;
  // Releases the request in the background, unless KeepRequest has been called.
  ~StageCreator();

  // Counts a file once, whatever its names. Returns false if there would be more than kMaxFileCount.
  bool AddFile(const pb::Attributes& file, Fid parent, std::string name);

  // Pins the files, commits the request and queues its restores. After a transient error the request may exist.
  Task<Result<pb::StageRecord>> CreateRequest(pb::Credentials caller, pb::StageCreation creation);

  void KeepRequest() { record_.reset(); }

 private:
  struct File {
    Fid parent;
    uint64_t size;
    uint32_t owner;
    std::string name;
  };
  using Files = absl::btree_map<Fid, File>;

  // Fails with SPACE_PENDING if the files fitted at first, and a concurrent request has taken the space since.
  Task<Status> RunAttempt(const pb::StageCreation& creation);
  Task<> RenewRequest(pb::StageKey key);
  Task<Status> CheckBudget();
  Task<Result<bool>> AddToBudget(ShardId shard, const Files& files, PinBudget& budget);
  // Stops early once `first_error` is set.
  Task<> PinFiles(ShardId shard, Files::const_iterator& next_file, Status& first_error);

  ShardRouter& router_;
  TaskScope& cleanup_tasks_;
  pb::JobProgress& progress_;
  pb::Credentials caller_;
  std::map<ShardId, Files> files_by_shard_;
  size_t file_count_ = 0;
  uint64_t byte_count_ = 0;
  std::optional<pb::StageRecord> record_;  // Of the current attempt.
};

}  // namespace firn
