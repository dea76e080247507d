#include "fuse/handlers/directory_follower.h"

#include <climits>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kMoveRetryInterval = 5ms;  // While the kernel's locks are busy.
// Checks under leases never suspend, so requests get a turn after this many.
constexpr size_t kCheckBatchSize = 256;

}  // namespace

DirectoryFollower::DirectoryFollower(Client& client, NodeTable& nodes, KernelCache& kernel_cache,
                                     std::filesystem::path mount_point)
    : client_(client),
      nodes_(nodes),
      mount_point_(std::move(mount_point)),
      observer_(kernel_cache, [this](const EntryKey& name, bool is_own_change) {
        if (checked_names_.contains(name) || (!is_own_change && MayNameUncheckedUse(name))) has_revoked_name_.Set(true);
      }) {
  checker_.Spawn(CheckUsedDirectories());
}

bool DirectoryFollower::MayNameUncheckedUse(const EntryKey& name) const {
  return uses_.HasNewUse() && !nodes_.FindNodesByFid(name).empty();
}

Task<bool> DirectoryFollower::RedirectToUsedNode(Request& request, Node node, bool is_open) {
  CallRecord& call = request.GetCall();
  // The kernel retries a call only once.
  const bool is_retry = std::exchange(call.is_redirected, false) || call.MayBeInInodeRetry();
  const Node used_node = is_retry || uses_.IsUsed(node) ? 0 : uses_.FindOtherUsedNode(node);
  // An access request can also come from fchdir, which the kernel does not retry.
  if (used_node == 0 || !(is_open || co_await IsEnteringPath(call.GetThread()))) co_return false;
  if (!co_await FollowDirectory(used_node)) co_return false;
  call.is_redirected = true;
  request.ReplyToInodeRequest(pb::STALE);
  co_return true;
}

Task<> DirectoryFollower::CheckUsedDirectories() {
  while (true) {
    co_await uses_.WaitForUse();
    co_await has_revoked_name_.TakeUntil(GetNow() + kCheckInterval);
    has_revoked_name_ = {};
    checked_names_.clear();
    co_await uses_.RefreshWorkingDirectories(mount_point_);
    absl::flat_hash_set<Node> current_nodes = {kRootFid};
    size_t check_count = 0;
    for (const Node node : uses_.ListNodes()) {
      if (++check_count % kCheckBatchSize == 0) co_await Sleep(1ms);
      if (!uses_.IsUnhashed(node) && !co_await HasMoved(node, current_nodes)) continue;
      if (!uses_.IsUsed(node) || co_await IsNameTaken(node, current_nodes)) continue;
      // The second check records the new names.
      if (co_await FollowDirectory(node)) co_await HasMoved(node, current_nodes);
    }
  }
}

Task<bool> DirectoryFollower::IsNameTaken(Node node, absl::flat_hash_set<Node>& current_nodes) {
  for (const Node other : nodes_.ListNodes(nodes_.GetFid(node))) {
    if (other != node && uses_.IsUsed(other) && !co_await HasMoved(other, current_nodes)) co_return true;
  }
  co_return false;
}

Task<bool> DirectoryFollower::HasMoved(Node node, absl::flat_hash_set<Node>& current_nodes) {
  std::vector<Node> checked_nodes;
  while (!current_nodes.contains(node)) {
    const std::optional<EntryKey> key = nodes_.FindKey(node);
    const bool has_parent = key && (key->first == kRootFid || nodes_.Contains(key->first));
    if (!has_parent || checked_nodes.size() > NodeTable::kMaxDepth) co_return true;
    const Fid fid = nodes_.GetFid(node);
    const Fid parent = nodes_.GetFid(key->first);
    checked_names_.emplace(parent, key->second);
    checked_nodes.push_back(std::exchange(node, key->first));
    if (client_.FindLeasedName(parent, key->second) == fid) continue;
    const auto inode = co_await client_.LookupForTraversal(superuser_, parent, key->second);
    if (!inode.ok()) co_return inode.code() == pb::NOT_FOUND || inode.code() == pb::STALE;
    if (inode->attributes.fid() != fid) co_return true;
  }
  current_nodes.insert(checked_nodes.begin(), checked_nodes.end());
  co_return false;
}

Task<bool> DirectoryFollower::FollowDirectory(Node node) {
  if (!nodes_.Contains(node)) co_return false;
  const TimePoint deadline = GetNow() + kMoveTimeout;
  const auto [position, is_new] = running_moves_.try_emplace(node);
  const Future<bool> is_moved = position->second;
  if (is_new) moves_.Spawn(MoveToPath(node, deadline));
  co_return (co_await is_moved.TakeUntil(deadline)).value_or(false);
}

Task<> DirectoryFollower::MoveToPath(Node node, TimePoint deadline) {
  const Fid fid = nodes_.GetFid(node);
  bool is_moved = false;
  const Result<std::filesystem::path> path = co_await FindPath(fid);
  while (path.ok() && nodes_.Contains(node)) {
    const int error_number = co_await dentry_mover_.MoveDentry(node, mount_point_ / *path);
    is_moved = error_number == 0;
    if (error_number != ESTALE || GetNow() >= deadline) break;
    co_await Sleep(kMoveRetryInterval);
  }
  if (!is_moved && (co_await client_.GetAttributes(superuser_, fid)).code() == pb::STALE) uses_.RecordRemoval(node);
  running_moves_.extract(node).mapped().Set(is_moved);
}

Task<Result<std::filesystem::path>> DirectoryFollower::FindPath(Fid directory) {
  std::filesystem::path path;
  while (directory != kRootFid) {
    if (path.native().size() > PATH_MAX) co_return pb::NAME_TOO_LONG;
    const Result<InodeInfo> inode = co_await client_.GetAttributes(superuser_, directory);
    FIRN_CO_RETURN_IF_ERROR(inode);
    const Result<std::string> name = co_await FindName(inode->attributes.parent(), directory);
    FIRN_CO_RETURN_IF_ERROR(name);
    path = *name / path;
    directory = inode->attributes.parent();
  }
  co_return path;
}

// An inode does not store its name. So this lists `parent`, unless the directory has a name that the mount knows.
Task<Result<std::string>> DirectoryFollower::FindName(Fid parent, Fid directory) {
  for (const Node node : nodes_.ListNodes(directory)) {
    const std::optional<EntryKey> key = nodes_.FindKey(node);
    if (!key) continue;
    const Result<InodeInfo> inode = co_await client_.LookupForTraversal(superuser_, parent, key->second);
    if (inode.ok() && inode->attributes.fid() == directory) co_return key->second;
  }
  for (std::string after_name;;) {
    const Result<DirectoryPage> page = co_await client_.ReadDirectory(superuser_, parent, after_name);
    FIRN_CO_RETURN_IF_ERROR(page);
    const auto entry = std::ranges::find(page->entries, directory, &DirectoryPage::Entry::fid);
    if (entry != page->entries.end()) co_return entry->name;
    if (page->is_last_page || page->entries.empty()) co_return pb::NOT_FOUND;
    after_name = page->entries.back().name;
  }
}

}  // namespace firn
