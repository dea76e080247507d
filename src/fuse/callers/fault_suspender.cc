#include "fuse/callers/fault_suspender.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <spdlog/spdlog.h>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

constexpr Duration kStatePollInterval = 1ms;
constexpr Duration kSignalPollInterval = 100ms;
constexpr Duration kAttachTimeout = 2s;  // A page stays locked meanwhile.

bool InterruptThread(pid_t thread) {
  if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) return false;
  ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  return true;
}

// The status of a traced thread that has stopped or exited. Collecting an exit passes it on to the real parent.
std::optional<int> PollThread(pid_t thread) {
  int status = 0;
  return waitpid(thread, &status, WNOHANG | __WALL) == 0 ? std::nullopt : std::optional(status);
}

}  // namespace

Task<bool> FaultSuspender::Suspend(pid_t thread, FileHandle file) {
  if (!co_await IsInPageFault(thread)) co_return false;
  const Future<bool> is_interrupted;
  tasks_.Spawn(TraceThread(thread, file, is_interrupted));
  co_return (co_await is_interrupted.TakeUntil(GetNow() + kAttachTimeout)).value_or(false);
}

Task<> FaultSuspender::TraceThread(pid_t thread, FileHandle file, Future<bool> is_interrupted) {
  const bool is_attached = co_await tracer_.Run([thread] { return InterruptThread(thread); });
  is_interrupted.Set(is_attached);
  if (is_attached) co_await HoldThread(thread, file);
}

bool FaultSuspender::HasRestoreFailed(pid_t thread, FileHandle file) {
  const TimePoint* expiry = failure_expiries_.Find(std::pair(thread, file));
  return expiry != nullptr && GetNow() < *expiry;
}

// The thread runs again for any signal, and faults again afterwards if it survives. If the mount exits, the kernel
// detaches it.
Task<> FaultSuspender::HoldThread(pid_t thread, FileHandle file) {
  std::optional<int> status;
  while (!(status = PollThread(thread))) co_await Sleep(kStatePollInterval);
  if (!WIFSTOPPED(*status)) co_return;
  const intptr_t intercepted_signal = *status >> 16 == PTRACE_EVENT_STOP ? 0 : WSTOPSIG(*status);

  Notifier finished;
  TaskScope restore;
  if (intercepted_signal == 0) restore.Spawn(WaitUntilResident(thread, file, finished));
  while (restore.GetTaskCount() > 0 && !co_await HasPendingSignal(thread)) {
    if (PollThread(thread)) co_return;
    if (restore.GetTaskCount() > 0) co_await finished.Wait(GetNow() + kSignalPollInterval);
  }
  const auto detach = [=] { return ptrace(PTRACE_DETACH, thread, nullptr, intercepted_signal) == 0; };
  // A thread that is being killed cannot be detached.
  while (!co_await tracer_.Run(detach) && !PollThread(thread)) co_await Sleep(kStatePollInterval);
}

Task<> FaultSuspender::WaitUntilResident(pid_t thread, FileHandle file, Notifier& finished) {
  if (const Status status = co_await client_.WaitUntilResident(file); !status.ok()) {
    spdlog::info("a page fault of thread {} gets SIGBUS: {}", thread, status.ToString());
    failure_expiries_.Update({thread, file}) = GetNow() + kFailureLifetime;
  }
  finished.NotifyAll();
}

}  // namespace firn
