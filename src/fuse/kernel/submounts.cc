#include "fuse/kernel/submounts.h"

#include <filesystem>
#include <fstream>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "runtime/worker_pool.h"

#include "runtime/kernel_version.h"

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
  enum Field { kId, kParentId, kDevice, kRoot, kMountPoint };
  std::vector<std::vector<std::string>> mounts;
  absl::flat_hash_map<std::string, size_t> firn_indexes;
  for (std::string line; std::getline(mountinfo, line);) {
    mounts.push_back(absl::StrSplit(line, ' '));
    if (line.find(" - fuse.firn ") != std::string::npos) firn_indexes[mounts.back()[kId]] = mounts.size() - 1;
  }
  absl::flat_hash_set<std::string> names;
  for (const std::vector<std::string>& mount : mounts) {
    const auto index = firn_indexes.find(mount.at(kParentId));
    if (index == firn_indexes.end()) continue;
    const std::vector<std::string>& parent = mounts[index->second];
    const size_t prefix_size = std::min(parent.at(kMountPoint).size(), mount.at(kMountPoint).size());
    std::string path;
    absl::CUnescape(parent[kRoot] + "/" + mount[kMountPoint].substr(prefix_size), &path);
    names.merge(absl::flat_hash_set<std::string>(absl::StrSplit(path, '/', absl::SkipEmpty())));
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
