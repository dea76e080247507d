#include "fuse/callers/blocked_calls.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "fuse/callers/thread_memory.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

std::vector<pid_t> ListIds(const std::filesystem::path& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id)) ids.push_back(id);
  }
  return ids;
}

// Sends no request. All fields are 0 after a failure.
struct statx ReadCachedStatus(const std::filesystem::path& path) {
  struct statx status = {};
  statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_INO, &status);
  return status;
}

// The file of the descriptor in the first argument, or 0 if that is not on `mount`.
Fid FindFileOfCall(pid_t thread, const SystemCall& call, const struct statx& mount) {
  const struct statx file = ReadCachedStatus(fmt::format("/proc/{}/fd/{}", thread, call.arguments[0]));
  return file.stx_dev_major == mount.stx_dev_major && file.stx_dev_minor == mount.stx_dev_minor ? file.stx_ino : 0;
}

bool IsDescriptorCall(const SystemCall& call) {
  constexpr std::array kNumbers = {SYS_fstat,     SYS_fchmod,       SYS_fchown, SYS_ftruncate,
                                   SYS_fsetxattr, SYS_fremovexattr, SYS_lseek,  SYS_fallocate};
  return std::ranges::find(kNumbers, call.number) != kNumbers.end();
}

std::optional<BlockedCall> ReadBlockedCall(pid_t thread, const struct statx& mount) {
  const std::optional<TaskStat> stat = ParseTaskStat(ReadProcFile(thread, "stat"));
  if (!stat || stat->state != 'D') return std::nullopt;
  const SystemCall call = ParseSystemCall(ReadProcFile(thread, "syscall"));
  if (!IsDescriptorCall(call)) {
    if (!call.MayWaitForInode()) return std::nullopt;
    // The path is one of the first two arguments. Without one, the call is on the descriptor in the first.
    std::string path = ReadPath(thread, call.arguments[0]);
    if (path.empty()) path = ReadPath(thread, call.arguments[1]);
    if (!path.empty()) return BlockedCall{thread, call, 0, std::filesystem::path(path).filename()};
  }
  const Fid fid = FindFileOfCall(thread, call, mount);
  return fid == 0 ? std::nullopt : std::optional(BlockedCall{thread, call, fid});
}

}  // namespace

Task<WaitKind> ReadWaitKind(pid_t thread) {
  return RunBlocking([thread] {
    const std::optional<TaskStat> stat = ParseTaskStat(ReadProcFile(thread, "stat"));
    if (stat && stat->state != 'D' && stat->state != 'R') return WaitKind::kInterruptible;
    const std::string function = ReadProcFile(thread, "wchan");
    const bool is_page_wait = function.find("folio") != std::string::npos || function.find("page") != std::string::npos;
    return is_page_wait ? WaitKind::kPage : WaitKind::kUnknown;
  });
}

Task<Fid> FindWrittenFile(pid_t thread, std::filesystem::path mount_point) {
  return RunBlocking([thread, mount_point = std::move(mount_point)] {
    constexpr std::array kNumbers = {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2};
    const SystemCall call = ParseSystemCall(ReadProcFile(thread, "syscall"));
    const bool is_write = std::ranges::find(kNumbers, call.number) != kNumbers.end();
    return is_write ? FindFileOfCall(thread, call, ReadCachedStatus(mount_point)) : 0;
  });
}

Task<std::vector<BlockedCall>> ListBlockedCalls(std::filesystem::path mount_point) {
  return RunBlocking([mount_point = std::move(mount_point)] {
    const struct statx mount = ReadCachedStatus(mount_point);
    std::vector<BlockedCall> calls;
    std::error_code error;
    const std::string own_process = std::filesystem::read_symlink("/proc/self", error);
    for (const pid_t process : ListIds("/proc")) {
      if (std::to_string(process) == own_process) continue;
      for (const pid_t thread : ListIds(fmt::format("/proc/{}/task", process))) {
        if (std::optional<BlockedCall> call = ReadBlockedCall(thread, mount)) calls.push_back(std::move(*call));
      }
    }
    return calls;
  });
}

}  // namespace firn
