#include "control/file_job.h"

#include <sys/stat.h>

#include <algorithm>

#include "control/stage_job.h"

namespace firn {
namespace {

constexpr size_t kMaxWalkingBatchCount = 32;

// Counts the entries that the job's operation is going to process.
class CountOperation : public FileOperation {
 public:
  explicit CountOperation(JobContext& job) : job_(job) {}

  Task<bool> VisitFiles(Fid /*parent*/, std::vector<WalkEntry> files) override {
    job_.output.AddTotalCount(std::ranges::count_if(
        files, [this](const WalkEntry& file) { return job_.options.has_remove() || file.entry.type == S_IFREG; }));
    co_return true;
  }

  Task<Status> FinishDirectory(Fid /*parent*/, const WalkEntry& /*directory*/, Status /*listing*/) override {
    if (job_.options.has_remove()) job_.output.AddTotalCount(1);
    co_return Status();
  }

  void RejectTarget(const TargetPath& /*path*/, ErrorCode /*code*/) override {}

 private:
  JobContext& job_;
};

std::unique_ptr<FileOperation> CreateOperation(JobContext& context) {
  if (context.options.has_remove()) return CreateRemoveOperation(context);
  if (context.options.has_query()) return CreateQueryOperation(context);
  if (context.options.has_stage()) return CreateStageOperation(context);
  if (context.options.has_splits_directories()) return CreateDirectoryOperation(context);
  return context.options.has_hsm() ? CreateHsmOperation(context) : CreateStateOperation(context);
}

}  // namespace

FileJob::FileJob(JobContext context)
    : context_(std::move(context)),
      operation_(CreateOperation(context_)),
      walk_(context_, *operation_),
      counter_context_{context_.client, context_.caller, context_.options, counter_output_, context_.cleanup_tasks},
      counter_(std::make_unique<CountOperation>(context_)),
      counter_walk_(counter_context_, *counter_) {}

bool FileJob::HasBacklog() const { return walk_tasks_.GetTaskCount() >= kMaxWalkingBatchCount; }

void FileJob::AddTargets(Fid directory, pb::TargetBatch batch) {
  if (have_targets_ended_) return;
  for (const pb::TargetBatch::MountPoint& mount_point : batch.mount_points()) {
    for (JobContext* context : {&context_, &counter_context_}) {
      context->mount_points[mount_point.target_index()].insert(mount_point.relative_path());
    }
  }
  if (context_.options.count_total() && counter_tasks_.GetTaskCount() < kMaxWalkingBatchCount) {
    counter_tasks_.Spawn(counter_walk_.VisitTargets(directory, batch));
  }
  walk_tasks_.Spawn(WalkTargets(directory, std::move(batch)));
}

Status FileJob::EndTargets() {
  if (have_targets_ended_) return {};
  if (!IsIdle()) return {pb::INVALID_ARGUMENT, "ends_targets is set, but the job is still visiting its targets"};
  have_targets_ended_ = true;
  counter_tasks_.CancelAll();
  operation_->EndTargets();
  return {};
}

Task<> FileJob::WalkTargets(Fid directory, pb::TargetBatch batch) {
  co_await (context_.options.has_undelete() ? undelete_walk_.VisitTargets(directory, std::move(batch))
                                            : walk_.VisitTargets(directory, std::move(batch)));
  context_.output.GetReaderNotifier().NotifyAll();
}

}  // namespace firn
