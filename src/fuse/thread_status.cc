#include "fuse/thread_status.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <optional>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "io/notifier.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr uint64_t ToBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

constexpr uint64_t kTerminationRequests = ToBit(SIGKILL) | ToBit(SIGINT) | ToBit(SIGTERM);
constexpr uint64_t kNonFatalByDefault = ToBit(SIGCHLD) | ToBit(SIGCONT) | ToBit(SIGURG) | ToBit(SIGWINCH) |
                                        ToBit(SIGSTOP) | ToBit(SIGTSTP) | ToBit(SIGTTIN) | ToBit(SIGTTOU);

constexpr Duration kSleepTimeout = 1s;
// Among the fields of `stat` that follow the command name.
constexpr size_t kStateIndex = 0;
constexpr size_t kUserTimeIndex = 11;
constexpr size_t kSystemTimeIndex = 12;
constexpr size_t kStartTimeIndex = 19;

std::vector<std::string> ReadStatFields(pid_t thread) {
  const std::string text = ReadProcFile(thread, "stat");
  // The command name is in parentheses, and may itself contain spaces and parentheses.
  return absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
}

std::optional<uint64_t> ParseMask(std::string_view status, std::string_view field) {
  const std::string label = fmt::format("\n{}:\t", field);
  const size_t position = status.find(label);
  if (position == std::string_view::npos) return std::nullopt;
  uint64_t mask = 0;
  std::from_chars(status.data() + position + label.size(), status.data() + status.size(), mask, 16);
  return mask;
}

Task<SystemCall> PollSystemCall(pid_t thread, bool uses_worker) {
  const auto read_text = [thread] { return ReadProcFile(thread, "syscall"); };
  // A thread shows its system call only once it sleeps, and it may be preempted after it has queued its request.
  const TimePoint deadline = GetNow() + kSleepTimeout;
  std::string text;
  while (true) {
    text = uses_worker ? co_await RunBlocking(read_text) : read_text();
    if (!text.starts_with("running") || GetNow() >= deadline) break;
    co_await Sleep(1ms);
  }
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  SystemCall call;
  if (fields[0] == "-1") co_return SystemCall{.number = SystemCall::kNone};
  if (text.starts_with("running")) co_return SystemCall{.number = SystemCall::kRunning};
  const bool is_valid = fields.size() > 3 && absl::SimpleAtoi(fields[0], &call.number) &&
                        absl::SimpleHexAtoi(fields[2], &call.second_argument) &&
                        absl::SimpleHexAtoi(fields[3], &call.third_argument);
  co_return is_valid ? call : SystemCall();
}

}  // namespace

std::string ReadProcFile(pid_t thread, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/{1}", thread, name));
  std::string text;
  std::getline(file, text, '\0');
  return text;
}

Task<SystemCall> ReadSystemCall(pid_t thread) { return PollSystemCall(thread, /*uses_worker=*/false); }

bool HasTerminationSignalInStatus(std::string_view status) {
  const std::optional<uint64_t> thread_pending = ParseMask(status, "SigPnd");
  if (!thread_pending) return true;
  const auto get_mask = [&](std::string_view field) { return ParseMask(status, field).value_or(0); };
  const uint64_t deliverable = (*thread_pending | get_mask("ShdPnd")) & ~get_mask("SigBlk") & ~get_mask("SigIgn");
  const uint64_t fatal = ~get_mask("SigCgt") & ~kNonFatalByDefault;
  return (deliverable & (kTerminationRequests | fatal)) != 0;
}

bool HasTerminationSignal(pid_t thread) { return HasTerminationSignalInStatus(ReadProcFile(thread, "status")); }

Task<bool> IsRenaming(pid_t thread) {
  const int number = (co_await ReadSystemCall(thread)).number;
#ifdef SYS_rename
  if (number == SYS_rename) co_return true;
#endif
  co_return number == SYS_renameat || number == SYS_renameat2;
}

Task<bool> IsRemoving(pid_t thread) {
  const int number = (co_await ReadSystemCall(thread)).number;
#ifdef SYS_unlink
  if (number == SYS_unlink) co_return true;
#endif
  co_return number == SYS_unlinkat || co_await IsRenaming(thread);
}

Task<bool> IsEnteringPath(pid_t thread) {
  const int number = (co_await ReadSystemCall(thread)).number;
#ifdef SYS_open
  if (number == SYS_open) co_return true;
#endif
  co_return number == SYS_chdir || number == SYS_openat || number == SYS_openat2;
}

Task<bool> IsInAsynchronousIo(pid_t thread) {
  if (ReadProcFile(thread, "comm").starts_with("iou-")) co_return true;
  const int number = (co_await ReadSystemCall(thread)).number;
  co_return number == SYS_io_submit || number == SYS_io_uring_enter;
}

Task<std::optional<uint64_t>> GetWriteLength(pid_t thread) {
  const SystemCall call = co_await ReadSystemCall(thread);
  co_return call.number == SYS_write || call.number == SYS_pwrite64 ? std::optional(call.third_argument) : std::nullopt;
}

Task<std::optional<uint64_t>> GetCpuTicksIfRunnable(pid_t thread) {
  const std::vector<std::string> fields = co_await RunBlocking([thread] {
    // `status` does not wait for an execve, whose flush may be waiting for the revocation that waits for this result.
    const bool is_runnable = ReadProcFile(thread, "status").find("\nState:\tR") != std::string::npos;
    return is_runnable ? ReadStatFields(thread) : std::vector<std::string>();
  });
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  const bool is_runnable = fields.size() > kSystemTimeIndex && fields[kStateIndex] == "R" &&
                           absl::SimpleAtoi(fields[kUserTimeIndex], &user_ticks) &&
                           absl::SimpleAtoi(fields[kSystemTimeIndex], &system_ticks);
  co_return is_runnable ? std::optional(user_ticks + system_ticks) : std::nullopt;
}

Task<bool> IsInPageFault(pid_t thread) {
  co_return (co_await PollSystemCall(thread, /*uses_worker=*/true)).number == SystemCall::kNone;
}

Task<bool> HasPendingSignal(pid_t thread) {
  const std::string status = co_await RunBlocking([thread] { return ReadProcFile(thread, "status"); });
  const auto get_mask = [&](std::string_view field) { return ParseMask(status, field).value_or(0); };
  co_return status.empty() || ((get_mask("SigPnd") | get_mask("ShdPnd")) & ~get_mask("SigBlk")) != 0;
}

Duration GetThreadAge(pid_t thread) {
  const std::vector<std::string> fields = ReadStatFields(thread);
  int64_t start_tick = 0;
  if (fields.size() <= kStartTimeIndex || !absl::SimpleAtoi(fields[kStartTimeIndex], &start_tick))
    return Duration::max();
  timespec uptime = {};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return std::chrono::seconds(uptime.tv_sec) + Duration(uptime.tv_nsec) -
         Duration(1s) / sysconf(_SC_CLK_TCK) * start_tick;
}

}  // namespace firn
