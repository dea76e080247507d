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
  Use& use = AddUse(node);
  if (!use.working_directory) use.working_directory = {.thread = thread};
  use.last_entry_time = GetNow();
  use.last_thread = thread;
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

Task<> DirectoryUses::RefreshMounts() {
  const std::shared_ptr<const MountPaths> paths = co_await submounts_.ListPaths();
  if (!paths) co_return;
  const TimePoint now = GetNow();
  for (const std::filesystem::path& path : *paths) {
    if (const std::optional<Node> parent = nodes_.FindDirectory(path.parent_path()); parent && *parent != kRootFid) {
      (uses_.contains(*parent) ? uses_.at(*parent) : AddUse(*parent)).last_mount_time = now;
    }
  }
  // After a move the paths are outdated for a moment.
  for (auto& [node, use] : uses_) use.has_mount = now < use.last_mount_time + 2 * kMaxEntryDelay;
}

Task<> DirectoryUses::ExtendSlowEntries() {
  const TimePoint now = GetNow();
  const auto is_ending = [now](const Use& use) {
    return use.working_directory && use.last_thread != 0 && use.last_entry_time + kMaxEntryDelay < now;
  };
  absl::flat_hash_map<pid_t, TimePoint> latest_entry_times;
  for (const auto& [node, use] : uses_) {
    TimePoint& time = latest_entry_times[use.last_thread];
    time = std::max(time, use.last_entry_time);
  }
  // A thread that has run after the kernel's timeout can no longer enter the directory without a request.
  absl::flat_hash_set<pid_t> threads;
  for (const auto& [node, use] : uses_) {
    if (is_ending(use) && latest_entry_times[use.last_thread] < use.last_entry_time + kMaxEntryDelay)
      threads.insert(use.last_thread);
  }
  if (!threads.empty()) threads = co_await FindThreadsInChdir(std::move(threads));
  for (auto& [node, use] : uses_) {
    if (!is_ending(use)) continue;
    if (threads.contains(use.last_thread)) {
      use.last_entry_time = GetNow();
    } else {
      use.last_thread = 0;
    }
  }
}

Task<> DirectoryUses::RefreshWorkingDirectories(const std::filesystem::path& mount_point) {
  has_new_use_ = false;
  const TimePoint start_time = GetNow();
  co_await ExtendSlowEntries();
  WorkingDirectories candidates;
  for (auto& [node, use] : uses_) {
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
    const bool is_confirmed = use.has_mount || directories.contains(node);
    if (use.open_count == 0 && !is_confirmed) continue;
    const EntryKey* location = nodes_.FindLocation(node);
    if (is_confirmed) confirmed_nodes_.insert(node);
    while (location != nullptr && confirmed_nodes_.insert(location->first).second) {
      location = nodes_.FindLocation(location->first);
    }
  }
}

bool DirectoryUses::IsConfirmed(Node node) const { return confirmed_nodes_.contains(node) || IsOpen(node); }

bool DirectoryUses::IsUnhashed(Node node) const {
  const auto use = uses_.find(node);
  return use != uses_.end() && use->second.working_directory.value_or(WorkingDirectory()).is_unhashed;
}

std::vector<Node> DirectoryUses::ListNodes() const {
  std::vector<Node> nodes;
  nodes.reserve(uses_.size());
  for (const auto& [node, use] : uses_) nodes.push_back(node);
  std::ranges::sort(nodes);
  return nodes;
}

Task<> DirectoryUses::WaitForUse() {
  if (!uses_.empty()) co_return;
  confirmed_nodes_.clear();
  co_await use_added_.Wait();
}

}  // namespace firn
