#pragma once

#include <sys/types.h>

#include <filesystem>
#include <list>

#include "fuse/kernel/loopback_call.h"
#include "fuse/kernel/node_table.h"
#include "io/task.h"

namespace firn {

// Moves a directory's dentry in the kernel. FUSE has no notification for that, so a thread of the mount calls statfs(2)
// on the new path, and only that thread's lookup gets the old node. If the kernel cannot take its locks, the ESTALE
// reaches no application. The statfs request confirms the move. See journal/directory-nodes.md.
class DentryMover {
 public:
  explicit DentryMover(NodeTable& nodes) : nodes_(nodes) {}

  // Returns 0 if the absolute `path` now leads to `node`, ESTALE if another attempt may succeed, EXDEV if the path
  // leads through another node of its present parent, or the error of the path. Waits for kernel locks, without a
  // timeout.
  Task<int> MoveDentry(Node node, std::filesystem::path path);

  bool IsOwnThread(pid_t thread) { return FindMove(thread) != nullptr; }

  // NodeTable::AddDirectory for a lookup by `thread`.
  Node AddDirectory(pid_t thread, const EntryKey& key, Fid fid);

  // For the statfs request of an own thread.
  void RecordAccess(pid_t thread, Node node);

 private:
  struct Move {
    Node node = 0;
    Fid fid = 0;
    LoopbackCall call;
    std::optional<EntryKey> new_key;  // Under which the thread last got `node`.
    bool is_confirmed = false;
    bool is_refused = false;
  };

  Move* FindMove(pid_t thread);

  NodeTable& nodes_;
  std::list<Move> moves_;
};

}  // namespace firn
