#include "fuse/mount_point.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <fstream>

#include <spdlog/spdlog.h>

#include "common/escape.h"
#include "runtime/child_process.h"
#include "runtime/local_file.h"

namespace firn {

// A trailing slash would cost a check of the directory.
Result<std::filesystem::path> ResolveMountPoint(const std::filesystem::path& path) {
  std::array<char, PATH_MAX> resolved = {};
  const bool has_trailing_slash = !path.has_filename() && path.has_relative_path();
  if (realpath((has_trailing_slash ? path.parent_path() : path).c_str(), resolved.data()) == nullptr)
    return MakeErrnoStatus(errno, EscapeName(path.native()));
  return std::filesystem::path(resolved.data());
}

std::optional<MountInfo> FindTopmostMount(const std::filesystem::path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) != 0) return std::nullopt;
  std::ifstream text("/proc/self/mountinfo");
  const MountTable mounts = ParseMountInfo(text);
  const auto mount = mounts.find(status.stx_mnt_id);
  return mount != mounts.end() && mount->second.mount_point == path ? std::optional(mount->second) : std::nullopt;
}

Status UnmountLazily(const std::filesystem::path& path) {
  if (umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  const int error_number = errno;
  if (error_number == EPERM && RunProgram({"fusermount3", "-u", "-z", "-q", "--", path})) return {};
  return MakeErrnoStatus(error_number, fmt::format("cannot unmount {}", EscapeName(path.native())));
}

Status ClearDeadMounts(const std::filesystem::path& path) {
  while (FindTopmostMount(path).value_or(MountInfo()).IsFirn()) {
    struct statx status = {};
    const int result = statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_MODE, &status);
    if (result == 0 || (errno != ENOTCONN && errno != ECONNABORTED)) break;
    spdlog::warn("detaching the mount at {}, whose process has ended", EscapeName(path.native()));
    FIRN_RETURN_IF_ERROR(UnmountLazily(path));
  }
  return {};
}

}  // namespace firn
