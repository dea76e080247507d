#include "fuse/callers/fault_suspender.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <spdlog/spdlog.h>

#include "fuse/callers/system_call_restart.h"
#include "runtime/proc_files.h"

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

// False if the kernel stack of `thread` is unknown.
bool IsOutsideFuse(pid_t thread) {
  const std::string stack = ReadProcFile(thread, "stack");
  return !stack.empty() && stack.find("fuse_") == std::string::npos;
}

}  // namespace

Task<bool> FaultSuspender::StopThread(pid_t thread, std::optional<FileHandle> file, bool allows_faults) {
  const SystemCall call = co_await ReadSystemCallOnWorker(thread);
  if (!(allows_faults && call.number == SystemCall::kNone) && !IsRestartable(call)) co_return false;
  // The request is then a read-ahead of one page. Its failure has no effect, and the thread may be in unrelated code.
  if (allows_faults && co_await RunBlocking([thread] { return IsOutsideFuse(thread); })) co_return true;
  co_return co_await StartTracing(thread, file, call, file ? HasFailedInPageFill : MayHaveEndedAtPageFill);
}

Task<bool> FaultSuspender::RestartPathWalk(pid_t thread) {
  const SystemCall call = co_await ReadSystemCall(thread);
  co_return IsRestartableAfterLookup(call) && co_await StartTracing(thread, std::nullopt, call, HasFailedInLookup);
}

Task<bool> FaultSuspender::StartTracing(pid_t thread, std::optional<FileHandle> file, SystemCall call,
                                        FailureCheck check_failure) {
  const Future<bool> is_interrupted;
  if (!tracers_.contains(thread)) {
    tracers_[thread] = std::make_shared<WorkerPool>("firn-tracer", 1);
    tasks_.Spawn(TraceThread(thread, file, call, check_failure, is_interrupted));
  } else {
    tasks_.Spawn(ConfirmTracing(thread, is_interrupted));
  }
  co_return (co_await is_interrupted.TakeUntil(GetNow() + kAttachTimeout)).value_or(false);
}

Task<> FaultSuspender::TraceThread(pid_t thread, std::optional<FileHandle> file, SystemCall call,
                                   FailureCheck check_failure, Future<bool> is_interrupted) {
  const std::shared_ptr<WorkerPool> tracer = tracers_.at(thread);
  const bool is_attached = co_await tracer->Run([thread] { return InterruptThread(thread); });
  is_interrupted.Set(is_attached);
  const std::optional<intptr_t> signal_number =
      is_attached ? co_await HoldThread(thread, file, call, check_failure) : std::nullopt;
  tracers_.erase(thread);
  if (!signal_number) co_return;
  const auto detach = [=] { return ptrace(PTRACE_DETACH, thread, nullptr, *signal_number) == 0; };
  // A thread that is being killed cannot be detached.
  while (!co_await tracer->Run(detach) && !PollThread(thread)) co_await Sleep(kStatePollInterval);
}

// One fault or call reads a page up to three times before the thread stops.
Task<> FaultSuspender::ConfirmTracing(pid_t thread, Future<bool> is_interrupted) {
  const std::shared_ptr<WorkerPool> tracer = tracers_.at(thread);
  is_interrupted.Set(
      co_await tracer->Run([thread] { return ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) == 0; }));
}

Status FaultSuspender::GetRestoreError(pid_t thread, FileHandle file) {
  const auto* failure = failures_.Find(std::pair(thread, file));
  return failure != nullptr && GetNow() < failure->first ? failure->second : Status();
}

// The thread runs again for any signal, and faults again afterwards if it survives. If the mount exits, the kernel
// detaches it.
Task<std::optional<intptr_t>> FaultSuspender::HoldThread(pid_t thread, std::optional<FileHandle> file, SystemCall call,
                                                         FailureCheck check_failure) {
  const std::shared_ptr<WorkerPool> tracer = tracers_.at(thread);
  std::optional<int> status;
  while (!(status = PollThread(thread))) co_await Sleep(kStatePollInterval);
  if (!WIFSTOPPED(*status)) co_return std::nullopt;
  const intptr_t intercepted_signal = *status >> 16 == PTRACE_EVENT_STOP ? 0 : WSTOPSIG(*status);

  Notifier finished;
  TaskScope restore;
  const bool is_in_call = call.number != SystemCall::kNone;
  // A call that has transferred some bytes returns their count, and the next one waits.
  const bool has_failed = is_in_call && co_await tracer->Run([=] { return check_failure(thread, call); });
  if (file && intercepted_signal == 0 && (has_failed || !is_in_call)) {
    restore.Spawn(WaitUntilResident(thread, *file, finished));
  }
  while (restore.GetTaskCount() > 0 && is_waiting_ && !co_await HasPendingSignal(thread)) {
    if (PollThread(thread)) co_return std::nullopt;
    if (restore.GetTaskCount() > 0) co_await finished.Wait(GetNow() + kSignalPollInterval);
  }
  if (has_failed) {
    // As for a waiting read(2), only a request to terminate interrupts the call.
    const bool is_terminated = file && (intercepted_signal == SIGINT || intercepted_signal == SIGTERM ||
                                        co_await RunBlocking([thread] { return HasTerminationSignal(thread); }));
    co_await tracer->Run([=] { return is_terminated ? SetCallError(thread, EINTR) : RestartCall(thread, call); });
  }
  co_return intercepted_signal;
}

Task<> FaultSuspender::WaitUntilResident(pid_t thread, FileHandle file, Notifier& finished) {
  if (const Status status = co_await client_.WaitUntilResident(file); !status.ok()) {
    spdlog::info("the restore for which thread {} has waited failed: {}", thread, status.ToString());
    failures_.Update({thread, file}) = {GetNow() + kFailureLifetime, status};
  }
  finished.NotifyAll();
}

}  // namespace firn
