#include "fuse/kernel/abort_watchdog.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include <spdlog/spdlog.h>

#include "common/result.h"
#include "runtime/local_file.h"
#include "runtime/mount_calls.h"

namespace firn {
namespace {

// Containers rarely have fusectl mounted. A detached mount of it is visible to no other process.
Result<UniqueDescriptor> OpenAbortFile(const std::filesystem::path& mount_point) {
  struct statx status = {};
  if (statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return MakeErrnoStatus(errno, "statx");
  const std::string name = fmt::format("{}/abort", status.stx_dev_minor);
  const std::string path = "/sys/fs/fuse/connections/" + name;
  if (const int file = open(path.c_str(), O_WRONLY | O_CLOEXEC); file >= 0) return UniqueDescriptor(file);
  const Status error = MakeErrnoStatus(errno, path);
  const UniqueDescriptor context(OpenFileSystemContext("fusectl", FSOPEN_CLOEXEC));
  if (ConfigureFileSystem(context.Get(), FSCONFIG_CMD_CREATE) != 0) return error;
  const UniqueDescriptor root(CreateDetachedMount(context.Get(), FSMOUNT_CLOEXEC));
  if (const int file = openat(root.Get(), name.c_str(), O_WRONLY | O_CLOEXEC); file >= 0) return UniqueDescriptor(file);
  return error;
}

std::atomic<bool>* CreateSharedFlag() {
  void* memory = mmap(nullptr, sizeof(std::atomic<bool>), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FIRN_CHECK(memory != MAP_FAILED, "mmap: errno {}", errno);
  return new (memory) std::atomic<bool>(false);
}

// Follows a fork, so it makes only system calls.
[[noreturn]] void RunWatchdog(pid_t parent, int abort_file, const std::atomic<bool>& is_armed) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "fuse-watchdog");
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  if (dup2(abort_file, 0) != 0 || close_range(1, ~0U, 0) != 0 || chdir("/") != 0) _exit(EXIT_FAILURE);
  // The parent's pid changes only when its last thread has exited, but the signal comes with the forking one's exit.
  siginfo_t signal = {};
  while (getppid() == parent && (sigwaitinfo(&signals, &signal) != SIGUSR1 || signal.si_pid != parent)) {
  }
  _exit(!is_armed || write(0, "1", 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

AbortWatchdog::AbortWatchdog(const std::filesystem::path& mount_point) : is_armed_(CreateSharedFlag()) {
  const Result<UniqueDescriptor> abort_file = OpenAbortFile(mount_point);
  const pid_t parent = getpid();
  if (abort_file.ok()) pid_ = fork();
  if (pid_ == 0) RunWatchdog(parent, abort_file->Get(), *is_armed_);
  if (pid_ > 0) return;
  const Status error = abort_file.ok() ? MakeErrnoStatus(errno, "fork") : abort_file.status();
  spdlog::warn("if this process is killed, calls may hang until the FUSE connection is aborted: {}", error.message());
}

AbortWatchdog::~AbortWatchdog() {
  munmap(is_armed_, sizeof *is_armed_);
  if (pid_ <= 0) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

}  // namespace firn
