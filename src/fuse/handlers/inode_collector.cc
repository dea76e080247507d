#include "fuse/handlers/inode_collector.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/kernel/node_handle.h"
#include "runtime/kernel.h"

namespace firn {
namespace {

constexpr Duration kCollectionInterval = 1s;
constexpr size_t kBatchSize = 64;
constexpr size_t kMaxConcurrentChecks = 16;  // Of one worker.
constexpr size_t kNodesPerWorker = 4096;
constexpr size_t kMaxWorkerCount = 16;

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

const InodeCollector::Worker* InodeCollector::FindWorker(pid_t thread) const {
  const auto worker =
      std::ranges::find_if(workers_, [thread](const Worker& each) { return each.call.IsThread(thread); });
  return worker != workers_.end() ? &*worker : nullptr;
}

// ENOMEM is the error that changes no dentry.
std::optional<int> InodeCollector::FindLookupError(pid_t thread, const EntryKey& key) const {
  const Worker* worker = FindWorker(thread);
  if (worker == nullptr) return ENOMEM;  // The thread has been killed.
  const auto name = worker->dropped_names.find(key);
  if (name == worker->dropped_names.end()) return std::nullopt;
  return nodes_.IsHashed(name->second) && nodes_.FindKey(name->second) == key ? ENOENT : ENOMEM;
}

Task<> InodeCollector::CollectInodes() {
  while (true) {
    // A revocation can precede its removal.
    const absl::flat_hash_set<Node> revoked = std::exchange(revoked_directories_, {});
    co_await Sleep(kCollectionInterval);
    co_await RunWorkers({revoked.begin(), revoked.end()}, &InodeCollector::DropRemovedDirectories);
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
  if (co_await kernel_cache_.PruneInodes({})) co_await RunWorkers(std::move(files), &InodeCollector::PruneFiles);
  co_await RunWorkers(std::move(directories), &InodeCollector::DropRemovedDirectories);
  next_sweep_count_ = 2 * refresher_.GetNodeCount() + kMinSweepCount;
}

Task<> InodeCollector::CheckNode(Node node, std::vector<Node>& removed_nodes) {
  if (!refresher_.IsInKernel(node) || !nodes_.IsKnown(node)) co_return;
  if (nodes_.Contains(node) && client_.FindLeasedPermissions(nodes_.GetFid(node)) != nullptr) co_return;
  if ((co_await client_.CheckInodeExists(nodes_.GetFid(node))).code() == pb::STALE) removed_nodes.push_back(node);
}

Task<std::vector<Node>> InodeCollector::FindRemovedNodes(std::vector<Node> nodes) {
  std::vector<Node> removed_nodes;
  TaskScope checks;
  for (const Node node : nodes) {
    co_await checks.WaitUntilAtMost(kMaxConcurrentChecks - 1);
    checks.Spawn(CheckNode(node, removed_nodes));
  }
  co_await checks.WaitUntilAtMost(0);
  std::ranges::sort(removed_nodes, std::greater());
  co_return removed_nodes;
}

Task<> InodeCollector::RunWorkers(std::vector<Node> nodes, BatchHandler handle_batch) {
  std::ranges::sort(nodes, std::greater());
  std::span<const Node> remaining_nodes = nodes;
  TaskScope running_workers;
  while (workers_.size() < std::min(1 + nodes.size() / kNodesPerWorker, kMaxWorkerCount))
    running_workers.Spawn(RunWorker(remaining_nodes, handle_batch, workers_.emplace_back()));
  co_await running_workers.WaitUntilAtMost(0);
  workers_.clear();
}

Task<> InodeCollector::RunWorker(std::span<const Node>& nodes, BatchHandler handle_batch, Worker& worker) {
  while (!nodes.empty()) {
    const std::span<const Node> batch = nodes.first(std::min(kBatchSize, nodes.size()));
    nodes = nodes.subspan(batch.size());
    co_await (this->*handle_batch)(batch, worker);
  }
}

Task<> InodeCollector::PruneFiles(std::span<const Node> files, Worker& /*worker*/) {
  std::vector<Node> pruned;
  std::vector<Node> cached_files;  // Only cached pages are worth a request.
  for (const Node node : files) (page_cache_.files.FindFile(node) == nullptr ? pruned : cached_files).push_back(node);
  std::ranges::copy(co_await FindRemovedNodes(std::move(cached_files)), std::back_inserter(pruned));
  co_await kernel_cache_.PruneInodes(std::move(pruned));
}

Task<> InodeCollector::DropRemovedDirectories(std::span<const Node> directories, Worker& worker) {
  std::vector<Node> hashed_nodes;
  std::ranges::copy_if(directories, std::back_inserter(hashed_nodes),
                       [this](Node node) { return nodes_.IsHashed(node); });
  const std::vector<Node> removed_nodes = co_await FindRemovedNodes(std::move(hashed_nodes));
  std::vector<DroppedName> names;
  for (const Node node : removed_nodes) {
    const std::optional<EntryKey> key = nodes_.FindKey(node);
    if (!key || !nodes_.IsHashed(node) || !nodes_.IsKnown(key->first)) continue;
    client_.EvictRemovedEntry(nodes_.GetFid(key->first), key->second, nodes_.GetFid(node));
    kernel_cache_.EraseGrantedName(nodes_.GetFid(node));
    worker.dropped_names[*key] = node;
    names.push_back({*key, nodes_.FindPath(key->first).value_or("")});
  }
  if (names.empty()) co_return;
  auto look_up_names = [root = mount_point_, names = std::move(names)] { return LookUpNames(root, names); };
  co_await worker.call.Run(std::move(look_up_names));
  worker.dropped_names.clear();
}

}  // namespace firn
