// firn upgrade status and firn upgrade finalize.
#include <iostream>

#include <fmt/format.h>

#include "admin/upgrade.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/control_client.h"
#include "cluster/config_file.h"
#include "common/escape.h"
#include "runtime/config_storage.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

constexpr size_t kMaxNamedProcessCount = 10;

struct UpgradeArguments {
  std::string mount;
  ClusterFiles files;
  bool is_json = false;
};

Result<pb::UpgradeStatus> RequestThroughMount(const std::string& mount, const pb::UpgradeRequest& request) {
  pb::JobOptions options;
  *options.mutable_upgrade() = request;
  const Result<pb::JobEvent> event = RunReportJob(mount, options);
  FIRN_RETURN_IF_ERROR(event);
  if (event->has_upgrade()) return event->upgrade();
  return Status(event->file().error(), event->file().error_message());
}

Result<pb::UpgradeStatus> RequestFromServers(const ClusterFiles& files, const pb::UpgradeRequest& request) {
  const Result<ClusterConfig> config = LoadConfig(files.config_path);
  FIRN_RETURN_IF_ERROR(config);
  SystemLoop loop;
  const Result<std::unique_ptr<Network>> network = CreateClientNetwork(files, *config);
  FIRN_RETURN_IF_ERROR(network);
  return loop.RunUntilComplete(RequestUpgrade(**network, *config, request));
}

struct ProcessLevel {
  std::string name;
  std::string role;
  uint32_t highest_level;  // 0 if it does not report.
};

std::vector<ProcessLevel> ListProcesses(const pb::UpgradeStatus& status) {
  std::vector<ProcessLevel> processes;
  for (const pb::UpgradeStatus::Node& node : status.nodes()) {
    processes.push_back(
        {node.name(), std::string(GetRoleName(static_cast<Role>(node.role()))), node.highest_feature_level()});
  }
  for (const pb::ClientList::Client& client : status.clients()) {
    processes.push_back({client.name().empty() ? fmt::format("client {:x}", client.id()) : client.name(),
                         std::string(GetRoleName(kClientRole)), client.highest_feature_level()});
  }
  return processes;
}

void PrintStatusAsJson(const pb::UpgradeStatus& status) {
  Json output = {{"feature_level", status.feature_level()},
                 {"required_feature_level", status.required_feature_level()},
                 {"highest_common_level", status.highest_common_level()},
                 {"nodes", Json::array()},
                 {"clients", Json::array()},
                 {"silent_shards", status.silent_shards()}};
  for (const auto& [name, role, level] : ListProcesses(status)) {
    output[role == GetRoleName(kClientRole) ? "clients" : "nodes"].push_back(
        {{"name", name}, {"role", role}, {"highest_level", level == 0 ? Json() : Json(level)}});
  }
  PrintJson(output);
}

void PrintStatusAsText(const pb::UpgradeStatus& status) {
  std::cout << fmt::format("Feature level: {}\nHighest common level: {}\n", status.feature_level(),
                           status.highest_common_level());
  if (status.required_feature_level() > status.feature_level())
    std::cout << fmt::format("Level {} becomes active once all nodes report.\n", status.required_feature_level());
  if (!status.silent_shards().empty())
    std::cout << fmt::format("The clients of shards {} are unknown.\n", fmt::join(status.silent_shards(), ", "));
  std::vector<std::vector<std::string>> rows = {{"NAME", "ROLE", "HIGHEST LEVEL"}};
  for (const auto& [name, role, level] : ListProcesses(status))
    rows.push_back({name, role, level == 0 ? "no report" : std::to_string(level)});
  PrintTable(rows);
}

// The first of the processes whose highest level is from `min_level` to `max_level`. Empty if there is none.
std::string NameProcesses(const std::vector<ProcessLevel>& processes, uint32_t min_level, uint32_t max_level) {
  std::vector<std::string> names;
  for (const ProcessLevel& process : processes) {
    if (process.highest_level >= min_level && process.highest_level <= max_level) names.push_back(process.name);
  }
  if (names.size() > kMaxNamedProcessCount) {
    names[kMaxNamedProcessCount] = fmt::format("and {} more", names.size() - kMaxNamedProcessCount);
    names.resize(kMaxNamedProcessCount + 1);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

// Fails if some process has a level that is not active.
Status CheckFinalized(const pb::UpgradeStatus& status) {
  const std::vector<ProcessLevel> processes = ListProcesses(status);
  const uint32_t level = status.feature_level();
  const bool has_higher_level = !NameProcesses(processes, level + 1, UINT32_MAX).empty();
  if (!has_higher_level && level == status.required_feature_level()) return {};
  const auto refuse = [level](ErrorCode code, std::string_view reason) {
    return Status(code, fmt::format("the cluster is now at feature level {}, and cannot go higher: {}", level, reason));
  };
  if (const std::string names = NameProcesses(processes, 1, level); !names.empty())
    return refuse(pb::NOT_SUPPORTED, fmt::format("no higher level is supported by {}; upgrade them first", names));
  if (const std::string names = NameProcesses(processes, 0, 0); !names.empty())
    return refuse(pb::UNAVAILABLE, fmt::format("no report from {}; start or remove them", names));
  if (!status.silent_shards().empty())
    return refuse(pb::UNAVAILABLE, fmt::format("shards {} do not answer", fmt::join(status.silent_shards(), ", ")));
  return refuse(pb::UNAVAILABLE, "a node has not stored the cluster map; see the nodes' logs");
}

ExitStatus RunUpgrade(const UpgradeArguments& arguments, bool finalizes) {
  const bool has_config = !arguments.files.config_path.empty();
  if (!has_config && arguments.mount.empty())
    return ReportUsageError(Status(pb::INVALID_ARGUMENT, "give MOUNT or --config; see --help"));
  pb::UpgradeRequest request;
  request.set_finalizes(finalizes);
  const Result<pb::UpgradeStatus> status =
      has_config ? RequestFromServers(arguments.files, request) : RequestThroughMount(arguments.mount, request);
  if (!status.ok()) return ReportStatus(status.status());
  if (!finalizes) {
    (arguments.is_json ? PrintStatusAsJson : PrintStatusAsText)(*status);
    return ExitStatus::kSuccess;
  }
  if (const Status finalized = CheckFinalized(*status); !finalized.ok()) return ReportStatus(finalized);
  std::cout << fmt::format("The cluster is at feature level {}.\n", status->feature_level());
  return ExitStatus::kSuccess;
}

}  // namespace

void AddUpgradeCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& upgrade = *app.add_subcommand("upgrade", "Show or raise the feature level of a running cluster");
  upgrade.footer(R"(Replace the processes one at a time. Until `finalize`, each can go back to the previous release.

Example:
  firn upgrade status /mnt/firn
  firn upgrade finalize /mnt/firn)");
  const auto add_command = [&](const char* name, const char* description, bool finalizes) -> CLI::App& {
    CLI::App& command = *upgrade.add_subcommand(name, description);
    CLI::Option* mount = command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount");
    AddConfigOptions(command, arguments->files)->excludes(mount);
    command.callback([arguments, finalizes, &exit_status] { exit_status = RunUpgrade(*arguments, finalizes); });
    return command;
  };

  CLI::App& status = add_command("status", "Show the active level, and the highest one of each node and client", false);
  status.add_flag("--json", arguments->is_json, "Print one JSON object");
  status.footer("Example:\n  firn upgrade status --json /mnt/firn");

  add_command("finalize", "Raise the level to the highest that all nodes and connected mounts support", true)
      .footer(R"(This cannot be undone: older programs are refused afterwards. Through a mount, only root may run it.
Exits with 1 if a process is too old, and with 75 if a node does not report.

Example:
  firn upgrade finalize /mnt/firn)");
}

}  // namespace firn
