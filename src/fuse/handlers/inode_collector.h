#pragma once

#include <filesystem>
#include <list>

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

  bool IsOwnThread(pid_t thread) const { return FindWorker(thread) != nullptr; }
  // The errno for a lookup of `key` by such a thread. Unset for a directory on the way.
  std::optional<int> FindLookupError(pid_t thread, const EntryKey& key) const;

  void Transfer(auto& archive) { archive(revoked_directories_, next_sweep_count_); }

 private:
  static constexpr size_t kMinSweepCount = 4096;

  struct Worker {
    LoopbackCall call;
    absl::flat_hash_map<EntryKey, Node> dropped_names;  // Those that `call` looks up.
  };
  using BatchHandler = Task<> (InodeCollector::*)(std::span<const Node> batch, Worker& worker);

  const Worker* FindWorker(pid_t thread) const;
  Task<> CollectInodes();
  Task<> SweepInodes();
  // Appends `node` to `removed_nodes` if its inode is gone.
  Task<> CheckNode(Node node, std::vector<Node>& removed_nodes);
  Task<std::vector<Node>> FindRemovedNodes(std::vector<Node> nodes);
  // The workers compete with the threads that add inodes, so their number grows with `nodes`.
  Task<> RunWorkers(std::vector<Node> nodes, BatchHandler handle_batch);
  Task<> RunWorker(std::span<const Node>& nodes, BatchHandler handle_batch, Worker& worker);
  Task<> PruneFiles(std::span<const Node> files, Worker& worker);
  // Looks up the names of those that are removed. Unlike a notification, a failed revalidation cannot hit a new
  // directory under the same name.
  Task<> DropRemovedDirectories(std::span<const Node> directories, Worker& worker);

  Client& client_;
  const NodeTable& nodes_;
  KernelCache& kernel_cache_;
  PageCache& page_cache_;
  const PermissionRefresher& refresher_;
  const std::filesystem::path mount_point_;
  absl::flat_hash_set<Node> revoked_directories_;
  size_t next_sweep_count_ = kMinSweepCount;
  std::list<Worker> workers_;
  KernelCache::NameObserver observer_;
  TaskScope tasks_;
};

}  // namespace firn
