#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <istream>
#include <map>
#include <optional>
#include <string>

// The mounts of one mount namespace, from the text of /proc/PID/mountinfo; see proc(5).
namespace firn {

// The kernel may know the root of a Firn file system as a directory with this name; see fuse/inner_root.h.
inline constexpr char kInnerRootName[] = ".firn-root";

struct MountInfo {
  bool IsFirn() const { return type == "fuse.firn"; }

  // The path in the file system that `path` in the namespace names. Unset unless that is at or below `mount_point`.
  std::optional<std::filesystem::path> ToFileSystemPath(const std::filesystem::path& path) const;
  // The reverse. Unset unless `path` is at or below `root`. Another mount may cover the result.
  std::optional<std::filesystem::path> ToNamespacePath(const std::filesystem::path& path) const;

  uint64_t parent_id = 0;
  dev_t device = 0;
  std::filesystem::path root;  // In the file system. A bind mount of a subdirectory has another than "/".
  std::filesystem::path mount_point;
  std::string type;
  bool is_read_only = false;  // The mount, or its superblock.
};

// By mount id.
using MountTable = std::map<uint64_t, MountInfo>;

MountTable ParseMountInfo(std::istream& text);

// The rest of `path` below `directory`, which is empty if they are equal. Unset if `path` is elsewhere. Both are
// normal.
std::optional<std::filesystem::path> RemovePathPrefix(const std::filesystem::path& path,
                                                      const std::filesystem::path& directory);

}  // namespace firn
