#pragma once

#include <vector>

#include "fuse/kernel/working_directories.h"
#include "io/notifier.h"

namespace firn {

// The nodes of the directories that are in use on this mount: open, or the working directory of a process.
class DirectoryUses {
 public:
  explicit DirectoryUses(const NodeTable& nodes) : nodes_(nodes) {}

  void RecordOpen(Node node);
  void RecordRelease(Node node);
  // For a request that may come from chdir. The kernel does not report the end of that use.
  void RecordSearchAccess(pid_t thread, Node node);
  void RecordRemoval(Node node) { uses_.erase(node); }

  // Ends the uses of the directories in which no process works any more.
  Task<> RefreshWorkingDirectories(const std::filesystem::path& mount_point);

  bool IsUsed(Node node) const { return uses_.contains(node) && nodes_.Contains(node); }
  // Since the last refresh began.
  bool HasNewUse() const { return has_new_use_; }
  // As of the last refresh; see WorkingDirectory.
  bool IsUnhashed(Node node) const;
  // Another node of the same directory that is in use, or 0.
  Node FindOtherUsedNode(Node node) const;
  std::vector<Node> ListNodes() const;

  Task<> WaitForUse();

 private:
  // Bounds the checks for directories that invisible threads may have left long ago.
  static constexpr size_t kMaxUseCountForInvisibleThreads = 4096;
  // A thread changes its working directory only when it runs again after the reply to its access request.
  static constexpr Duration kMaxEntryDelay = 1s;

  struct Use {
    int open_count = 0;
    std::optional<WorkingDirectory> working_directory;
    bool has_invisible_thread = false;  // Its end is unknown, so this use lasts until the kernel forgets the node.
    TimePoint last_entry_time;

    bool HasEnded() const { return open_count == 0 && !working_directory && !has_invisible_thread; }
  };

  Use& AddUse(Node node);

  const NodeTable& nodes_;
  absl::flat_hash_map<Node, Use> uses_;
  bool has_new_use_ = false;
  Notifier use_added_;
};

}  // namespace firn
