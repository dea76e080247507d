#include "firn_command.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <sstream>

#include <fmt/format.h>

namespace firn::campaign {
namespace {

std::string ReadUntilEnd(int descriptor) {
  std::string text;
  std::array<char, 16384> buffer{};
  for (ssize_t byte_count = 0; (byte_count = read(descriptor, buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), byte_count);
  }
  return text;
}

}  // namespace

Result<std::string> RunFirn(const Options& options, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), options.firn_executable);
  const std::string command = fmt::format("`{}`", fmt::join(arguments, " "));
  std::vector<char*> argument_pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, argument_pointers.begin(), [](std::string& argument) { return argument.data(); });

  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeErrnoStatus(errno, "pipe for " + command);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, argument_pointers[0], &actions, nullptr, argument_pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  std::string output = ReadUntilEnd(pipe_ends[0]);
  close(pipe_ends[0]);
  if (error_number != 0) return MakeErrnoStatus(error_number, command);

  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) < 0) return MakeErrnoStatus(errno, "waitpid for " + command);
  if (wait_status == 0) return output;
  return Status(pb::IO_ERROR, WIFEXITED(wait_status)
                                  ? fmt::format("{} exited with status {}", command, WEXITSTATUS(wait_status))
                                  : fmt::format("{} was ended by signal {}", command, WTERMSIG(wait_status)));
}

Result<std::vector<nlohmann::json>> QueryFirn(const Options& options, std::vector<std::string> arguments) {
  const Result<std::string> output = RunFirn(options, arguments);
  FIRN_RETURN_IF_ERROR(output);
  std::istringstream stream(*output);
  std::vector<nlohmann::json> objects;
  try {
    do {
      stream >> objects.emplace_back() >> std::ws;
    } while (!stream.eof());
  } catch (const nlohmann::json::exception& error) {
    return Status(pb::CORRUPTED, fmt::format("output of `firn {}`: {}", fmt::join(arguments, " "), error.what()));
  }
  return objects;
}

Result<std::vector<std::string>> StartCluster(const Options& options, DriveSpeed speed) {
  const bool is_throttled = speed == DriveSpeed::kConfigured;
  std::vector<std::string> arguments{
      "cluster",
      "up",
      "--dir=" + options.cluster_directory,
      fmt::format("--mounts={}", options.mount_count),
      fmt::format("--archive-drives={}", options.drive_count),
      fmt::format("--archive-mount-latency={:.0f}ms", is_throttled ? options.mount_latency_seconds * 1000 : 10),
      fmt::format("--archive-bandwidth={}KiB", (is_throttled ? options.drive_bandwidth : kGiB) / kKiB),
  };
  // --firn may name an earlier version.
  const Result<std::string> help = RunFirn(options, {"cluster", "up", "--help"});
  if (help.ok() && help->find("--metrics") != std::string::npos) arguments.emplace_back("--metrics");
  arguments.insert(arguments.end(), options.cluster_options.begin(), options.cluster_options.end());
  FIRN_RETURN_IF_ERROR(RunFirn(options, arguments));
  const auto status = QueryFirn(options, {"cluster", "status", "--dir", options.cluster_directory, "--json"});
  FIRN_RETURN_IF_ERROR(status);
  return status->front().at("mounts").get<std::vector<std::string>>();
}

Status StopCluster(const Options& options) {
  return RunFirn(options, {"cluster", "down", "--dir", options.cluster_directory}).status();
}

Result<std::vector<MeteredProcess>> ListClusterProcesses(const Options& options) {
  std::vector<MeteredProcess> processes;
  if (options.cluster_directory.empty()) return processes;
  const auto status = QueryFirn(options, {"cluster", "status", "--dir", options.cluster_directory, "--json"});
  FIRN_RETURN_IF_ERROR(status);
  for (const nlohmann::json& process : status->front().at("processes")) {
    if (process.at("pid").is_null()) continue;
    const nlohmann::json address = process.value("metrics_address", nlohmann::json());
    processes.push_back({process.at("role"), process.at("pid"), address.is_null() ? "" : address.get<std::string>()});
  }
  return processes;
}

}  // namespace firn::campaign
