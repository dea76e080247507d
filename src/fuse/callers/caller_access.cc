#include "fuse/callers/caller_access.h"

#include <linux/capability.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "runtime/proc_files.h"

namespace firn {
namespace {

// Yama's scope 3 and security modules deny this even with CAP_SYS_PTRACE.
bool CanTraceChild() {
  const pid_t child = fork();
  if (child == 0) _exit(pause());
  const bool is_traceable = child > 0 && CanTrace(child);
  if (child > 0 && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
  return is_traceable;
}

}  // namespace

// NSpid has one id for each namespace from that of /proc down to that of this process.
Status CheckProcFileSystem() {
  std::string status;
  std::getline(std::ifstream("/proc/self/status"), status, '\0');
  if (absl::StrContains(status, fmt::format("\nNSpid:\t{}\n", getpid()))) return {};
  return Status(pb::NOT_SUPPORTED,
                "/proc does not belong to the mount's PID namespace; run the mount in the host's PID namespace "
                "(--pid=host)");
}

bool CanTraceAllCallers() {
  int yama_scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> yama_scope;
  const uint64_t capabilities = ParseStatusMask(ReadProcFile(gettid(), "status"), "CapEff").value_or(0);
  // Without root, all callers belong to the mount's own user.
  const bool is_allowed =
      ((capabilities & CAP_TO_MASK(CAP_SYS_PTRACE)) != 0 || (geteuid() != 0 && yama_scope == 0)) && CanTraceChild();
  if (!is_allowed) {
    spdlog::warn(
        "the mount may not trace every caller (that needs CAP_SYS_PTRACE and a kernel.yama.ptrace_scope below 3), so "
        "such a caller's open of a released file waits for the restore");
  }
  return is_allowed;
}

bool CanTrace(pid_t thread) { return !ReadProcFile(thread, "syscall").empty(); }

}  // namespace firn
