// A rollback can return an inode and its directory to different times, and so to different projects, without a
// Propagation record that would bring them together.
#include <sys/stat.h>

#include <absl/container/flat_hash_map.h>

#include "backup/reconcile.h"
#include "cluster/quota_methods.h"
#include "common/usage.h"

namespace firn::backup {
namespace {

constexpr size_t kParallelRequestCount = 64;

using Projects = absl::flat_hash_map<Fid, Fid>;  // By directory.

bool IsOutsideParentProject(const pb::ScanShardResponse::Inode& record, const Projects& projects) {
  const pb::Attributes& inode = record.attributes();
  const auto has_other_project = [&](Fid parent) {
    const auto project = projects.find(parent);
    return project != projects.end() && project->second != inode.project();
  };
  if (S_ISDIR(inode.mode())) return !IsProjectDirectory(inode) && has_other_project(inode.parent());
  return std::ranges::any_of(record.parents(), has_other_project);
}

// The shard reads the directories' projects again, and propagates a change down the tree.
Task<Result<pb::Empty>> RequestInheritance(Context& context, Fid fid) {
  pb::InheritProjectRequest request;
  request.set_fid(fid);
  co_return co_await context.CallShard(GetShard(fid), methods::kInheritProject, request);
}

}  // namespace

Task<Status> RepairProjects(Context& context) {
  if (context.GetShardCount() == 1) co_return Status();
  Projects projects;
  bool has_project = false;
  FIRN_CO_RETURN_IF_ERROR(co_await ScanAllShards(context, [&](const pb::ScanShardResponse& page) {
    for (const auto& record : page.inodes()) {
      const pb::Attributes& inode = record.attributes();
      has_project |= inode.project() != 0;
      if (S_ISDIR(inode.mode())) projects[inode.fid()] = inode.project();
    }
  }));
  if (!has_project) co_return Status();
  std::vector<Fid> fids;
  FIRN_CO_RETURN_IF_ERROR(co_await ScanAllShards(context, [&](const pb::ScanShardResponse& page) {
    for (const auto& record : page.inodes()) {
      if (IsOutsideParentProject(record, projects)) fids.push_back(record.attributes().fid());
    }
  }));
  while (!fids.empty()) {
    std::vector<Task<Result<pb::Empty>>> requests;
    for (; !fids.empty() && requests.size() < kParallelRequestCount; fids.pop_back())
      requests.push_back(RequestInheritance(context, fids.back()));
    for (const Result<pb::Empty>& response : co_await WhenAll(std::move(requests))) FIRN_CO_RETURN_IF_ERROR(response);
  }
  co_return Status();
}

}  // namespace firn::backup
