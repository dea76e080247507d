#include "fuse/callers/blocked_calls.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <mutex>
#include <set>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "fuse/callers/thread_memory.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kReadTimeout = 100ms;
constexpr size_t kMaxWorkerCount = 32;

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

struct Search {
  struct statx mount = {};
  std::vector<pid_t> threads;
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;
  std::vector<BlockedCall> calls;
};

// The reads of a thread can block for any time, as during an execve that closes a file of an unresponsive file system.
// Later searches skip that thread meanwhile. Returns false if a read of `thread` is already running.
bool SetThreadInUse(pid_t thread, bool is_in_use) {
  static auto& mutex = *new std::mutex;
  static auto& threads = *new std::set<pid_t>;
  const std::scoped_lock lock(mutex);
  return is_in_use ? threads.insert(thread).second : threads.erase(thread) > 0;
}

bool ContinueSearch(Search& search) {
  for (size_t index = search.next_index++; index < search.threads.size(); index = search.next_index++) {
    if (!SetThreadInUse(search.threads[index], true)) continue;
    std::optional<BlockedCall> call = ReadBlockedCall(search.threads[index], search.mount);
    SetThreadInUse(search.threads[index], false);
    const std::scoped_lock lock(search.mutex);
    if (call) search.calls.push_back(std::move(*call));
  }
  return true;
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
  const auto search = std::make_shared<Search>();
  co_await RunBlocking([search, mount_point = std::move(mount_point)] {
    search->mount = ReadCachedStatus(mount_point);
    std::error_code error;
    const std::string own_process = std::filesystem::read_symlink("/proc/self", error);
    for (const pid_t process : ListIds("/proc")) {
      if (std::to_string(process) == own_process) continue;
      std::ranges::move(ListIds(fmt::format("/proc/{}/task", process)), std::back_inserter(search->threads));
    }
    return true;
  });
  // Another worker takes over whenever the reads of one thread block.
  std::vector<Future<bool>> workers;
  for (size_t index = 0; index < search->threads.size(); index = search->next_index) {
    workers.push_back(GetSharedWorkerPool().Start([search] { return ContinueSearch(*search); }));
    while (!co_await workers.back().TakeUntil(GetNow() + kReadTimeout) && search->next_index != index)
      index = search->next_index;
    if (workers.size() == kMaxWorkerCount) break;
  }
  const TimePoint deadline = GetNow() + kReadTimeout;
  for (const Future<bool>& worker : workers) co_await worker.TakeUntil(deadline);
  const std::scoped_lock lock(search->mutex);
  co_return search->calls;
}

}  // namespace firn
