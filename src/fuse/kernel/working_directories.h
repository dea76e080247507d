#pragma once

#include <sys/types.h>

#include <filesystem>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fuse/kernel/node_table.h"
#include "io/task.h"

namespace firn {

// The node to which a link in /proc leads, if it leads into this mount. Blocks, but causes no request to the mount.
Node GetNodeOfPath(const std::filesystem::path& path);

struct WorkingDirectory {
  pid_t thread = 0;          // One of the threads that work in it.
  bool is_unhashed = false;  // The kernel has dropped the dentry's name, so getcwd fails.

  void Transfer(auto& archive) { archive(thread, is_unhashed); }
};
using WorkingDirectories = absl::flat_hash_map<Node, WorkingDirectory>;

// Returns those of `candidates` in which any process works, as far as /proc shows. It examines all processes only if a
// candidate's own thread has left it, and causes no request to the mount.
Task<WorkingDirectories> FindWorkingDirectories(std::filesystem::path mount_point, WorkingDirectories candidates);

// Those of `threads` whose kernel stack shows a chdir or an fchdir.
Task<absl::flat_hash_set<pid_t>> FindThreadsInChdir(absl::flat_hash_set<pid_t> threads);

// Sends no request. 0 if `path` cannot be resolved.
dev_t GetDevice(const std::filesystem::path& path);

}  // namespace firn
