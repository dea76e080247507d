#pragma once

#include <filesystem>
#include <optional>

#include "common/result.h"
#include "runtime/mount_info.h"

namespace firn {

// The canonical form of `path`. Unlike std::filesystem::canonical, it sends no request to a mount at `path`.
Result<std::filesystem::path> ResolveMountPoint(const std::filesystem::path& path);

// For the canonical `path`. These send no request either.
std::optional<MountInfo> FindTopmostMount(const std::filesystem::path& path);
// Detaches the topmost FUSE mount, also for an ordinary user.
Status UnmountLazily(const std::filesystem::path& path);

// Detaches the Firn mounts at the canonical `path` whose process has ended.
Status ClearDeadMounts(const std::filesystem::path& path);

}  // namespace firn
