#pragma once

#include "client/expiring_map.h"
#include "io/task_scope.h"
#include "runtime/local_file.h"

namespace firn {

// Tells a permission check of a directory from a read of its status, as ReadPermissionCheck does. Most calls in a
// changing directory need this, so it keeps the files in /proc of recent threads open.
class CheckDetector {
 public:
  // For a thread that waits for a GETATTR of a directory. False if the mount may not inspect it.
  Task<bool> IsPermissionCheck(pid_t thread);

 private:
  static constexpr size_t kMaxThreadCount = 1024;
  static constexpr Duration kRetention = 10s;

  struct Files {
    UniqueDescriptor system_call{-1};
    UniqueDescriptor stack{-1};
  };

  Task<> CloseUnusedFiles();

  ExpiringMap<pid_t, Files> files_{kMaxThreadCount, kRetention};
  TaskScope closer_;
};

}  // namespace firn
