#include "fuse/callers/caller_visibility.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "runtime/proc_files.h"

namespace firn {
namespace {

constexpr ino_t kInitialPidNamespaceInode = 0xEFFFFFFC;  // The kernel's PROC_PID_INIT_INO.
constexpr std::string_view kEffects = "get no access from firn commands that depends on supplementary groups";

// NSpid has one id for each namespace from that of /proc down to that of this process. In another
// namespace's /proc, the result of getpid names some other process.
bool HasOwnProcFileSystem() {
  std::string status;
  std::getline(std::ifstream("/proc/self/status"), status, '\0');
  return absl::StrContains(status, fmt::format("\nNSpid:\t{}\n", getpid()));
}

bool IsInInitialPidNamespace() {
  struct stat status = {};
  return stat("/proc/self/ns/pid", &status) != 0 || status.st_ino == kInitialPidNamespaceInode;
}

// Without root, all callers belong to the mount's own user.
bool CanReadSystemCalls() {
  if (geteuid() == 0) return !ReadProcFile(1, "syscall").empty();
  int ptrace_scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> ptrace_scope;
  return ptrace_scope == 0;
}

}  // namespace

bool CheckCallerVisibility() {
  if (!HasOwnProcFileSystem()) {
    spdlog::warn("/proc does not belong to the mount's PID namespace, so all callers {}; mount a matching /proc",
                 kEffects);
    return false;
  }
  if (!IsInInitialPidNamespace()) {
    spdlog::warn("the mount is in a child PID namespace; callers outside it {}", kEffects);
  }
  if (!CanReadSystemCalls()) {
    spdlog::warn(
        "the mount may not read /proc/PID/syscall of every caller, so it cannot tell which call such a caller makes; "
        "grant CAP_SYS_PTRACE");
  }
  return true;
}

}  // namespace firn
