// firn meta, firn data, firn archive and firn mover.
#include <algorithm>
#include <array>

#include "archive/archive_server.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cluster/config_file.h"
#include "data/data_server.h"
#include "meta/meta_server.h"
#include "mover/mover.h"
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
    {kArchiveRole, StartArchiveServer, "Run an archive node (to archive files, see `firn hsm archive`)"},
    {kMoverRole, StartMover, "Run a mover"},
});

struct ServerArguments {
  ClusterFiles files;
  std::string name;
  std::string data_directory;
  int ready_descriptor = -1;
};

ExitStatus RunServer(const ServerCommand& server, const ServerArguments& arguments) {
  const Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  const auto node = std::ranges::find(config->nodes, arguments.name, &NodeConfig::name);
  if (node == config->nodes.end() || node->role != server.role) {
    return ReportUsageError(
        Status(pb::INVALID_ARGUMENT, fmt::format("--name {}: {} has no {} node of this name", arguments.name,
                                                 arguments.files.config_path, GetRoleName(server.role))));
  }
  if (node->is_removed) {
    return ReportUsageError(Status(pb::INVALID_ARGUMENT, fmt::format("--name {}: this node was removed", node->name)));
  }
  return ReportStatus(RunService({.config = *config,
                                  .node = node->id,
                                  .data_directory = arguments.data_directory,
                                  .credentials = arguments.files.GetCredentials(node->name),
                                  .on_ready = [&arguments] { NotifyReady(arguments.ready_descriptor); }},
                                 server.factory));
}

}  // namespace

void AddServerCommands(CLI::App& app, ExitStatus& exit_status) {
  for (const ServerCommand& server : kServerCommands) {
    auto arguments = std::make_shared<ServerArguments>();
    const std::string role_name(GetRoleName(server.role));
    CLI::App& command = *app.add_subcommand(role_name, server.description);
    AddConfigOptions(command, arguments->files)->required();
    command.add_option("--name", arguments->name, "This node's name in the configuration")->required();
    command.add_option("--data-dir", arguments->data_directory, "This node's own directory; created if absent")
        ->type_name("DIR")
        ->required();
    AddReadyOption(command, arguments->ready_descriptor);
    command.footer(fmt::format(R"(Runs in the foreground until SIGTERM or SIGINT.

Example:
  firn {0} --config /etc/firn/firn.toml --name {0}-0 --data-dir /var/lib/firn/{0}-0)",
                               role_name));
    command.callback([&server, arguments, &exit_status] { exit_status = RunServer(server, *arguments); });
  }
}

}  // namespace firn
