#include "fuse/callers/reply_progress.h"

#include <unistd.h>

#include <algorithm>

#include "io/notifier.h"
#include "runtime/output_thread.h"
#include "runtime/proc_files.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 500us;
constexpr Duration kMaxPollInterval = 8ms;
// One tick can be the rounding of a few microseconds.
constexpr uint64_t kMinCpuTicks = 2;

// Depending on the kernel's build, `wchan` names the function that waits or its caller. It is 0 for a thread that has
// just been woken, or that the mount may not trace.
bool MayBeWaitingForPage(pid_t thread) {
  static constexpr auto kNameParts = {"folio", "page", "mapping", "io_schedule"};
  const std::string function = ReadProcFile(thread, "wchan");
  return function.starts_with('0') ||
         std::ranges::any_of(kNameParts, [&](const char* part) { return function.find(part) != std::string::npos; });
}

// Unset if the thread has exited or is neither running nor waiting for a page. `stat` would wait for an execve.
std::optional<uint64_t> ReadTicksOfBusyThread(pid_t thread) {
  const std::string status = ReadProcFile(thread, "status");
  if (status.find("\nState:\tD") != std::string::npos) {
    // Any other wait belongs to a later call, and may be for a lock whose holder waits for this thread.
    return MayBeWaitingForPage(thread) ? std::optional<uint64_t>(0) : std::nullopt;
  }
  if (status.find("\nState:\tR") == std::string::npos) return std::nullopt;
  const std::optional<TaskStat> stat = ParseTaskStat(ReadProcFile(thread, "stat"));
  return stat ? std::optional(1 + stat->user_ticks + stat->system_ticks) : std::nullopt;
}

// As ReadTicksOfBusyThread, but a thread that was preempted outside a lookup or a listing is not busy. The stack is
// empty while the thread has a CPU or after its exit, so each such sample counts as a tick.
std::optional<uint64_t> ReadTicksInsideFuse(pid_t thread, uint64_t previous_ticks) {
  static const bool can_read_stacks = !ReadProcFile(gettid(), "stack").empty();
  if (!can_read_stacks) return ReadTicksOfBusyThread(thread);
  const std::string stack = ReadProcFile(thread, "stack");
  if (stack.empty()) return previous_ticks + 1;
  const auto has_function = [&stack](std::string_view name) { return stack.find(name) != std::string::npos; };
  if (!has_function("fuse_dentry_revalidate") && !has_function("fuse_lookup") && !has_function("fuse_readdir")) {
    return std::nullopt;
  }
  // The reply has woken the thread, so one that sleeps waits for a later request, perhaps to another file system.
  const std::optional<TaskStat> stat = ParseTaskStat(ReadProcFile(thread, "stat"));
  const bool is_busy = stat && (stat->state == 'R' || !has_function("request_wait_answer"));
  return is_busy ? std::optional(previous_ticks) : std::nullopt;
}

}  // namespace

Task<> WaitUntilEntryIsProcessed(pid_t thread, Function<bool()> has_next_request) {
  OutputThread::Drain();
  uint64_t first_ticks = 0;
  uint64_t ticks = 0;
  for (Duration interval = kPollInterval; true; interval = std::min(2 * interval, kMaxPollInterval)) {
    // The read waits for an execve, which may be waiting for this mount.
    const auto read = GetSharedWorkerPool().Start([thread, ticks] { return ReadTicksInsideFuse(thread, ticks); });
    while (!read.IsReady() && !has_next_request()) co_await read.TakeUntil(GetNow() + kMaxPollInterval);
    const std::optional<uint64_t> sample = read.IsReady() ? co_await read.Take() : std::nullopt;
    if (!sample || (first_ticks != 0 && *sample >= first_ticks + kMinCpuTicks)) break;
    ticks = *sample;
    if (first_ticks == 0) first_ticks = ticks;
    co_await Sleep(interval);
    if (has_next_request()) break;
  }
}

Task<> WaitUntilReplyIsProcessed(pid_t thread, TimePoint deadline) {
  OutputThread::Drain();  // Until its reply is written, the thread sleeps too.
  for (uint64_t first_ticks = 0; GetNow() < deadline; co_await Sleep(kPollInterval)) {
    const std::optional<uint64_t> ticks = (co_await RunBlockingUntil(deadline, [thread] {
                                            return ReadTicksOfBusyThread(thread);
                                          })).value_or(std::nullopt);
    if (!ticks || (first_ticks != 0 && *ticks >= first_ticks + kMinCpuTicks)) break;
    if (first_ticks == 0) first_ticks = *ticks;
  }
}

}  // namespace firn
