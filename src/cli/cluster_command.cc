#include <algorithm>
#include <iostream>

#include <absl/strings/str_join.h>

#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/local_cluster/local_cluster.h"
#include "cli/local_cluster/mount_point.h"
#include "cli/local_cluster/process_list.h"
#include "cli/local_cluster/up_options.h"
#include "cluster/config_file.h"

namespace firn {
namespace {

constexpr Duration kStopSafetyTimeout = 60s;

struct ClusterArguments {
  std::string directory;
  UpOptions up;
  std::string process_name;
  std::string role_name;
  std::string domain;
  bool is_json = false;
  bool is_forced = false;
};

Result<LocalCluster> OpenExistingCluster(const std::string& directory) {
  Result<LocalCluster> cluster = LocalCluster::Open(directory);
  if (!cluster.ok() || cluster->IsCreated()) return cluster;
  return Status(pb::NOT_FOUND, fmt::format("--dir {}: no cluster here (no firn.toml)", directory));
}

uint32_t SelectMountCount(const LocalCluster& cluster, const UpOptions& options) {
  return options.GetMountCount().value_or(cluster.IsCreated() ? cluster.GetMountCount() : kDefaultMountCount);
}

Status StartCluster(LocalCluster& cluster, const UpOptions& options) {
  if (SelectMountCount(cluster, options) > 0) FIRN_RETURN_IF_ERROR(CheckFuseAvailability());
  FIRN_RETURN_IF_ERROR(cluster.Lock());
  const Result<ClusterConfig> config = options.BuildConfig(cluster.GetConfig());
  FIRN_RETURN_IF_ERROR(config);
  FIRN_RETURN_IF_ERROR(cluster.Configure(*config, SelectMountCount(cluster, options)));
  if (options.has_metrics()) FIRN_RETURN_IF_ERROR(cluster.EnableMetrics());

  const std::vector<LocalProcess> processes = cluster.ListProcesses();
  const bool was_down = std::ranges::none_of(processes, &LocalProcess::IsAlive);
  Status status = cluster.StartProcesses(processes);
  if (status.ok()) status = cluster.WaitUntilServing();
  // `firn status` and `firn accept-history` need the processes of a cluster that is halted.
  if (!status.ok() && status.code() != pb::CORRUPTED && was_down)
    ReportStatus(LocalCluster::StopProcesses(cluster.ListProcesses()));
  return status;
}

Status ChangeMetaReplicaCount(const LocalCluster& cluster, uint32_t count) {
  const auto cluster_operator = ClusterOperator::Connect(cluster.GetFiles());
  FIRN_RETURN_IF_ERROR(cluster_operator);
  FIRN_RETURN_IF_ERROR((*cluster_operator)->FetchLatestMap());
  if (GetMetaReplicaCount(*(*cluster_operator)->GetMap()) == count) return {};
  return (*cluster_operator)->SetMetaReplicaCount(count);
}

ExitStatus RunUp(const ClusterArguments& arguments) {
  Result<LocalCluster> cluster = LocalCluster::Open(arguments.directory);
  if (!cluster.ok()) return ReportUsageError(cluster.status());
  // Checked before the lock, which creates the directory.
  const Result<ClusterConfig> config = arguments.up.BuildConfig(cluster->GetConfig());
  if (!config.ok()) return ReportUsageError(config.status());
  if (const Status status = StartCluster(*cluster, arguments.up); !status.ok()) return ReportStatus(status);
  if (const std::optional<uint32_t> count = arguments.up.GetMetaReplicaCount()) {
    if (const Status status = ChangeMetaReplicaCount(*cluster, *count); !status.ok())
      return ReportOperatorError(status);
  }

  std::cout << fmt::format("The cluster in {} is running.\n", cluster->GetDirectory().string());
  for (const LocalProcess& process : cluster->ListProcesses()) {
    if (process.IsMount()) std::cout << "Mounted at " << process.directory.string() << '\n';
  }
  return ExitStatus::kSuccess;
}

Status StartOneProcess(LocalCluster& cluster, size_t index) {
  FIRN_RETURN_IF_ERROR(cluster.Configure(cluster.GetConfig(), cluster.GetMountCount()));
  const LocalProcess process = cluster.ListProcesses()[index];
  const bool was_alive = process.IsAlive();
  if (process.IsMount()) FIRN_RETURN_IF_ERROR(CheckFuseAvailability());
  FIRN_RETURN_IF_ERROR(cluster.StartProcesses({process}));
  std::cout << fmt::format("{} {} (pid {}).\n", process.node.name, was_alive ? "is already running" : "has started",
                           cluster.ListProcesses()[index].handle.GetPid());
  return {};
}

Status StopForRestart(const LocalCluster& cluster, const LocalProcess& process, bool is_forced) {
  FIRN_RETURN_IF_ERROR(cluster.CheckFeatureLevel());
  if (!process.IsAlive()) return {};
  if (!is_forced) {
    const auto cluster_operator = ClusterOperator::Connect(cluster.GetFiles());
    FIRN_RETURN_IF_ERROR(cluster_operator);
    FIRN_RETURN_IF_ERROR((*cluster_operator)->WaitUntilStoppable(process.node.id, kStopSafetyTimeout));
  }
  return LocalCluster::StopProcesses({process});
}

Status TakeOverMount(const LocalCluster& cluster, size_t index) {
  FIRN_RETURN_IF_ERROR(cluster.CheckFeatureLevel());
  FIRN_RETURN_IF_ERROR(cluster.TakeOverMount(cluster.ListProcesses()[index]));
  const LocalProcess process = cluster.ListProcesses()[index];
  std::cout << fmt::format("{} has been taken over (pid {}).\n", process.node.name, process.handle.GetPid());
  return {};
}

ExitStatus RunStartOrRestart(const ClusterArguments& arguments, bool is_restart) {
  Result<LocalCluster> cluster = OpenExistingCluster(arguments.directory);
  if (!cluster.ok()) return ReportUsageError(cluster.status());
  if (const Status lock = cluster->Lock(); !lock.ok()) return ReportStatus(lock);
  std::vector<std::string> names;
  for (const LocalProcess& process : cluster->ListProcesses()) names.push_back(process.node.name);
  const auto name = std::ranges::find(names, arguments.process_name);
  if (name == names.end()) {
    return ReportUsageError(Status(pb::NOT_FOUND, fmt::format("no process is named {}; the cluster has {}",
                                                              arguments.process_name, absl::StrJoin(names, ", "))));
  }
  const size_t index = name - names.begin();
  const LocalProcess process = cluster->ListProcesses()[index];
  if (is_restart && process.IsMount() && process.IsAlive()) return ReportStatus(TakeOverMount(*cluster, index));
  const Status stopped = is_restart ? StopForRestart(*cluster, process, arguments.is_forced) : Status();
  return ReportStatus(stopped.ok() ? StartOneProcess(*cluster, index) : stopped);
}

ExitStatus RunStart(const ClusterArguments& arguments) { return RunStartOrRestart(arguments, /*is_restart=*/false); }
ExitStatus RunRestart(const ClusterArguments& arguments) { return RunStartOrRestart(arguments, /*is_restart=*/true); }

Status AddAndStartNode(LocalCluster& cluster, const ClusterArguments& arguments) {
  const auto cluster_operator = ClusterOperator::Connect(cluster.GetFiles());
  FIRN_RETURN_IF_ERROR(cluster_operator);
  std::vector<NodeConfig> nodes = {{.role = *ParseRole(arguments.role_name), .domain = arguments.domain}};
  for (size_t index = 0; nodes[0].name.empty() || (*cluster_operator)->IsNameUsed(nodes[0].name); ++index) {
    nodes[0].name = fmt::format("{}-{}", GetRoleName(nodes[0].role), index);
  }
  for (const NodeConfig& other : (*cluster_operator)->GetConfig().nodes) {
    if (other.role == kArchiveRole && nodes[0].role == kArchiveRole) nodes[0].archive = other.archive;
    if (other.role == kDataRole && nodes[0].role == kDataRole) nodes[0].disks = ListLocalDisks(other.disks.size());
  }
  const Result<PortReservation> ports = ReservePorts(nodes);
  FIRN_RETURN_IF_ERROR(ports);
  FIRN_RETURN_IF_ERROR((*cluster_operator)->AddNode(nodes[0]));
  FIRN_RETURN_IF_ERROR(cluster.Load());
  return StartOneProcess(cluster, cluster.ListProcesses().size() - cluster.GetMountCount() - 1);
}

ExitStatus RunAdd(const ClusterArguments& arguments) {
  Result<LocalCluster> cluster = OpenExistingCluster(arguments.directory);
  if (!cluster.ok()) return ReportUsageError(cluster.status());
  if (const Status lock = cluster->Lock(); !lock.ok()) return ReportStatus(lock);
  return ReportOperatorError(AddAndStartNode(*cluster, arguments));
}

ExitStatus RunDown(const ClusterArguments& arguments) {
  Result<LocalCluster> cluster = OpenExistingCluster(arguments.directory);
  if (!cluster.ok()) return ReportUsageError(cluster.status());
  if (const Status lock = cluster->Lock(); !lock.ok()) return ReportStatus(lock);
  return ReportStatus(LocalCluster::StopProcesses(cluster->ListProcesses(/*includes_removed_nodes=*/true)));
}

ExitStatus RunStatus(const ClusterArguments& arguments) {
  const Result<LocalCluster> cluster = OpenExistingCluster(arguments.directory);
  if (!cluster.ok()) return ReportUsageError(cluster.status());
  return ReportStatus(PrintProcessList(*cluster, arguments.is_json));
}

}  // namespace

void AddClusterCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster.footer(R"(The processes listen on 127.0.0.1, and nothing restarts one by itself. DIR holds:
  firn.toml, certificates/  The configuration and the keys
  data/NAME, log/NAME.log   Each process's data and output
  mnt/0, mnt/1, ...         The mounts

Example:
  firn cluster up --dir /tmp/firn-demo)");
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, description);
    command.add_option("--dir", arguments->directory, "The cluster's directory")->type_name("DIR")->required();
    command.footer(fmt::format("Example:\n  firn cluster {} --dir /tmp/firn-demo", name));
    command.callback([arguments, run, &exit_status] { exit_status = run(*arguments); });
    return command;
  };

  CLI::App& up = add_command("up", "Create or restart a cluster, and return once its mounts answer", RunUp);
  arguments->up.AddTo(up);
  up.footer(R"(Durations take ms, s, m, h and d; sizes take KiB to PiB. With --mounts 0, FUSE is not needed.
On an existing DIR, starts the processes that are not running. Options that are not given keep their stored values.
A changed value restarts all processes. For more nodes or shards, see `firn cluster add` and `firn shard add`.

Examples:
  firn cluster up --dir /tmp/firn-demo
  firn cluster up --dir /tmp/firn-demo --mounts 4 --archive-mount-latency 200ms)");

  add_command("status", "List the processes and mounts", RunStatus)
      .add_flag("--json", arguments->is_json, "Print one JSON object");

  CLI::App& start = add_command("start", "Start one stopped or killed process again", RunStart);
  start.add_option("NAME", arguments->process_name, "A name from `firn cluster status`")->required();
  start.footer("Example:\n  firn cluster start --dir /tmp/firn-demo meta-1");

  CLI::App& restart = add_command("restart", "Replace one process by this executable", RunRestart);
  restart.add_option("NAME", arguments->process_name, "A name from `firn cluster status`")->required();
  restart.add_flag("--force", arguments->is_forced, "Do not wait for the other nodes");
  restart.footer(
      R"(For a server, first waits until the other nodes have caught up, and exits with 75 if that takes over a minute.
A mount is taken over, and its programs go on.

Example:
  firn cluster restart --dir /tmp/firn-demo meta-1)");

  CLI::App& add = add_command("add", "Add a node to the running cluster, and start it", RunAdd);
  AddNodeOptions(add, "ROLE", arguments->role_name, arguments->domain);
  add.footer(
      R"(The node takes its share of replicas or data by itself. `firn node` and `firn shard` work on this cluster with
--config DIR/firn.toml.

Example:
  firn cluster add --dir /tmp/firn-demo meta)");

  add_command("down", "Unmount and stop every process, and keep the data", RunDown);
}

}  // namespace firn
