#include "fuse/kernel/submounts.h"

#include <algorithm>
#include <fstream>

#include <absl/container/flat_hash_set.h>

#include "runtime/kernel.h"
#include "runtime/kernel_version.h"
#include "runtime/mount_info.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kScanLifetime = 1s;
constexpr Duration kScanTimeout = 1s;
constexpr int kRefreshIntervalFactor = 10;

MountPaths ScanMountNamespaces() {
  MountPaths paths;
  VisitMountNamespaces([&](pid_t /*process*/, std::istream& mountinfo) { paths.merge(ListPathsOfMounts(mountinfo)); });
  return paths;
}

}  // namespace

void VisitMountNamespaces(FunctionRef<void(pid_t, std::istream&)> visit) {
  absl::flat_hash_set<std::string> namespaces;
  for (const pid_t process : GetKernel().ListProcesses()) {
    const auto directory = std::filesystem::path("/proc") / std::to_string(process);
    std::error_code link_error;
    const std::string mount_namespace = read_symlink(directory / "ns/mnt", link_error);
    if (link_error || !namespaces.insert(mount_namespace).second) continue;
    std::ifstream mountinfo(directory / "mountinfo");
    visit(process, mountinfo);
  }
}

// The oldest version on which this was observed.
bool KeepsDentryAfterError() {
  static const bool keeps_dentry = IsKernelAtLeast("7.3");
  return keeps_dentry;
}

MountPaths ListPathsOfMounts(std::istream& mountinfo) {
  const MountTable table = ParseMountInfo(mountinfo);
  MountPaths paths;
  for (const auto& [id, mount] : table) {
    const auto parent = table.find(mount.parent_id);
    if (parent == table.end() || !parent->second.IsFirn()) continue;
    const std::optional<std::filesystem::path> path = parent->second.ToFileSystemPath(mount.mount_point);
    paths.insert(path.value_or(parent->second.root).relative_path());
  }
  return paths;
}

Task<std::shared_ptr<const MountPaths>> Submounts::ListPaths() {
  if (GetNow() >= expiry_) {
    expiry_ = GetNow() + kScanLifetime;
    paths_ = std::make_shared<MountPaths>();
    is_scanned_ = GetSharedWorkerPool().Start([paths = paths_] {
      *paths = ScanMountNamespaces();
      return true;
    });
  }
  const std::shared_ptr<const MountPaths> paths = paths_;
  co_return co_await is_scanned_.TakeUntil(GetNow() + kScanTimeout) ? paths : nullptr;
}

Task<> Submounts::RefreshPaths() {
  const TimePoint start_time = GetNow();
  if (start_time < next_refresh_time_) co_return;
  expiry_ = start_time;
  next_refresh_time_ = start_time + kScanLifetime;
  co_await ListPaths();
  next_refresh_time_ = start_time + std::min(kScanLifetime, kRefreshIntervalFactor * (GetNow() - start_time));
}

Task<> Submounts::RecordMove(std::string former_name) {
  if (GetNow() < expiry_ && co_await MayBeAtOrBelow(std::move(former_name))) expiry_ = GetNow();
}

Task<bool> Submounts::IsAtOrBelow(std::filesystem::path path) {
  const std::shared_ptr<const MountPaths> paths = co_await ListPaths();
  const auto has_prefix = [&path](const auto& mount_path) { return RemovePathPrefix(mount_path, path).has_value(); };
  co_return paths&& std::ranges::any_of(*paths, has_prefix);
}

Task<bool> Submounts::MayBeAtOrBelow(std::string name) {
  const std::shared_ptr<const MountPaths> paths = co_await ListPaths();
  const auto has_name = [&name](const std::filesystem::path& path) {
    return std::find(path.begin(), path.end(), name) != path.end();
  };
  co_return !paths || std::ranges::any_of(*paths, has_name);
}

}  // namespace firn
