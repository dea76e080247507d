#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>

namespace firn {

// A child process that aborts the FUSE connection of `mount_point` if the constructing thread dies.
//
// The kernel aborts a connection only at the last close of its device. A thread that sends an invalidation keeps the
// device open, and waits uninterruptibly for a page or a lock whose holder waits for a reply. So without this, a killed
// mount may never exit, and its callers hang.
class AbortWatchdog {
 public:
  // Logs a warning if the process cannot be started.
  explicit AbortWatchdog(const std::filesystem::path& mount_point);
  AbortWatchdog(const AbortWatchdog&) = delete;
  AbortWatchdog& operator=(const AbortWatchdog&) = delete;
  ~AbortWatchdog();

  // It is not armed at first, nor while another process may serve the connection.
  void SetArmed(bool is_armed) { *is_armed_ = is_armed; }

 private:
  std::atomic<bool>* const is_armed_;  // In memory that the child shares.
  pid_t pid_ = -1;
};

}  // namespace firn
