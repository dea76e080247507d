// `firn find` and `firn du`. See journal/tree-queries.md.
#include <sys/stat.h>

#include "cluster/query_methods.h"
#include "cluster/shard_router.h"
#include "common/file_totals.h"
#include "common/partitions.h"
#include "control/file_operation.h"
#include "control/query_queue.h"

namespace firn {

struct QueriedTarget {
  bool is_directory = false;
  bool has_failed = false;  // A shard has not answered, so the rest is dropped and no totals are reported.
};

// The totals of one directory. It reports them when the last task at or below that directory has ended.
class TotalsScope {
 public:
  TotalsScope(JobOutput& output, std::shared_ptr<const QueriedTarget> target, std::shared_ptr<const TargetPath> path,
              std::shared_ptr<TotalsScope> parent)
      : output_(output), target_(std::move(target)), path_(std::move(path)), parent_(std::move(parent)) {}
  TotalsScope(const TotalsScope&) = delete;
  TotalsScope& operator=(const TotalsScope&) = delete;

  ~TotalsScope() {
    if (parent_) AddTotals(totals_, parent_->totals_);
    if (target_->has_failed || !is_readable_) return;
    pb::FileEvent event;
    *event.mutable_totals() = totals_;
    output_.AddFileEvent(*path_, std::move(event));
  }

  void AddResult(pb::QueryResult& result) {
    is_readable_ = true;
    AddTotals(result.totals(), totals_);
    if (!result.has_linked_files()) return;
    pb::FileEvent event;
    event.set_allocated_linked_files(result.release_linked_files());
    output_.AddFileEvent(*path_, std::move(event));
  }

 private:
  JobOutput& output_;
  const std::shared_ptr<const QueriedTarget> target_;
  const std::shared_ptr<const TargetPath> path_;
  const std::shared_ptr<TotalsScope> parent_;
  pb::FileTotals totals_;
  bool is_readable_ = false;
};

struct QueriedDirectory {
  std::shared_ptr<QueriedTarget> target;
  std::shared_ptr<const TargetPath> path;
  std::shared_ptr<TotalsScope> totals;  // Its own, or that of its nearest ancestor with totals. Null for `firn find`.
};

namespace {

constexpr int kRequestsPerShard = 2;
constexpr size_t kMaxAttributeRequestCount = 64;

class QueryOperation : public FileOperation {
 public:
  explicit QueryOperation(JobContext& context) : context_(context), query_(context.options.query()) {}

  bool VisitsWholeTrees() const override { return true; }
  bool HasBackgroundWork() const override { return workers_.GetTaskCount() > 0; }

  void RejectTarget(const TargetPath& path, ErrorCode code) override {
    context_.output.AddError(path, HasVanished(code) ? pb::NOT_FOUND : code);
  }

  Task<bool> VisitFiles(Fid /*parent*/, std::vector<WalkEntry> files) override {
    for (const WalkEntry& file : files) {
      while (queue_.GetSize() >= QueryQueue::kMaxSize) co_await queue_changed_.Wait();
      AddTarget(file);
      StartWorkers();
    }
    co_return true;
  }

 private:
  void AddTarget(const WalkEntry& file) {
    if (file.entry.type == S_IFLNK) {
      pb::FileEvent event;
      event.mutable_is_symlink();
      return context_.output.AddFileEvent(file.path, std::move(event));
    }
    const auto target = std::make_shared<QueriedTarget>(QueriedTarget{.is_directory = file.entry.type == S_IFDIR});
    PendingTask pending{MakeDirectory({.target = target}, file.path, /*depth=*/0)};
    if (target->is_directory) {
      pending.task.set_directory(file.entry.fid);
    } else {
      pb::QueryEntry& entry = *pending.task.add_entries();
      entry.set_name(file.entry.name);
      entry.set_fid(file.entry.fid);
      entry.set_type(file.entry.type);
    }
    AddTask(GetShard(file.entry.fid), std::move(pending));
  }

  std::shared_ptr<const QueriedDirectory> MakeDirectory(QueriedDirectory parent, TargetPath path, int depth) {
    const auto directory = std::make_shared<QueriedDirectory>(std::move(parent));
    directory->path = std::make_shared<const TargetPath>(std::move(path));
    if (query_.output() == pb::TreeQuery::TOTALS && std::cmp_less_equal(depth, query_.totals_depth())) {
      directory->totals =
          std::make_shared<TotalsScope>(context_.output, directory->target, directory->path, directory->totals);
    }
    return directory;
  }

  void AddTask(ShardId shard, PendingTask pending) {
    queue_.Add(shard, std::move(pending));
    worker_counts_.try_emplace(shard, 0);
  }

  void StartWorkers() {
    queue_changed_.NotifyAll();
    for (auto& [shard, count] : worker_counts_) {
      while (count < kRequestsPerShard && queue_.HasTasks(shard)) {
        ++count;
        workers_.Spawn(RunTasks(shard));
      }
    }
  }

  Task<> RunTasks(ShardId shard) {
    co_await Sleep(0s);  // So that StartWorkers does not recurse.
    while (queue_.HasTasks(shard)) {
      co_await context_.output.WaitForSpace();
      std::vector<PendingTask> batch = queue_.TakeBatch(shard);
      if (batch.empty()) {
        if (queue_.HasTasks(shard)) co_await queue_changed_.Wait();
        continue;
      }
      std::erase_if(batch, [](const PendingTask& pending) { return pending.directory->target->has_failed; });
      if (!batch.empty()) co_await RunBatch(shard, std::move(batch));
      StartWorkers();
    }
    --worker_counts_[shard];
    if (workers_.GetTaskCount() == 1) context_.output.GetReaderNotifier().NotifyAll();
  }

  Task<> RunBatch(ShardId shard, std::vector<PendingTask> batch) {
    pb::RunQueryRequest request;
    *request.mutable_caller() = context_.caller.GetCredentials();
    *request.mutable_query() = query_;
    for (const PendingTask& pending : batch)
      AddMountPoints(*pending.directory->path, *request.add_tasks() = pending.task);
    Result<pb::RunQueryResponse> response =
        co_await context_.client.GetRouter().Call(shard, methods::kRunQuery, request, GetNow() + kJobOutageTimeout);
    for (int index = 0; index < request.tasks_size(); ++index) {
      PendingTask pending = std::move(batch[index]);
      if (!response.ok()) {
        FailTarget(pending, response.status());
      } else if (index >= response->results_size()) {
        AddTask(shard, std::move(pending));
      } else {
        pb::QueryResult& result = *response->mutable_results(index);
        if (!result.unsettled_entries().empty()) co_await SettleEntries(pending, result);
        co_await context_.output.WaitForSpace();  // Each event has the directory's path, which can be 2 MB long.
        HandleResult(shard, std::move(pending), result);
      }
    }
  }

  void AddMountPoints(const TargetPath& directory, pb::QueryTask& task) const {
    const auto paths = context_.mount_points.find(directory.target_index);
    if (paths == context_.mount_points.end() || task.directory() == 0) return;
    const std::string prefix = directory.IsTarget() ? "" : directory.GetRelativePath() + '/';
    for (auto path = paths->second.lower_bound(prefix); path != paths->second.end() && path->starts_with(prefix);
         ++path) {
      if (path->find('/', prefix.size()) == std::string::npos) task.add_mount_points(path->substr(prefix.size()));
    }
  }

  // Moves the unsettled entries to the remote ones, with their attributes.
  Task<> SettleEntries(const PendingTask& pending, pb::QueryResult& result) {
    TaskScope requests;
    for (pb::QueryEntry& entry : *result.mutable_unsettled_entries()) {
      co_await requests.WaitUntilAtMost(kMaxAttributeRequestCount - 1);
      requests.Spawn(SettleEntry(pending, std::move(entry), result));
    }
    co_await requests.WaitUntilAtMost(0);
  }

  Task<> SettleEntry(const PendingTask& pending, pb::QueryEntry entry, pb::QueryResult& result) {
    if (pending.directory->target->has_failed) co_return;
    Caller caller = context_.caller;
    caller.timeout = kJobOutageTimeout;
    Result<InodeInfo> inode = co_await context_.client.GetAttributes(caller, entry.fid());
    if (!inode.ok()) {
      if (!HasVanished(inode.code())) FailTarget(pending, inode.status());
      co_return;
    }
    *entry.mutable_attributes() = std::move(inode->attributes);
    *result.add_remote_entries() = std::move(entry);
  }

  void FailTarget(const PendingTask& pending, const Status& error) {
    if (std::exchange(pending.directory->target->has_failed, true)) return;
    context_.output.AddError({.target_index = pending.directory->path->target_index}, error.code(),
                             fmt::format("The result is incomplete: {}", error.ToString()));
  }

  void HandleResult(ShardId shard, PendingTask pending, pb::QueryResult& result) {
    const QueriedDirectory& directory = *pending.directory;
    if (directory.target->has_failed) return;
    context_.output.AddDoneCount(result.entry_count());
    if (result.error() != pb::OK && result.error() != pb::NOT_FOUND)
      context_.output.AddError(*directory.path, result.error());
    if (directory.totals && (result.error() == pb::OK || result.entry_count() != 0))
      directory.totals->AddResult(result);
    if (result.has_matches()) {
      pb::FileEvent event;
      event.set_allocated_matches(result.release_matches());
      if (!directory.target->is_directory) event.mutable_matches()->mutable_entries(0)->clear_name();
      context_.output.AddFileEvent(*directory.path, std::move(event));
    }
    AddRemoteEntries(pending, result);
    if (!result.subdirectories().empty() && context_.CheckDepth(*directory.path, pending.depth + 1)) {
      for (pb::QueryEntry& entry : *result.mutable_subdirectories()) AddSubdirectory(pending, entry);
    }
    for (const Fid partition : ListHiddenPartitions(pending.task.directory(), result.partitions())) {
      PendingTask partition_task{pending.directory, pending.depth};
      partition_task.task.set_directory(partition);
      AddTask(GetShard(partition), std::move(partition_task));
    }
    if (result.last_name().empty()) return;
    pending.task.set_after_name(result.last_name());
    AddTask(shard, std::move(pending));
  }

  void AddRemoteEntries(const PendingTask& pending, pb::QueryResult& result) {
    std::map<ShardId, pb::QueryTask> tasks;
    for (pb::QueryEntry& entry : *result.mutable_remote_entries())
      *tasks[GetShard(entry.fid())].add_entries() = std::move(entry);
    for (auto& [shard, task] : tasks) AddTask(shard, {pending.directory, pending.depth + 1, std::move(task)});
  }

  void AddSubdirectory(const PendingTask& parent, pb::QueryEntry& entry) {
    const std::shared_ptr<const TargetPath>& parent_path = parent.directory->path;
    TargetPath path{parent_path->target_index, parent_path, std::move(*entry.mutable_name())};
    const int depth = parent.depth + 1;
    if (context_.SkipIfMountPoint(path)) return;
    PendingTask pending{MakeDirectory(*parent.directory, std::move(path), depth), depth};
    pending.task.set_directory(entry.fid());
    pending.task.set_expected_parent(GetDirectoryFid(parent.task.directory()));
    AddTask(GetShard(entry.fid()), std::move(pending));
  }

  JobContext& context_;
  const pb::TreeQuery& query_;
  QueryQueue queue_;
  Notifier queue_changed_;
  std::map<ShardId, int> worker_counts_;
  TaskScope workers_;
};

}  // namespace

std::unique_ptr<FileOperation> CreateQueryOperation(JobContext& context) {
  return std::make_unique<QueryOperation>(context);
}

}  // namespace firn
