#include "fuse/handlers/special_file_access.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/permissions.h"
#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr uint32_t kReadWriteAccess = kReadAccess | kWriteAccess;

// These resolve a path, and return neither a descriptor nor a connection.
// clang-format off
constexpr auto kMetadataCalls = std::to_array<int>({
    SYS_newfstatat, SYS_statx, SYS_statfs, SYS_faccessat, SYS_faccessat2, SYS_readlinkat, SYS_inotify_add_watch,
    SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr, SYS_setxattr, SYS_lsetxattr, SYS_removexattr,
    SYS_lremovexattr, SYS_fchmodat, SYS_fchownat, SYS_utimensat, SYS_truncate, SYS_unlinkat, SYS_renameat,
    SYS_renameat2, SYS_linkat, SYS_symlinkat, SYS_mkdirat, SYS_mknodat, SYS_bind, SYS_chdir, SYS_execve,
#ifdef SYS_stat
    SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes, SYS_unlink,
    SYS_rmdir, SYS_rename, SYS_link, SYS_symlink, SYS_mkdir, SYS_mknod,
#endif
});
// clang-format on

std::optional<uint32_t> GetOpenAccess(uint64_t flags) {
  if ((flags & O_DIRECTORY) != 0) return 0;        // Fails with ENOTDIR.
  if ((flags & O_PATH) != 0) return std::nullopt;  // /proc/self/fd opens such a descriptor without a lookup.
  if ((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0) return 0;  // Fails with EEXIST.
  const uint64_t mode = flags & O_ACCMODE;
  return mode == O_RDONLY ? kReadAccess : mode == O_WRONLY ? kWriteAccess : kReadWriteAccess;
}

// Unset if the registers do not show it, as for openat2, io_uring, 32-bit programs and callers that /proc hides.
std::optional<uint32_t> GetRequiredAccess(const SystemCall& call) {
  if (const std::optional<uint64_t> flags = call.FindOpenFlags()) return GetOpenAccess(*flags);
  switch (call.number) {
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return kWriteAccess;
    default:
      return std::ranges::count(kMetadataCalls, call.number) != 0 ? std::optional<uint32_t>(0) : std::nullopt;
  }
}

}  // namespace

Task<bool> MayLookUpSpecialFile(const Request& request, const pb::Attributes& attributes) {
  const Caller& caller = request.GetCaller();
  if (caller.HasAccess(attributes, kReadWriteAccess)) co_return true;
  const SystemCall call = co_await ReadSystemCall(request.GetThread());
  const std::optional<uint32_t> access_bits = GetRequiredAccess(call);
  // The owner could change the mode anyway.
  if (!access_bits) co_return IsOwnerOrSuperuser(caller.GetLoadedCredentials(), attributes);
  co_return *access_bits == 0 || caller.HasAccess(attributes, *access_bits);
}

}  // namespace firn
