#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "fuse/kernel/node_table.h"
#include "io/task.h"

namespace firn {

// The last component of one path of a rename.
struct RenamedName {
  Node parent = 0;  // Known only if the path has no other component.
  std::string name;

  bool MayBe(const EntryKey& key) const { return name == key.second && (parent == 0 || parent == key.first); }
};

struct RenamedNames {
  RenamedName source;
  RenamedName target;
  bool is_target_name_traversed = false;  // A directory on the way has that name too, and this may be its lookup.
  bool is_in_path_walk = false;           // The current lookup is known to be that of a directory on the way.
};

// Unset unless `thread` is blocked in a rename system call, or if its paths are unknown after 1 s.
Task<std::optional<RenamedNames>> ReadRenamedNames(pid_t thread);

}  // namespace firn
