// firn meta, firn data, firn archive, firn mover and firn serve.
#include <algorithm>
#include <array>

#include "backend/configured_backend.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/monitoring_options.h"
#include "data/data_server.h"
#include "meta/meta_server.h"
#include "mover/mover.h"
#include "runtime/config_storage.h"
#include "runtime/runtime.h"

namespace firn {
namespace {

struct ServerCommand {
  Role role;
  ServiceFactory factory;
  const char* description;
};

constexpr auto kServerCommands = std::to_array<ServerCommand>({
    {kMetaRole, StartMetaServer, "Run a metadata server"},
    {kDataRole, StartDataServer, "Run a data node"},
    {kArchiveRole, StartConfiguredArchiveServer, "Run an archive node (to archive files, see `firn hsm archive`)"},
    {kMoverRole, StartMover, "Run a mover"},
});

struct ServerArguments {
  ClusterFiles files;
  std::string name;
  std::string data_directory;
  MonitoringOptions monitoring;
  int ready_descriptor = -1;
};

// `role_name` is empty if the node may have any role.
ExitStatus RunServer(const std::string& role_name, const ServerArguments& arguments) {
  const Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  const auto node = std::ranges::find(config->nodes, arguments.name, &NodeConfig::name);
  if (node == config->nodes.end() || (!role_name.empty() && GetRoleName(node->role) != role_name)) {
    return ReportUsageError(Status(pb::INVALID_ARGUMENT,
                                   fmt::format("--name {}: {} has no {}node of this name", arguments.name,
                                               arguments.files.config_path, role_name.empty() ? "" : role_name + ' ')));
  }
  if (node->is_removed) {
    return ReportUsageError(Status(pb::INVALID_ARGUMENT, fmt::format("--name {}: this node was removed", node->name)));
  }
  const CredentialPaths credentials = arguments.files.GetCredentials(node->name);
  const auto exporter = StartMonitoring(arguments.monitoring, node->name, GetRoleName(node->role), credentials);
  if (!exporter.ok()) return ReportStatus(exporter.status());
  const auto export_metrics = [&exporter](ServerHost& host) {
    if (*exporter) (*exporter)->AddServer(host);
  };
  return ReportStatus(RunService({.config = *config,
                                  .node = node->id,
                                  .data_directory = arguments.data_directory,
                                  .credentials = credentials,
                                  .on_started = export_metrics,
                                  .on_ready = [&arguments] { NotifyReady(arguments.ready_descriptor); }},
                                 std::ranges::find(kServerCommands, node->role, &ServerCommand::role)->factory));
}

void AddServerOptions(CLI::App& command, const std::string& role_name, ExitStatus& exit_status) {
  auto arguments = std::make_shared<ServerArguments>();
  AddConfigOptions(command, arguments->files)->required();
  command.add_option("--name", arguments->name, "This node's name in the configuration")->required();
  command.add_option("--data-dir", arguments->data_directory, "This node's own directory; created if absent")
      ->type_name("DIR")
      ->required();
  AddMonitoringOptions(command, arguments->monitoring);
  AddReadyOption(command, arguments->ready_descriptor);
  command.footer(fmt::format(R"(Runs in the foreground until SIGTERM or SIGINT.

Example:
  firn {0} --config /etc/firn/firn.toml --name {1}-0 --data-dir /var/lib/firn/{1}-0)",
                             command.get_name(), role_name.empty() ? "meta" : role_name));
  command.callback([role_name, arguments, &exit_status] { exit_status = RunServer(role_name, *arguments); });
}

}  // namespace

void AddServerCommands(CLI::App& app, ExitStatus& exit_status) {
  AddServerOptions(*app.add_subcommand("serve", "Run a node in the role that the configuration gives it"), "",
                   exit_status);
  for (const ServerCommand& server : kServerCommands) {
    const std::string role_name(GetRoleName(server.role));
    AddServerOptions(*app.add_subcommand(role_name, server.description), role_name, exit_status);
  }
}

}  // namespace firn
