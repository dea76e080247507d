#pragma once

#include <memory>

#include "control/tree_walk.h"
#include "control/undelete_walk.h"

namespace firn {

// One run of `firn hsm`, `firn stage create`, `firn rm` or `firn undelete` on one mount.
class FileJob {
 public:
  explicit FileJob(JobContext context);

  // The job notifies the output's reader when either of these may have changed.
  bool HasBacklog() const;
  bool IsIdle() const { return walk_tasks_.GetTaskCount() == 0 && !operation_->HasBackgroundWork(); }

  void AddTargets(Fid directory, pb::TargetBatch batch);
  // Fails unless the job is idle. Later calls of this and of AddTargets do nothing.
  Status EndTargets();

 private:
  Task<> WalkTargets(Fid directory, pb::TargetBatch batch);

  JobContext context_;
  bool have_targets_ended_ = false;
  std::unique_ptr<FileOperation> operation_;
  TreeWalk walk_;
  UndeleteWalk undelete_walk_{context_};  // Its targets do not exist, so it replaces walk_.

  // The walk for FileJobOptions.count_total. Nobody reads its errors.
  JobOutput counter_output_;
  JobContext counter_context_;
  std::unique_ptr<FileOperation> counter_;
  TreeWalk counter_walk_;

  TaskScope counter_tasks_;
  TaskScope walk_tasks_;
};

}  // namespace firn
