#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/mount_info.h"

// Queries of the command's mount namespace. They read only /proc, so a paused mount process cannot block them.
namespace firn {

// As of the first call. statfs would also tell whether a mount is read-only, but it waits for the data nodes.
const MountTable& GetMountTable();

// Whether `path`, which is canonical, is the mount point of any file system now.
bool IsMounted(const std::filesystem::path& path);

// Whether `path`, which is canonical and at or below the mount point of `mount_id`, is on that mount and not on one
// that covers it.
bool ResolvesToMount(const std::filesystem::path& path, uint64_t mount_id);

// A path that leads to `path`, which is relative to the root of the file system of the mount `mount_id`. It is on that
// mount if possible. Unset if each mount of the file system excludes `path`, or has another mount on top of it.
std::optional<std::filesystem::path> FindNamespacePath(uint64_t mount_id, const std::string& path);

enum class PathUse : uint8_t { kReading, kChange, kRemoval };

// The paths, in the file system of the mount `mount_id`, that other mounts keep from `use` through that one. A bind
// mount of a path onto itself hides nothing. The kernel removes no mount point, whichever mount of the file system has
// it.
std::vector<std::filesystem::path> ListCoveredPaths(uint64_t mount_id, PathUse use);

}  // namespace firn
