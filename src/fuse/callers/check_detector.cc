#include "fuse/callers/check_detector.h"

#include "fuse/callers/permission_check.h"
#include "runtime/proc_files.h"

namespace firn {
namespace {

// The mount's wakeup can preempt the thread just before it sleeps.
constexpr auto kSleepDelays = std::to_array<Duration>({0us, 0us, 20us, 100us, 300us});

}  // namespace

Task<bool> CheckDetector::IsPermissionCheck(pid_t thread) {
  if (closer_.GetTaskCount() == 0) closer_.Spawn(CloseUnusedFiles());
  // The stack of a thread that has yet to sleep can be that of an earlier request.
  for (const Duration delay : kSleepDelays) {
    if (delay > 0s) co_await Sleep(delay);
    Files& files = files_.Update(thread);
    const SystemCall call = ParseSystemCall(ReadProcFile(thread, "syscall", files.system_call));
    if (call.number == SystemCall::kRunning) continue;
    if (call.IsUnknown() || call.LocksParent()) co_return !call.IsUnknown();
    co_return PermissionCheck{call, ParseAttributeUse(ReadProcFile(thread, "stack", files.stack))}.IsCheck();
  }
  co_return (co_await ReadPermissionCheck(thread)).IsCheck();
}

Task<> CheckDetector::CloseUnusedFiles() {
  do {
    co_await Sleep(kRetention);
    files_.EvictExpired(kMaxThreadCount);
  } while (files_.GetSize() > 0);
}

}  // namespace firn
