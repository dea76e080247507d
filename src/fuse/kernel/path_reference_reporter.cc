#include "fuse/kernel/path_reference_reporter.h"

#include <unistd.h>

#include "cluster/class_methods.h"
#include "cluster/shard_router.h"
#include "common/limits.h"
#include "fuse/kernel/submounts.h"
#include "fuse/kernel/working_directories.h"
#include "runtime/mount_info.h"
#include "runtime/worker_pool.h"

namespace firn {

void PathReferenceReporter::StartReportIfDue(Duration resolution) {
  if (tasks_.GetTaskCount() != 0 || GetNow() < start_time_ + resolution || GetKernel().IsSimulated()) return;
  start_time_ = GetNow();
  tasks_.Spawn(ReportReferences());
}

// Sends no request to the mount.
PathReferenceReporter::References PathReferenceReporter::SearchProcesses(dev_t device) {
  References references;
  for (const pid_t process : GetKernel().ListProcesses()) {
    if (process == getpid()) continue;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process), error); entry != end(entry);
         entry.increment(error)) {
      const Node node = GetDevice(entry->path()) == device ? GetNodeOfPath(entry->path()) : 0;
      if (node != 0 && !NodeTable::IsAlias(node)) references.fids.insert(node);
    }
  }
  VisitMountNamespaces([&](std::istream& mountinfo) {
    for (const auto& [id, mount] : ParseMountInfo(mountinfo)) {
      if (mount.device == device && mount.root.has_relative_path())
        references.mount_roots[{id, mount.mount_point}] = mount.root.relative_path();
    }
  });
  return references;
}

Task<> PathReferenceReporter::ResolveMounts(References& references) {
  std::erase_if(mounted_fids_, [&](const auto& entry) { return !references.mount_roots.contains(entry.first); });
  const Caller superuser;
  for (const auto& [key, root] : references.mount_roots) {
    if (mounted_fids_.contains(key)) continue;
    const Result<InodeInfo> inode = co_await client_.LookupPath(superuser, root.native());
    if (inode.ok()) mounted_fids_[key] = inode->attributes.fid();
  }
  for (const auto& [key, fid] : mounted_fids_) references.fids.insert(fid);
}

Task<> PathReferenceReporter::ReportReferences() {
  References references = co_await RunBlocking([device = device_] { return SearchProcesses(device); });
  const Duration search_duration = GetNow() - start_time_;
  co_await ResolveMounts(references);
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
