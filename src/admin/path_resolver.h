#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/shard_router.h"

namespace firn {

// One name of an inode, with the inodes from the root down to it.
struct ResolvedPath {
  std::string path;                   // Relative to the root, whose own path is empty.
  std::vector<pb::Attributes> chain;  // The root comes first.
};

struct ResolvedFile {
  Status status;  // NOT_FOUND for an inode that does not exist or has no name. If it is an error, there are no paths.
  uint32_t name_count = 0;
  std::vector<ResolvedPath> paths;  // Sorted. Fewer than name_count if the inode does not list all its directories.
};

// Finds the paths of `fids`, with the superuser's rights. It reads their ancestors and lists each ancestor once, as far
// as the names that it looks for. All components of a path are looked up again after the last listing, so a concurrent
// rename gives the old path, the new one or UNAVAILABLE.
Task<std::map<Fid, ResolvedFile>> ResolvePaths(ShardRouter& router, std::vector<Fid> fids);

}  // namespace firn
