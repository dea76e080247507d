#include "fuse/callers/check_detector.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/callers/permission_check.h"
#include "runtime/proc_files.h"

namespace firn {
namespace {

// The mount's wakeup can preempt the thread just before it sleeps.
constexpr auto kSleepDelays = std::to_array<Duration>({0us, 0us, 20us, 100us, 300us});

}  // namespace

Task<bool> CheckDetector::IsPermissionCheck(pid_t thread) {
  ScheduleCleanup();
  for (const Duration delay : kSleepDelays) {
    if (delay > 0s) co_await Sleep(delay);
    if (const std::optional<bool> is_check = InspectThread(thread, /*max_attempt_count=*/1)) co_return *is_check;
  }
  co_return (co_await ReadPermissionCheck(thread)).IsCheck();
}

std::optional<bool> CheckDetector::InspectThread(pid_t thread, int max_attempt_count) {
  Files files = TakeFiles(thread);
  const absl::Cleanup store_files = [&] { StoreFiles(thread, std::move(files)); };
  // The stack of a thread that has yet to sleep can be that of an earlier request.
  for (int count = 0; count < max_attempt_count; ++count) {
    const SystemCall call = ParseSystemCall(ReadProcFile(thread, "syscall", files.system_call));
    if (call.number == SystemCall::kRunning) continue;
    if (call.IsUnknown() || call.LocksParent()) return !call.IsUnknown();
    return PermissionCheck{call, ParseAttributeUse(ReadProcFile(thread, "stack", files.stack))}.IsCheck();
  }
  return std::nullopt;
}

CheckDetector::Files CheckDetector::TakeFiles(pid_t thread) {
  const std::lock_guard lock(mutex_);
  if (const auto recent = recent_files_.find(thread); recent != recent_files_.end()) return std::move(recent->second);
  auto older = older_files_.extract(thread);
  return older ? std::move(older.mapped()) : Files();
}

void CheckDetector::StoreFiles(pid_t thread, Files files) {
  FileMap unused_files;  // Closed after the unlock.
  const std::lock_guard lock(mutex_);
  std::swap(recent_files_[thread], files);
  if (recent_files_.size() + older_files_.size() <= kMaxThreadCount) return;
  if (older_files_.empty()) older_files_.swap(recent_files_);
  unused_files.insert(older_files_.extract(older_files_.begin()));
}

void CheckDetector::ScheduleCleanup() {
  is_cleanup_requested_ = true;
  if (closer_.GetTaskCount() == 0) closer_.Spawn(CloseUnusedFiles());
}

Task<> CheckDetector::CloseUnusedFiles() {
  for (bool has_files = true; std::exchange(is_cleanup_requested_, false) || has_files;) {
    co_await Sleep(kRetention / 2);
    FileMap unused_files;
    const std::lock_guard lock(mutex_);
    unused_files = std::exchange(older_files_, std::exchange(recent_files_, {}));
    has_files = !older_files_.empty();
  }
}

}  // namespace firn
