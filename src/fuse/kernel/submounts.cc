#include "fuse/kernel/submounts.h"

#include <filesystem>
#include <fstream>

#include "runtime/kernel_version.h"
#include "runtime/mount_info.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kScanLifetime = 1s;
constexpr Duration kScanTimeout = 1s;

absl::flat_hash_set<std::string> ScanMountNamespaces() {
  absl::flat_hash_set<std::string> names;
  absl::flat_hash_set<std::string> namespaces;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error); entry != end(entry); entry.increment(error)) {
    std::error_code link_error;
    const std::string mount_namespace = read_symlink(entry->path() / "ns/mnt", link_error);
    if (link_error || !namespaces.insert(mount_namespace).second) continue;
    std::ifstream mountinfo(entry->path() / "mountinfo");
    names.merge(ListNamesAboveMounts(mountinfo));
  }
  return names;
}

}  // namespace

// The oldest version on which this was observed.
bool KeepsDentryAfterError() {
  static const bool keeps_dentry = IsKernelAtLeast("7.3");
  return keeps_dentry;
}

absl::flat_hash_set<std::string> ListNamesAboveMounts(std::istream& mountinfo) {
  const MountTable table = ParseMountInfo(mountinfo);
  absl::flat_hash_set<std::string> names;
  for (const auto& [id, mount] : table) {
    const auto parent = table.find(mount.parent_id);
    if (parent == table.end() || !parent->second.IsFirn()) continue;
    const std::optional<std::filesystem::path> path = parent->second.ToFileSystemPath(mount.mount_point);
    for (const std::filesystem::path& name : path.value_or(parent->second.root).relative_path()) names.insert(name);
  }
  return names;
}

Task<bool> Submounts::MayBeAtOrBelow(std::string name) {
  if (GetNow() >= expiry_) {
    expiry_ = GetNow() + kScanLifetime;
    names_ = std::make_shared<Names>();
    is_scanned_ = GetSharedWorkerPool().Start([names = names_] {
      *names = ScanMountNamespaces();
      return true;
    });
  }
  const std::shared_ptr<const Names> names = names_;
  co_return !co_await is_scanned_.TakeUntil(GetNow() + kScanTimeout) || names->contains(name);
}

}  // namespace firn
