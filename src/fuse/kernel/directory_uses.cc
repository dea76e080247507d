#include "fuse/kernel/directory_uses.h"

namespace firn {

void DirectoryUses::RecordOpen(Node node) {
  if (nodes_.Contains(node)) ++AddUse(node).open_count;
}

void DirectoryUses::RecordRelease(Node node) {
  const auto use = uses_.find(node);
  if (use == uses_.end()) return;
  --use->second.open_count;
  if (use->second.HasEnded()) uses_.erase(use);
}

void DirectoryUses::RecordSearchAccess(pid_t thread, Node node) {
  if (!nodes_.Contains(node)) return;
  if (thread == 0) {
    if (uses_.size() < kMaxUseCountForInvisibleThreads) AddUse(node).has_invisible_thread = true;
    return;
  }
  Use& use = AddUse(node);
  if (!use.working_directory) use.working_directory = {.thread = thread};
  use.last_entry_time = GetNow();
}

DirectoryUses::Use& DirectoryUses::AddUse(Node node) {
  has_new_use_ = true;
  use_added_.NotifyAll();
  return uses_[node];
}

Node DirectoryUses::FindOtherUsedNode(Node node) const {
  for (const Node other : nodes_.ListNodes(nodes_.GetFid(node))) {
    if (other != node && IsUsed(other)) return other;
  }
  return 0;
}

Task<> DirectoryUses::RefreshWorkingDirectories(const std::filesystem::path& mount_point) {
  has_new_use_ = false;
  const TimePoint start_time = GetNow();
  WorkingDirectories candidates;
  for (auto& [node, use] : uses_) {
    use.has_invisible_thread &= nodes_.Contains(node);
    if (use.working_directory) candidates[node] = *use.working_directory;
  }
  WorkingDirectories directories;
  if (!candidates.empty()) directories = co_await FindWorkingDirectories(mount_point, std::move(candidates));
  for (auto& [node, use] : uses_) {
    if (const auto directory = directories.find(node); directory != directories.end()) {
      use.working_directory = directory->second;
    } else if (use.last_entry_time + kMaxEntryDelay < start_time) {
      use.working_directory.reset();
    }
  }
  absl::erase_if(uses_, [](const auto& entry) { return entry.second.HasEnded(); });
  confirmed_nodes_.clear();
  for (const auto& [node, use] : uses_) {
    if (use.open_count == 0 && !directories.contains(node)) continue;
    const EntryKey* location = nodes_.FindLocation(node);
    if (directories.contains(node)) confirmed_nodes_.insert(node);
    while (location != nullptr && confirmed_nodes_.insert(location->first).second) {
      location = nodes_.FindLocation(location->first);
    }
  }
}

bool DirectoryUses::IsConfirmed(Node node) const {
  const auto use = uses_.find(node);
  return confirmed_nodes_.contains(node) || (use != uses_.end() && use->second.open_count > 0);
}

bool DirectoryUses::IsUnhashed(Node node) const {
  const auto use = uses_.find(node);
  return use != uses_.end() && use->second.working_directory.value_or(WorkingDirectory()).is_unhashed;
}

std::vector<Node> DirectoryUses::ListNodes() const {
  std::vector<Node> nodes;
  nodes.reserve(uses_.size());
  for (const auto& [node, use] : uses_) nodes.push_back(node);
  return nodes;
}

Task<> DirectoryUses::WaitForUse() {
  if (!uses_.empty()) co_return;
  confirmed_nodes_.clear();
  co_await use_added_.Wait();
}

}  // namespace firn
