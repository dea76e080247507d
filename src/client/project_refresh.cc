#include "client/project_refresh.h"

#include <ranges>

#include "cluster/meta_methods.h"
#include "cluster/quota_methods.h"
#include "common/usage.h"

namespace firn {

Task<Result<Fid>> RefreshProject(ShardRouter& router, Fid directory, TimePoint deadline) {
  std::vector<std::pair<Fid, Fid>> stored_projects;  // From `directory` upwards.
  for (Fid fid = directory;;) {
    pb::GetInodeRequest request;
    request.set_fid(fid);
    request.set_needs_only_permissions(true);
    const auto inode = co_await router.Call(GetShard(fid), methods::kGetInode, request, deadline);
    if (inode.code() == pb::STALE && fid != directory) {  // The subdirectory has moved meanwhile.
      stored_projects.clear();
      fid = directory;
      continue;
    }
    // Neither request changes a name, so a timeout leaves no outcome unknown.
    if (!inode.ok()) co_return inode.code() == pb::STALE ? pb::STALE : pb::UNAVAILABLE;
    stored_projects.emplace_back(fid, inode->attributes().project());
    if (fid == kRootFid || IsProjectDirectory(inode->attributes())) break;
    fid = inode->attributes().parent();
  }
  const Fid project = stored_projects.back().second;
  for (const auto& [fid, stored_project] : std::views::reverse(stored_projects)) {
    if (stored_project == project) continue;
    pb::InheritProjectRequest request;
    request.set_fid(fid);
    if (!(co_await router.Call(GetShard(fid), methods::kInheritProject, request, deadline)).ok())
      co_return pb::UNAVAILABLE;
  }
  // The directory may have become a project of its own meanwhile, and then has inherited nothing.
  if (stored_projects.front().second != project) co_return co_await RefreshProject(router, directory, deadline);
  co_return project;
}

}  // namespace firn
