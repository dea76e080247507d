#include "cli/local_cluster/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <optional>
#include <thread>

#include "runtime/child_process.h"
#include "runtime/proc_files.h"

namespace firn {
namespace {

constexpr Duration kExitPollInterval = 2ms;

struct KernelRecord {
  char state;
  bool has_other_threads;
  std::string start_identity;
};

std::optional<KernelRecord> ReadKernelRecord(pid_t pid) {
  const std::optional<TaskStat> stat = ParseTaskStat(ReadProcFile(pid, "stat"));
  if (!stat) return std::nullopt;
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return KernelRecord{.state = stat->state,
                      .has_other_threads = stat->thread_count != 1,
                      .start_identity = fmt::format("{}/{}", boot_id, stat->start_tick)};
}

// A large process still has the state R or D for a while after kill(2) has returned.
bool HasPendingKill(pid_t pid) {
  return (ParseStatusMask(ReadProcFile(pid, "status"), "ShdPnd").value_or(0) & ToSignalBit(SIGKILL)) != 0;
}

Result<pid_t> SpawnInNewSession(std::vector<std::string>& arguments, int log_descriptor, int ready_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log_descriptor, STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, ready_descriptor, kReadyDescriptor);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, kReadyDescriptor + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, arguments.front().c_str(), &actions, &attributes,
                                       MakeArgumentVector(arguments).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeErrnoStatus(error_number, fmt::format("cannot start {}", arguments.front()));
  return pid;
}

}  // namespace

ProcessHandle ProcessHandle::Load(const std::filesystem::path& pid_path) {
  ProcessHandle process;
  std::ifstream(pid_path) >> process.pid_ >> process.start_identity_;
  return process;
}

ProcessHandle ProcessHandle::Find(pid_t pid) {
  ProcessHandle process;
  process.pid_ = pid;
  if (std::optional<KernelRecord> record = ReadKernelRecord(pid)) process.start_identity_ = record->start_identity;
  return process;
}

// Not synced: a power loss also ends the process.
Status ProcessHandle::Save(pid_t pid, const std::filesystem::path& pid_path) {
  std::ofstream file(pid_path);
  file << pid << ' ' << Find(pid).start_identity_ << '\n';
  return file.flush() ? Status() : MakeErrnoStatus(errno, fmt::format("cannot write {}", pid_path.string()));
}

ProcessState ProcessHandle::GetState() const {
  const std::optional<KernelRecord> record = pid_ > 0 ? ReadKernelRecord(pid_) : std::nullopt;
  if (!record || record->start_identity != start_identity_) return ProcessState::kExited;
  if (record->state == 'Z' || record->state == 'X') {
    return record->has_other_threads ? ProcessState::kExiting : ProcessState::kExited;
  }
  if (HasPendingKill(pid_)) return ProcessState::kExiting;
  return record->state == 'T' || record->state == 't' ? ProcessState::kPaused : ProcessState::kRunning;
}

void ProcessHandle::SendSignal(int signal_number) const {
  if (IsAlive()) kill(pid_, signal_number);
}

bool WaitUntilExited(const std::vector<ProcessHandle>& processes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const ProcessHandle& process : processes) {
    while (process.GetState() != ProcessState::kExited) {
      if (std::chrono::steady_clock::now() >= deadline) return false;
      std::this_thread::sleep_for(kExitPollInterval);
    }
  }
  return true;
}

Result<UniqueDescriptor> SpawnDetached(std::vector<std::string> arguments, const std::filesystem::path& log_path,
                                       const std::filesystem::path& pid_path) {
  std::error_code error;
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe", error));
  if (error) return MakeErrnoStatus(error.value(), "/proc/self/exe");
  const Result<UniqueDescriptor> log = OpenLocalFile(log_path, O_WRONLY | O_CREAT | O_APPEND, 0640);
  FIRN_RETURN_IF_ERROR(log);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeErrnoStatus(errno, "pipe2");
  UniqueDescriptor read_end(pipe_ends[0]);
  const UniqueDescriptor write_end(pipe_ends[1]);

  const Result<pid_t> pid = SpawnInNewSession(arguments, log->Get(), write_end.Get());
  FIRN_RETURN_IF_ERROR(pid);
  if (Status saved = ProcessHandle::Save(*pid, pid_path); !saved.ok()) {
    kill(*pid, SIGKILL);  // Nothing could find it again.
    return saved;
  }
  return read_end;
}

Status WaitUntilReady(const UniqueDescriptor& ready_pipe, Duration timeout) {
  pollfd request{.fd = ready_pipe.Get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(ToMilliseconds(timeout)))) <= 0) {
    return {pb::TIMED_OUT, fmt::format("is not ready after {} ms", ToMilliseconds(timeout))};
  }
  return (request.revents & POLLIN) != 0 ? Status() : Status(pb::IO_ERROR, "exited during its start");
}

}  // namespace firn
