#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "io/task_scope.h"
#include "runtime/local_file.h"
#include "runtime/spinning_mutex.h"

namespace firn {

// Tells a permission check of a directory from a read of its status, as ReadPermissionCheck does. Most calls in a
// changing directory need this, so it keeps the files in /proc of recent threads open.
class CheckDetector {
 public:
  // For a thread that waits for a GETATTR of a directory. False if the mount may not inspect it.
  Task<bool> IsPermissionCheck(pid_t thread);
  // The same without waiting: unset if `thread` has yet to sleep. Any thread may call, for a few seconds after
  // IsPermissionCheck or ScheduleCleanup.
  std::optional<bool> InspectThread(pid_t thread, int max_attempt_count);
  // Has the files closed once they are unused.
  void ScheduleCleanup();

 private:
  static constexpr size_t kMaxThreadCount = 1024;
  static constexpr Duration kRetention = 10s;

  struct Files {
    UniqueDescriptor system_call{-1};
    UniqueDescriptor stack{-1};
  };
  using FileMap = absl::flat_hash_map<pid_t, Files>;

  Files TakeFiles(pid_t thread);
  void StoreFiles(pid_t thread, Files files);
  Task<> CloseUnusedFiles();

  SpinningMutex mutex_;
  FileMap recent_files_;
  FileMap older_files_;  // Unused since the last cleanup.
  bool is_cleanup_requested_ = false;
  TaskScope closer_;
};

}  // namespace firn
