#include "control/class_job.h"

#include "admin/path_resolver.h"
#include "cluster/class_walk.h"
#include "common/class_registry.h"
#include "control/class_changes.h"
#include "control/task_slots.h"

namespace firn {
namespace {

Task<> ListClasses(ShardRouter& router, const pb::ClassRegistry& registry, JobOutput& output) {
  std::vector<Fid> directories;
  for (const pb::ClassRoot& root : registry.roots()) {
    if (!root.class_name().empty()) directories.push_back(root.directory());
  }
  std::map<Fid, ResolvedFile> resolved = co_await ResolvePaths(router, std::move(directories));
  for (const pb::ClassPolicy& policy : registry.classes()) {
    pb::JobEvent event;
    *event.mutable_classes()->mutable_policy() = policy;
    for (const pb::ClassRoot& root : registry.roots()) {
      const ResolvedFile& directory = resolved[root.directory()];
      if (root.class_name() != policy.name() || directory.status.code() == pb::NOT_FOUND) continue;
      pb::ClassEvent::Tree& tree = *event.mutable_classes()->add_trees();
      *tree.mutable_root() = root;
      if (!directory.paths.empty()) tree.set_path("/" + directory.paths.front().path);
    }
    output.AddEvent(event);
  }
}

// Adds no event if `directory` is in no class.
Task<Status> ShowClass(ShardRouter& router, const pb::ClassRegistry& registry, Fid directory, JobOutput& output) {
  for (int depth = 0; directory != 0 && depth <= kMaxWalkDepth; ++depth) {
    if (const pb::ClassPolicy* policy = FindAppliedClass(registry, directory)) {
      pb::JobEvent event;
      *event.mutable_classes()->mutable_policy() = *policy;
      output.AddEvent(event);
      break;
    }
    if (directory == kRootFid) break;
    const Result<Fid> parent = co_await FetchParentDirectory(router, directory);
    FIRN_CO_RETURN_IF_ERROR(parent);
    directory = *parent;
  }
  co_return Status();
}

Task<> ReportDueFiles(pb::SweepResponse& response, JobOutput& output) {
  output.AddDoneCount(response.entry_count());
  for (pb::DueFile& file : *response.mutable_due_files()) {
    pb::JobEvent event;
    *event.mutable_classes()->mutable_due_file() = std::move(file);
    output.AddEvent(event);
  }
  co_await output.WaitForSpace();
}

Task<Status> RunDryRun(ShardRouter& router, const pb::ClassRegistry& registry, std::string name, Fid directory,
                       JobOutput& output) {
  const pb::ClassPolicy* policy = FindClass(registry, name);
  if (policy == nullptr) co_return MakeMissingClassError(name);
  pb::SweepRequest request;
  request.set_root(directory);
  *request.mutable_dry_run_policy() = *policy;
  const Status status = co_await WalkClassTree(
      router, registry, request, [&](pb::SweepResponse& response) { return ReportDueFiles(response, output); });
  co_return status.ok() ? status : Status(status.code(), "The result is incomplete: " + status.ToString());
}

Task<Status> RunSubcommand(ShardRouter& router, Fid directory, const pb::ClassJob& job, JobOutput& output) {
  if (job.has_set() || job.has_remove() || job.has_apply() || job.has_unapply())
    co_return co_await ChangeClasses(router, directory, job);
  const Result<pb::ClassRegistry> registry = co_await FetchClassRegistry(router);
  FIRN_CO_RETURN_IF_ERROR(registry);
  if (job.has_show()) co_return co_await ShowClass(router, *registry, directory, output);
  if (job.has_dry_run()) co_return co_await RunDryRun(router, *registry, job.dry_run(), directory, output);
  co_await ListClasses(router, *registry, output);
  co_return Status();
}

}  // namespace

Task<> RunClassJob(ShardRouter& router, Fid directory, pb::ClassJob job, JobOutput& output) {
  const Status status = co_await RunSubcommand(router, directory, job, output);
  if (!status.ok()) output.AddError({}, status.code(), status.message());
}

}  // namespace firn
