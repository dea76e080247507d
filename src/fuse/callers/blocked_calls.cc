#include "fuse/callers/blocked_calls.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <span>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "fuse/callers/thread_memory.h"
#include "io/task_scope.h"
#include "runtime/kernel.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kReadTimeout = 2s;
constexpr Duration kJobPollInterval = 20ms;

// Sends no request. All fields are 0 after a failure.
struct statx ReadCachedStatus(const std::filesystem::path& path) {
  struct statx status = {};
  GetKernel().ReadStatus(AT_FDCWD, path, AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_INO, status);
  return status;
}

struct statx ReadCachedStatus(pid_t thread, uint64_t descriptor) {
  return ReadCachedStatus(fmt::format("/proc/{}/fd/{}", thread, descriptor));
}

// The file of `descriptor`, or 0 if that is not on the mount.
Fid FindFileOfDescriptor(pid_t thread, uint64_t descriptor, const std::filesystem::path& mount_point) {
  const struct statx mount = ReadCachedStatus(mount_point);
  const struct statx file = ReadCachedStatus(thread, descriptor);
  return file.stx_dev_major == mount.stx_dev_major && file.stx_dev_minor == mount.stx_dev_minor ? file.stx_ino : 0;
}

bool UsesDescriptor(const SystemCall& call) {
  constexpr std::array kNumbers = {SYS_fstat,     SYS_fchmod,       SYS_fchown, SYS_ftruncate,
                                   SYS_fsetxattr, SYS_fremovexattr, SYS_lseek,  SYS_fallocate};
  return std::ranges::find(kNumbers, call.number) != kNumbers.end() ||
         (call.number == SYS_utimensat && call.arguments[1] == 0) ||
         (call.number == SYS_newfstatat && (call.arguments[3] & AT_EMPTY_PATH) != 0) ||
         (call.number == SYS_statx && (call.arguments[2] & AT_EMPTY_PATH) != 0) ||
         (call.number == SYS_fchownat && (call.arguments[4] & AT_EMPTY_PATH) != 0);
}

// The descriptor whose file `call` needs. A link names one with an empty path, or with a path such as /proc/self/fd/3.
std::optional<uint64_t> FindDescriptor(pid_t thread, const SystemCall& call) {
  if (UsesDescriptor(call)) return call.arguments[0];
  if (!call.IsLink()) return std::nullopt;
  const std::filesystem::path source = ReadPath(thread, call.arguments[call.number == SYS_linkat ? 1 : 0]);
  if (source.empty() && call.number == SYS_linkat && (call.arguments[4] & AT_EMPTY_PATH) != 0) return call.arguments[0];
  const std::filesystem::path directory = source.parent_path();
  const bool is_descriptor_directory =
      directory == "/dev/fd" || (directory.native().starts_with("/proc/") && directory.filename() == "fd");
  uint64_t descriptor = 0;
  if (is_descriptor_directory && absl::SimpleAtoi(source.filename().native(), &descriptor)) return descriptor;
  return std::nullopt;
}

std::vector<BlockedCall> ReadBlockedCalls(const std::vector<pid_t>& threads, const std::filesystem::path& mount_point) {
  std::vector<BlockedCall> calls;
  for (const pid_t thread : threads) {
    if (ReadProcFile(thread, "status").find("\nState:\tD") == std::string::npos) continue;
    const SystemCall call = ParseSystemCall(ReadProcFile(thread, "syscall"));
    const std::optional<uint64_t> descriptor = FindDescriptor(thread, call);
    const Fid fid = descriptor ? FindFileOfDescriptor(thread, *descriptor, mount_point) : 0;
    calls.push_back({thread, call, descriptor.has_value(), fid});
  }
  return calls;
}

// Not the shared pool, whose jobs would wait behind one for each process of the machine.
WorkerPool& GetSearchPool() {
  static auto* const pool = new WorkerPool("firn-search", 256);
  return *pool;
}

// Waits until all `jobs` have ended, or none has for kReadTimeout. On a busy machine they take longer than that
// together.
template <typename T>
Task<> WaitWhileJobsEnd(std::vector<Future<T>> jobs) {
  for (TimePoint deadline = GetNow() + kReadTimeout; !jobs.empty() && GetNow() < deadline;) {
    co_await Sleep(kJobPollInterval);
    if (std::erase_if(jobs, [](const Future<T>& job) { return job.IsReady(); }) > 0) deadline = GetNow() + kReadTimeout;
  }
}

}  // namespace

Task<std::vector<BlockedCall>> ListBlockedCalls(pid_t thread, bool includes_process,
                                                std::filesystem::path mount_point) {
  const auto read_calls = [=] {
    return ReadBlockedCalls(includes_process ? GetKernel().ListThreads(thread) : std::vector{thread}, mount_point);
  };
  co_return (co_await RunBlockingUntil(GetNow() + kReadTimeout, read_calls)).value_or(std::vector<BlockedCall>());
}

Task<std::vector<BlockedCall>> ListAllBlockedCalls(std::filesystem::path mount_point) {
  std::vector<Future<std::vector<BlockedCall>>> reads;
  for (const pid_t process : co_await RunBlocking([] { return GetKernel().ListProcesses(); })) {
    if (process == getpid()) continue;
    reads.push_back(
        GetSearchPool().Start([=] { return ReadBlockedCalls(GetKernel().ListThreads(process), mount_point); }));
  }
  co_await WaitWhileJobsEnd(reads);
  std::vector<BlockedCall> calls;
  for (const auto& read : reads) {
    if (read.IsReady()) std::ranges::copy(co_await read.Take(), std::back_inserter(calls));
  }
  co_return calls;
}

Task<std::vector<BlockedCall>> JoinBlockedCalls(std::vector<Task<std::vector<BlockedCall>>> reads) {
  std::vector<BlockedCall> calls;
  for (const std::vector<BlockedCall>& result : co_await WhenAll(std::move(reads)))
    calls.insert(calls.end(), result.begin(), result.end());
  co_return calls;
}

Task<std::vector<BlockedCall>> SelectCallsOnNames(std::vector<BlockedCall> calls, std::vector<std::string> names) {
  std::erase_if(calls, [&](const BlockedCall& blocked) {
    return names.empty() || blocked.uses_descriptor || !blocked.call.MayWaitForInode();
  });
  const auto shared_names = std::make_shared<const std::vector<std::string>>(std::move(names));
  std::vector<Future<bool>> matches;
  matches.reserve(calls.size());
  for (const BlockedCall& blocked : calls) {
    // The path is the first argument, or follows a directory's descriptor.
    matches.push_back(GetSearchPool().Start([blocked, shared_names] {
      return std::ranges::any_of(std::span(blocked.call.arguments).first(2), [&](uint64_t address) {
        const std::filesystem::path path = ReadPath(blocked.thread, address);
        return std::ranges::find(*shared_names, path.filename().native()) != shared_names->end();
      });
    }));
  }
  co_await WaitWhileJobsEnd(matches);
  std::vector<BlockedCall> selected_calls;
  for (size_t index = 0; index < calls.size(); ++index) {
    if (!matches[index].IsReady() || co_await matches[index].Take()) selected_calls.push_back(calls[index]);
  }
  co_return selected_calls;
}

Task<pid_t> FindProcess(pid_t thread) {
  const auto read_process = [thread] {
    constexpr std::string_view kField = "\nTgid:\t";
    const std::string status = ReadProcFile(thread, "status");
    const size_t field = status.find(kField);
    return field == std::string::npos ? 0 : std::stoi(status.substr(field + kField.size()));
  };
  co_return (co_await RunBlockingUntil(GetNow() + kReadTimeout, read_process)).value_or(0);
}

Task<uint64_t> FindInodeNumber(pid_t thread, uint64_t descriptor) {
  const auto read_number = [=]() -> uint64_t { return ReadCachedStatus(thread, descriptor).stx_ino; };
  co_return (co_await RunBlockingUntil(GetNow() + kReadTimeout, read_number)).value_or(0);
}

Task<Fid> FindWrittenFile(pid_t thread, std::filesystem::path mount_point) {
  return RunBlocking([thread, mount_point = std::move(mount_point)] {
    constexpr std::array kNumbers = {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2};
    const SystemCall call = ParseSystemCall(ReadProcFile(thread, "syscall"));
    const bool is_write = std::ranges::find(kNumbers, call.number) != kNumbers.end();
    return is_write ? FindFileOfDescriptor(thread, call.arguments[0], mount_point) : 0;
  });
}

}  // namespace firn
