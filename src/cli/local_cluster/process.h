#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/time.h"
#include "runtime/local_file.h"

namespace firn {

// The descriptor number on which a spawned process inherits the write end of its readiness pipe.
inline constexpr int kReadyDescriptor = 3;

enum class ProcessState {
  kRunning,
  kPaused,   // By SIGSTOP or a debugger.
  kExiting,  // It will run no further, but may still hold its port, locks and mount.
  kExited,   // Includes zombies.
};

// A process that need not be a child of this one. The start time and boot id protect against the reuse of its pid.
class ProcessHandle {
 public:
  // A handle in state kExited if `pid_path` is absent or malformed.
  static ProcessHandle Load(const std::filesystem::path& pid_path);
  static Status Save(pid_t pid, const std::filesystem::path& pid_path);
  // The process that has `pid` now.
  static ProcessHandle Find(pid_t pid);

  pid_t GetPid() const { return pid_; }
  ProcessState GetState() const;
  bool IsAlive() const { return GetState() <= ProcessState::kPaused; }

  // Does nothing unless the process is alive.
  void SendSignal(int signal_number) const;

 private:
  pid_t pid_ = 0;
  std::string start_identity_;
};

// Returns false if one of `processes` has not reached kExited after `timeout`.
bool WaitUntilExited(const std::vector<ProcessHandle>& processes, Duration timeout);

// Starts this executable with `arguments` in a new session and records it in `pid_path`. Its output is appended to
// `log_path`, and it inherits no other descriptor than kReadyDescriptor. Returns the read end of that pipe.
Result<UniqueDescriptor> SpawnDetached(std::vector<std::string> arguments, const std::filesystem::path& log_path,
                                       const std::filesystem::path& pid_path);

// Waits for the byte that a process writes to its readiness pipe.
Status WaitUntilReady(const UniqueDescriptor& ready_pipe, Duration timeout);

}  // namespace firn
