#pragma once

#include <filesystem>

#include <absl/container/flat_hash_set.h>

#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/page_cache.h"
#include "fuse/kernel/permission_refresher.h"

namespace firn {

// The kernel keeps an inode that another mount has removed until it is short of memory, and so the mount keeps its
// records. This class has the kernel forget a removed directory after the revocation of its name. Whenever the number
// of inodes has doubled, it does the same for all removed ones, and for the files without cached pages.
class InodeCollector {
 public:
  InodeCollector(Client& client, const NodeTable& nodes, KernelCache& kernel_cache, PageCache& page_cache,
                 const PermissionRefresher& refresher, std::filesystem::path mount_point);

  // For a removed directory. Its name is not revoked if it had no lease.
  void RecordRemoval(Node node) { revoked_directories_.insert(node); }

  bool IsOwnThread(pid_t thread) const { return call_.IsThread(thread); }
  // The errno for a lookup of `key` by that thread. Unset for a directory on the way.
  std::optional<int> FindLookupError(const EntryKey& key) const;

  void Transfer(auto& archive) { archive(revoked_directories_, next_sweep_count_); }

 private:
  static constexpr size_t kMinSweepCount = 4096;

  Task<> CollectInodes();
  Task<> SweepInodes();
  Task<bool> IsRemoved(Node node);
  // Looks up the names of those that are removed. Unlike a notification, a failed revalidation cannot hit a new
  // directory under the same name.
  Task<> DropRemovedDirectories(std::vector<Node> directories);

  Client& client_;
  const NodeTable& nodes_;
  KernelCache& kernel_cache_;
  PageCache& page_cache_;
  const PermissionRefresher& refresher_;
  const std::filesystem::path mount_point_;
  absl::flat_hash_set<Node> revoked_directories_;
  absl::flat_hash_map<EntryKey, Node> dropped_names_;  // Those that `call_` looks up.
  size_t next_sweep_count_ = kMinSweepCount;
  LoopbackCall call_;
  KernelCache::NameObserver observer_;
  TaskScope tasks_;
};

}  // namespace firn
