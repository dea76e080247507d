#include "fuse/handlers/inode_collector.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/kernel/node_handle.h"
#include "runtime/kernel.h"

namespace firn {
namespace {

constexpr Duration kCollectionInterval = 1s;
constexpr size_t kBatchSize = 64;

struct DroppedName {
  EntryKey key;
  std::filesystem::path parent_path;
};

bool LookUpNames(const std::filesystem::path& mount_point, const std::vector<DroppedName>& names) {
  if (GetKernel().ChangeDirectory(mount_point) != 0) return false;
  for (const auto& [key, parent_path] : names) {
    const UniqueDescriptor parent = OpenNodeOrPath(ToNodeId(key.first), parent_path);
    struct statx status = {};
    GetKernel().ReadStatus(parent.Get(), key.second, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0,
                           status);
  }
  return true;
}

}  // namespace

InodeCollector::InodeCollector(Client& client, const NodeTable& nodes, KernelCache& kernel_cache, PageCache& page_cache,
                               const PermissionRefresher& refresher, std::filesystem::path mount_point)
    : client_(client),
      nodes_(nodes),
      kernel_cache_(kernel_cache),
      page_cache_(page_cache),
      refresher_(refresher),
      mount_point_(std::move(mount_point)),
      observer_(kernel_cache, [this](const EntryKey& name, bool is_own_change) {
        if (is_own_change) return;
        for (const Node node : nodes_.FindNodesByFid(name)) revoked_directories_.insert(node);
      }) {
  tasks_.Spawn(CollectInodes());
}

// ENOMEM is the error that changes no dentry.
std::optional<int> InodeCollector::FindLookupError(const EntryKey& key) const {
  const auto name = dropped_names_.find(key);
  if (name == dropped_names_.end()) return std::nullopt;
  return nodes_.IsHashed(name->second) && nodes_.FindKey(name->second) == key ? ENOENT : ENOMEM;
}

Task<> InodeCollector::CollectInodes() {
  while (true) {
    // A revocation can precede its removal.
    const absl::flat_hash_set<Node> revoked = std::exchange(revoked_directories_, {});
    co_await Sleep(kCollectionInterval);
    co_await DropRemovedDirectories({revoked.begin(), revoked.end()});
    next_sweep_count_ = std::min(next_sweep_count_, 2 * refresher_.GetNodeCount() + kMinSweepCount);
    if (refresher_.GetNodeCount() >= next_sweep_count_) co_await SweepInodes();
  }
}

Task<> InodeCollector::SweepInodes() {
  std::vector<Node> directories;
  std::vector<Node> files;
  for (const Node node : refresher_.ListNodes()) {
    if (node == kRootFid || page_cache_.files.IsOpen(node)) continue;
    (nodes_.Contains(node) ? directories : files).push_back(node);
  }
  // A directory's dentry stays anyway while it has children.
  const bool can_prune = co_await kernel_cache_.PruneInodes({});
  for (size_t index = 0; can_prune && index < files.size(); index += kBatchSize) {
    std::vector<Node> pruned;
    for (const Node node : std::span(files).subspan(index, std::min(kBatchSize, files.size() - index))) {
      // Only cached pages are worth a request.
      if (page_cache_.files.FindFile(node) == nullptr || co_await IsRemoved(node)) pruned.push_back(node);
    }
    co_await kernel_cache_.PruneInodes(std::move(pruned));
  }
  co_await DropRemovedDirectories(std::move(directories));
  next_sweep_count_ = 2 * refresher_.GetNodeCount() + kMinSweepCount;
}

Task<bool> InodeCollector::IsRemoved(Node node) {
  if (!refresher_.IsInKernel(node) || !nodes_.IsKnown(node)) co_return false;
  if (nodes_.Contains(node) && client_.FindLeasedPermissions(nodes_.GetFid(node)) != nullptr) co_return false;
  co_return (co_await client_.CheckInodeExists(nodes_.GetFid(node))).code() == pb::STALE;
}

Task<> InodeCollector::DropRemovedDirectories(std::vector<Node> directories) {
  std::ranges::sort(directories);
  while (!directories.empty()) {
    std::vector<DroppedName> names;
    for (size_t count = 0; count < kBatchSize && !directories.empty(); ++count) {
      const Node node = directories.back();
      directories.pop_back();
      if (!nodes_.IsHashed(node) || !co_await IsRemoved(node)) continue;
      const std::optional<EntryKey> key = nodes_.FindKey(node);
      if (!key || !nodes_.IsHashed(node) || !nodes_.IsKnown(key->first)) continue;
      client_.EvictRemovedEntry(nodes_.GetFid(key->first), key->second, nodes_.GetFid(node));
      kernel_cache_.EraseGrantedName(nodes_.GetFid(node));
      dropped_names_[*key] = node;
      names.push_back({*key, nodes_.FindPath(key->first).value_or("")});
    }
    if (names.empty()) continue;
    auto look_up_names = [root = mount_point_, names = std::move(names)] { return LookUpNames(root, names); };
    co_await call_.Run(std::move(look_up_names));
    dropped_names_.clear();
  }
}

}  // namespace firn
