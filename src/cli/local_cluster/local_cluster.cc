#include "cli/local_cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>

#include <absl/strings/str_join.h>

#include "admin/status.h"
#include "cli/local_cluster/mount_point.h"
#include "fuse/takeover/predecessor.h"
#include "runtime/config_storage.h"
#include "runtime/data_directory.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kTerminationTimeout = 3s;
constexpr Duration kKillTimeout = 20s;
constexpr Duration kShardPollInterval = 20ms;
constexpr size_t kLogTailLineCount = 5;
constexpr std::string_view kMountCountFile = "mount_count";
constexpr std::string_view kMetricsFile = "has_metrics";

std::string ReadLogTail(const std::filesystem::path& path) {
  std::ifstream log(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return absl::StrJoin(lines, "\n");
}

std::vector<LocalProcess> SelectProcesses(std::vector<LocalProcess> processes, bool is_mount) {
  std::erase_if(processes, [is_mount](const LocalProcess& process) { return process.IsMount() != is_mount; });
  return processes;
}

// Clears the mount point first: a killed mount may be unable to exit until its connection is aborted.
Status CleanUpAfterProcess(const LocalProcess& process) {
  if (process.IsMount()) FIRN_RETURN_IF_ERROR(DetachMount(process.directory));
  if (WaitUntilExited({process.handle}, kKillTimeout)) return {};
  return {pb::TIMED_OUT,
          fmt::format("{} (pid {}) has not exited after SIGKILL", process.node.name, process.handle.GetPid())};
}

// Continues after an error, and returns the last one.
Status TerminateProcesses(const std::vector<LocalProcess>& processes) {
  std::vector<ProcessHandle> handles;
  for (const LocalProcess& process : processes) {
    handles.push_back(process.handle);
    process.handle.SendSignal(SIGTERM);
  }
  if (!WaitUntilExited(handles, kTerminationTimeout)) {
    for (const ProcessHandle& handle : handles) handle.SendSignal(SIGKILL);
  }
  Status last_error;
  for (const LocalProcess& process : processes) {
    if (Status status = CleanUpAfterProcess(process); !status.ok()) last_error = std::move(status);
  }
  return last_error;
}

Task<Status> WaitForLeaders(Network& network, const ClusterConfig& config) {
  const TimePoint deadline = GetNow() + kStartTimeout;
  while (true) {
    const pb::StatusReport report = co_await CollectStatus(network, config);
    const auto halted = std::ranges::find_if(report.shards(), &pb::ShardReport::is_halted);
    if (halted != report.shards().end()) co_return Status(pb::CORRUPTED, halted->wait_reason());
    const auto waiting = std::ranges::find_if_not(report.shards(), &pb::ShardReport::has_status);
    if (waiting == report.shards().end()) co_return Status();
    if (GetNow() >= deadline) {
      co_return Status(pb::UNAVAILABLE,
                       fmt::format("shard {} does not serve: {}", waiting->shard(), waiting->wait_reason()));
    }
    co_await Sleep(kShardPollInterval);
  }
}

// The port is that of `first_node`, which listens on 127.0.0.1 alone and has reserved it against other local clusters.
std::string MakeMetricsAddress(const NodeConfig& first_node, bool is_mount, uint32_t number) {
  return fmt::format("127.{}.{}.{}{}", is_mount ? 2 : 1, number / 256, number % 256,
                     first_node.address.substr(first_node.address.rfind(':')));
}

// Data without a configuration belongs to something else, or to a cluster whose configuration was deleted.
Status CheckUnused(const std::filesystem::path& directory) {
  for (const char* name : {"certificates", "data", "mnt"}) {
    std::error_code error;
    if (!std::filesystem::exists(directory / name, error)) continue;
    return {pb::ALREADY_EXISTS, fmt::format("--dir {} has `{}` but no firn.toml; remove it or use another directory",
                                            directory.string(), name)};
  }
  return {};
}

}  // namespace

std::string LocalProcess::GetRoleName() const {
  return std::string(IsMount() ? "mount" : firn::GetRoleName(node.role));
}

Result<LocalCluster> LocalCluster::Open(const std::filesystem::path& directory) {
  LocalCluster cluster;
  std::error_code error;
  const std::filesystem::path absolute = std::filesystem::absolute(directory, error);
  if (!error) cluster.directory_ = std::filesystem::weakly_canonical(absolute, error);
  if (error) return MakeErrnoStatus(error.value(), fmt::format("--dir \"{}\"", directory.string()));
  FIRN_RETURN_IF_ERROR(cluster.Load());
  return cluster;
}

Status LocalCluster::Load() {
  if (access(GetFiles().config_path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  Result<ClusterConfig> config = LoadConfig(GetFiles().config_path);
  FIRN_RETURN_IF_ERROR(config);
  config_ = *std::move(config);
  std::ifstream(directory_ / kMountCountFile) >> mount_count_;
  has_metrics_ = access((directory_ / kMetricsFile).c_str(), F_OK) == 0;
  return {};
}

std::filesystem::path LocalCluster::GetLogPath(const LocalProcess& process) const {
  return directory_ / "log" / (process.node.name + ".log");
}

std::filesystem::path LocalCluster::GetPidPath(std::string_view name) const {
  return directory_ / "run" / fmt::format("{}.pid", name);
}

std::vector<LocalProcess> LocalCluster::ListProcesses(bool includes_removed_nodes) const {
  std::vector<LocalProcess> processes;
  processes.reserve(config_.nodes.size() + mount_count_);
  for (const NodeConfig& node : config_.nodes) {
    if (includes_removed_nodes || !node.is_removed) processes.push_back({node, directory_ / "data" / node.name});
  }
  for (uint32_t index = 0; index < mount_count_; ++index) {
    processes.push_back(
        {{.name = fmt::format("mount-{}", index), .role = kClientRole}, directory_ / "mnt" / std::to_string(index)});
  }
  uint32_t mount_number = 0;
  for (LocalProcess& process : processes) {
    process.handle = ProcessHandle::Load(GetPidPath(process.node.name));
    if (process.IsMount() && !process.IsAlive()) {
      // `firn mount` may have taken it over.
      if (const std::optional<pid_t> pid = FindMountProcess(process.directory))
        process.handle = ProcessHandle::Find(*pid);
    }
    if (!has_metrics_) continue;
    process.metrics_address =
        MakeMetricsAddress(config_.nodes[0], process.IsMount(), process.IsMount() ? ++mount_number : process.node.id);
  }
  return processes;
}

Status LocalCluster::Lock() {
  FIRN_RETURN_IF_ERROR(CreateLocalDirectory(directory_));
  Result<UniqueDescriptor> lock = OpenLocalFile(directory_, O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(lock);
  if (flock(lock->Get(), LOCK_EX) != 0) return MakeErrnoStatus(errno, fmt::format("flock {}", directory_.string()));
  lock_ = *std::move(lock);
  return Load();
}

Status LocalCluster::CheckFeatureLevel() const {
  for (const LocalProcess& process : ListProcesses()) {
    if (!process.IsMount()) FIRN_RETURN_IF_ERROR(CheckDirectoryLevel(process.directory));
  }
  return {};
}

Status LocalCluster::Configure(ClusterConfig config, uint32_t mount_count) {
  if (!IsCreated()) FIRN_RETURN_IF_ERROR(CheckUnused(directory_));
  FIRN_RETURN_IF_ERROR(CheckFeatureLevel());
  std::vector<LocalProcess> outdated = ListProcesses();
  if (FormatConfig(config) == FormatConfig(config_)) {
    outdated.erase(outdated.begin(), outdated.end() - (mount_count_ - std::min(mount_count, mount_count_)));
  }
  FIRN_RETURN_IF_ERROR(StopProcesses(outdated));

  const std::vector<LocalProcess> processes = ListProcesses();
  if (std::ranges::none_of(processes, &LocalProcess::IsAlive)) {
    for (const LocalProcess& process : processes) FIRN_RETURN_IF_ERROR(CleanUpAfterProcess(process));
    Result<PortReservation> ports = ReservePorts(config.nodes);
    FIRN_RETURN_IF_ERROR(ports);
    ports_ = *std::move(ports);
  }

  if (mount_count != mount_count_) {
    FIRN_RETURN_IF_ERROR(ReplaceLocalFile(directory_ / kMountCountFile, fmt::format("{}\n", mount_count)));
  }
  if (FormatConfig(config) != FormatConfig(config_)) FIRN_RETURN_IF_ERROR(SaveConfig(config, GetFiles().config_path));
  config_ = std::move(config);
  mount_count_ = mount_count;
  for (const char* name : {"log", "run"}) FIRN_RETURN_IF_ERROR(CreateLocalDirectory(directory_ / name));
  return CreateMissingCertificates(GetFiles(), config_).status();
}

Status LocalCluster::EnableMetrics() {
  has_metrics_ = true;
  return ReplaceLocalFile(directory_ / kMetricsFile, "");
}

std::vector<std::string> LocalCluster::MakeArguments(const LocalProcess& process) const {
  std::vector<std::string> arguments = {process.GetRoleName(), "--config", GetFiles().config_path, "--ready-fd",
                                        std::to_string(kReadyDescriptor)};
  if (has_metrics_) arguments.insert(arguments.end(), {"--metrics-address", process.metrics_address});
  if (process.IsMount()) {
    arguments.push_back(process.directory);
  } else {
    arguments.insert(arguments.end(), {"--name", process.node.name, "--data-dir", process.directory});
  }
  return arguments;
}

Result<UniqueDescriptor> LocalCluster::SpawnProcess(const LocalProcess& process) const {
  FIRN_RETURN_IF_ERROR(CleanUpAfterProcess(process));
  if (process.IsMount()) FIRN_RETURN_IF_ERROR(CreateLocalDirectory(process.directory));
  return SpawnDetached(MakeArguments(process), GetLogPath(process), GetPidPath(process.node.name));
}

Status LocalCluster::TakeOverMount(const LocalProcess& process) const {
  std::vector<std::string> arguments = MakeArguments(process);
  arguments.emplace_back("--takeover");
  const std::filesystem::path pid_path = GetPidPath(process.node.name + ".successor");
  const Result<UniqueDescriptor> ready_pipe = SpawnDetached(std::move(arguments), GetLogPath(process), pid_path);
  FIRN_RETURN_IF_ERROR(ready_pipe);
  if (const Status ready = WaitUntilReady(*ready_pipe, kStartTimeout); !ready.ok()) {
    int wait_status = 0;
    const bool has_exited =
        ready.code() != pb::TIMED_OUT && waitpid(ProcessHandle::Load(pid_path).GetPid(), &wait_status, 0) > 0;
    const bool may_retry = has_exited && WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == EX_TEMPFAIL;
    return {may_retry ? pb::UNAVAILABLE : ready.code(),
            fmt::format("the new process of {} {}; {} ends with:\n{}", process.node.name, ready.message(),
                        GetLogPath(process).string(), ReadLogTail(GetLogPath(process)))};
  }
  if (rename(pid_path.c_str(), GetPidPath(process.node.name).c_str()) != 0)
    return MakeErrnoStatus(errno, fmt::format("cannot rename {}", pid_path.string()));
  WaitUntilExited({process.handle}, kKillTimeout);
  return {};
}

Status LocalCluster::StartConcurrently(const std::vector<LocalProcess>& processes) const {
  std::vector<std::pair<const LocalProcess*, UniqueDescriptor>> starting;
  for (const LocalProcess& process : processes) {
    if (process.IsAlive()) continue;
    Result<UniqueDescriptor> ready_pipe = SpawnProcess(process);
    FIRN_RETURN_IF_ERROR(ready_pipe);
    starting.emplace_back(&process, *std::move(ready_pipe));
  }
  for (const auto& [process, ready_pipe] : starting) {
    const Status ready = WaitUntilReady(ready_pipe, kStartTimeout);
    if (ready.ok()) continue;
    const std::filesystem::path log_path = GetLogPath(*process);
    return {ready.code(), fmt::format("{} {}; {} ends with:\n{}", process->node.name, ready.message(),
                                      log_path.string(), ReadLogTail(log_path))};
  }
  return {};
}

Status LocalCluster::StartProcesses(const std::vector<LocalProcess>& processes) const {
  FIRN_RETURN_IF_ERROR(StartConcurrently(SelectProcesses(processes, /*is_mount=*/false)));
  return StartConcurrently(SelectProcesses(processes, /*is_mount=*/true));
}

Status LocalCluster::WaitUntilServing() const {
  SystemLoop loop;
  const Result<std::unique_ptr<Network>> network = CreateClientNetwork(GetFiles(), config_);
  FIRN_RETURN_IF_ERROR(network);
  Status leaders = loop.RunUntilComplete(WaitForLeaders(**network, config_));
  for (const LocalProcess& process : ListProcesses()) {
    if (!process.IsAlive()) {
      const std::filesystem::path log_path = GetLogPath(process);
      return {pb::IO_ERROR, fmt::format("{} has exited; {} ends with:\n{}", process.node.name, log_path.string(),
                                        ReadLogTail(log_path))};
    }
    if (leaders.ok() && process.IsMount()) FIRN_RETURN_IF_ERROR(ProbeMount(process.directory, kStartTimeout));
  }
  return leaders;
}

Status LocalCluster::StopProcesses(const std::vector<LocalProcess>& processes) {
  for (const LocalProcess& process : processes) process.handle.SendSignal(SIGCONT);
  const Status mounts = TerminateProcesses(SelectProcesses(processes, /*is_mount=*/true));
  const Status nodes = TerminateProcesses(SelectProcesses(processes, /*is_mount=*/false));
  return mounts.ok() ? nodes : mounts;
}

}  // namespace firn
