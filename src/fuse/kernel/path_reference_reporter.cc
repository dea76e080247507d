#include "fuse/kernel/path_reference_reporter.h"

#include <set>

#include "cluster/class_methods.h"
#include "cluster/shard_router.h"
#include "common/limits.h"
#include "fuse/kernel/open_file_search.h"
#include "fuse/kernel/submounts.h"
#include "fuse/kernel/working_directories.h"
#include "runtime/mount_info.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

struct References {
  std::set<Fid> fids;
  std::set<std::filesystem::path> unresolved_paths;  // In the file system, as the kernel has last seen them.
};

// Returns false unless `path` leads to the file system on `device`. Sends it no request for the inode.
bool AddReference(const std::filesystem::path& path, dev_t device, References& references) {
  const Node node = GetDevice(path) == device ? GetNodeOfPath(path) : 0;
  if (node != 0 && !NodeTable::IsAlias(node)) references.fids.insert(node);
  return node != 0;
}

// Whether the path to `mount` leads through the same file system, so that a lookup would be a request to this process.
bool IsBelowOwnDevice(const MountTable& table, const MountInfo& mount) {
  auto parent = table.find(mount.parent_id);
  for (size_t depth = 0; parent != table.end() && depth < table.size(); ++depth) {
    if (parent->second.device == mount.device) return true;
    parent = table.find(parent->second.parent_id);
  }
  return false;
}

References SearchProcesses(dev_t device) {
  References references{.fids = ListReferencedFids(device)};
  VisitMountNamespaces([&](pid_t process, std::istream& mountinfo) {
    const MountTable table = ParseMountInfo(mountinfo);
    for (const auto& [id, mount] : table) {
      if (mount.device != device || !mount.root.has_relative_path()) continue;
      const std::string path = fmt::format("/proc/{}/root{}", process, mount.mount_point.native());
      if (IsBelowOwnDevice(table, mount) || !AddReference(path, device, references))
        references.unresolved_paths.insert(mount.root.relative_path());
    }
  });
  return references;
}

}  // namespace

void PathReferenceReporter::StartReportIfDue(Duration resolution) {
  if (tasks_.GetTaskCount() != 0 || GetNow() < start_time_ + resolution || GetKernel().IsSimulated()) return;
  start_time_ = GetNow();
  tasks_.Spawn(ReportReferences());
}

Task<> PathReferenceReporter::ReportReferences() {
  References references = co_await RunBlocking([device = device_] { return SearchProcesses(device); });
  const Duration search_duration = GetNow() - start_time_;
  const Caller superuser;
  for (const std::filesystem::path& path : references.unresolved_paths) {
    const Result<InodeInfo> inode = co_await client_.LookupPath(superuser, path.native());
    if (inode.ok()) references.fids.insert(inode->attributes.fid());
  }
  for (auto fid = references.fids.begin(); fid != references.fids.end();) {
    const ShardId shard = GetShard(*fid);
    pb::FidList request;
    for (; fid != references.fids.end() && GetShard(*fid) == shard && request.fids_size() < kMaxUsesPerEntry; ++fid)
      request.add_fids(*fid);
    // The next search repeats a report that fails.
    std::ignore = co_await client_.GetRouter().Call(shard, methods::kRecordUses, request, GetNow() + kRequestTimeout);
  }
  co_await Sleep(search_duration);  // A very short period must not keep a core busy.
}

}  // namespace firn
