#include "backend/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "cluster/units.h"
#include "runtime/adaptive_poller.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr int kCancellationCheckIntervalMs = 200;
constexpr size_t kMaxErrorOutputSize = 1024;

struct Pipe {
  UniqueDescriptor reader;
  UniqueDescriptor writer;
};

Result<Pipe> CreatePipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return MakeErrnoStatus(errno, "cannot create a pipe");
  fcntl(descriptors[0], F_SETFL, O_NONBLOCK);
  return Pipe{UniqueDescriptor(descriptors[0]), UniqueDescriptor(descriptors[1])};
}

// Appends what `source` has now, at most a pipe's capacity, and disables it at its end. Returns whether there was any.
bool ReadAvailable(pollfd& source, std::string& output) {
  std::array<char, 65536> buffer;
  const ssize_t count = source.fd < 0 ? -1 : read(source.fd, buffer.data(), buffer.size());
  if (count == 0) source.fd = -1;
  if (count > 0) output.append(buffer.data(), count);
  return count > 0;
}

struct ChildSetup {
  char** arguments;
  char** environment;
  int output;
  int error_output;
  pid_t parent;
  volatile int error_number = 0;  // Set by the child.
};

// posix_spawn cannot make the child die with this process, and fork would copy the page tables of a large one.
[[noreturn, gnu::noinline]] void ExecuteChild(ChildSetup& setup) {
  for (int number = 1; number < NSIG; ++number) signal(number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == setup.parent && setpgid(0, 0) == 0 &&
      dup2(setup.output, STDOUT_FILENO) >= 0 && dup2(setup.error_output, STDERR_FILENO) >= 0 &&
      dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 && close_range(STDERR_FILENO + 1, ~0U, 0) == 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    execve(setup.arguments[0], setup.arguments, setup.environment);
  }
  setup.error_number = errno;
  _exit(EXIT_FAILURE);
}

Result<pid_t> SpawnChild(const ChildProcessOptions& options, const Pipe& output, const Pipe& error_output) {
  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  std::vector<char*> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const auto replaces_entry = [entry](std::string_view added) {
      return std::string_view(*entry).starts_with(added.substr(0, added.find('=') + 1));
    };
    if (std::ranges::none_of(options.added_environment, replaces_entry)) environment.push_back(*entry);
  }
  for (const std::string& entry : options.added_environment) environment.push_back(const_cast<char*>(entry.c_str()));
  environment.push_back(nullptr);

  ChildSetup setup{arguments.data(), environment.data(), output.writer.Get(), error_output.writer.Get(), getpid()};
  // The child shares this memory until its execve, so no handler may run in it.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t pid = vfork();          // NOLINT(*-unsafe-functions,*.vfork)
  if (pid == 0) ExecuteChild(setup);  // NOLINT(clang-analyzer-unix.Vfork)
  if (pid < 0) setup.error_number = errno;
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (setup.error_number == 0) return pid;
  if (pid > 0) waitpid(pid, nullptr, 0);
  return Status(pb::IO_ERROR, MakeErrnoStatus(setup.error_number, "cannot execute it").message());
}

// Waits for the exit, not for the end of the output: a daemon that the program has started may keep the pipes.
Status WaitForExit(pid_t pid, const Pipe& output, const Pipe& error_output, Duration timeout, size_t max_output_size,
                   const CancellationFlag& is_cancelled, ChildProcessResult& result) {
  const TimePoint deadline = ReadMonotonicClock() + timeout;
  const UniqueDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!process.IsOpen()) return MakeErrnoStatus(errno, "pidfd_open");
  std::array<pollfd, 3> sources = {
      {{process.Get(), POLLIN}, {output.reader.Get(), POLLIN}, {error_output.reader.Get(), POLLIN}}};
  while (true) {
    poll(sources.data(), sources.size(), kCancellationCheckIntervalMs);
    const bool has_output = ReadAvailable(sources[1], result.output);
    ReadAvailable(sources[2], result.error_output);
    result.error_output.erase(0,
                              result.error_output.size() - std::min(result.error_output.size(), kMaxErrorOutputSize));
    if (result.output.size() > max_output_size)
      return {pb::IO_ERROR, fmt::format("it prints over {} bytes", max_output_size)};
    if (sources[0].revents != 0 && !has_output) return {};
    if (is_cancelled) return {pb::CANCELED, "it was cancelled"};
    if (ReadMonotonicClock() >= deadline)
      return {pb::TIMED_OUT, fmt::format("it has not ended after {}", FormatDuration(timeout))};
  }
}

}  // namespace

Result<ChildProcessResult> RunChildProcess(const ChildProcessOptions& options, size_t max_output_size,
                                           const CancellationFlag& is_cancelled) {
  Result<Pipe> output = CreatePipe();
  FIRN_RETURN_IF_ERROR(output);
  Result<Pipe> error_output = CreatePipe();
  FIRN_RETURN_IF_ERROR(error_output);
  const Result<pid_t> pid = SpawnChild(options, *output, *error_output);
  FIRN_RETURN_IF_ERROR(pid);
  output->writer = UniqueDescriptor();
  error_output->writer = UniqueDescriptor();
  ChildProcessResult result;
  const Status status =
      WaitForExit(*pid, *output, *error_output, options.timeout, max_output_size, is_cancelled, result);
  if (!status.ok()) kill(-*pid, SIGKILL);
  int wait_status = 0;
  while (waitpid(*pid, &wait_status, 0) < 0) {
    if (errno != EINTR) return MakeErrnoStatus(errno, "waitpid");
  }
  FIRN_RETURN_IF_ERROR(status);
  if (!WIFEXITED(wait_status))
    return Status(pb::IO_ERROR, fmt::format("signal {} has ended it", WTERMSIG(wait_status)));
  result.exit_status = WEXITSTATUS(wait_status);
  return result;
}

}  // namespace firn
