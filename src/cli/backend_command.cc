// firn backend check.
#include <cstdlib>
#include <iostream>

#include "archive/spool/backend_check.h"
#include "backend/configured_backend.h"
#include "cli/commands.h"
#include "runtime/config_storage.h"
#include "runtime/local_disk.h"
#include "runtime/runtime.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

constexpr uint64_t kObjectSize = 8 * kMiB + 1;

struct BackendArguments {
  std::string command;
  std::string config_path;
  std::string node_name = "archive-0";
};

Result<NodeConfig> SelectNode(const BackendArguments& arguments) {
  if (arguments.config_path.empty()) {
    if (arguments.command.empty()) return Status(pb::INVALID_ARGUMENT, "--command or --config is required");
    return NodeConfig{.name = arguments.node_name,
                      .archive = {.kind = ArchiveBackendConfig::Kind::kCommand,
                                  .command = std::filesystem::absolute(arguments.command)}};
  }
  const Result<ClusterConfig> config = LoadConfig(arguments.config_path);
  FIRN_RETURN_IF_ERROR(config);
  const auto node = std::ranges::find(config->nodes, arguments.node_name, &NodeConfig::name);
  if (node != config->nodes.end() && node->archive.kind != ArchiveBackendConfig::Kind::kSimulated) return *node;
  return Status(pb::INVALID_ARGUMENT, fmt::format("--name {}: {} has no node of this name with a back end",
                                                  arguments.node_name, arguments.config_path));
}

Status CheckInDirectory(const NodeConfig& node, const std::filesystem::path& directory) {
  SystemLoop loop;
  const std::unique_ptr<Disk> disk = CreateLocalDisk(directory, ClusterConfig().store_memory_limit);
  const Result<std::unique_ptr<VolumeBackend>> backend = CreateBackend(node, directory);
  FIRN_RETURN_IF_ERROR(backend);
  TransferDirectory transfers(*disk, ".");
  return loop.RunUntilComplete(
      CheckBackend(**backend, transfers,
                   {.object_size = kObjectSize,
                    .call_timeout = node.archive.transfer_timeout,
                    .report_step = [](std::string_view step) { std::cout << "ok: " << step << "\n"
                                                                         << std::flush; }}));
}

ExitStatus RunCheck(const BackendArguments& arguments) {
  PrepareProcess();
  const Result<NodeConfig> node = SelectNode(arguments);
  if (!node.ok()) return ReportUsageError(node.status());
  std::error_code error;
  std::string directory =
      std::filesystem::absolute(std::filesystem::temp_directory_path(error) / "firn-backend-XXXXXX");
  if (mkdtemp(directory.data()) == nullptr) return ReportStatus(MakeErrnoStatus(errno, "cannot create " + directory));
  const Status status = CheckInDirectory(*node, directory);
  std::filesystem::remove_all(directory, error);
  if (status.ok()) std::cout << "The back end meets the contract.\n";
  return ReportStatus(status);
}

}  // namespace

void AddBackendCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<BackendArguments>();
  CLI::App& backend = *app.add_subcommand("backend", "Check an archive back end");
  backend.footer("Example:\n  firn backend check --command /etc/firn/archive.sh");
  backend.require_subcommand(0, 1);
  CLI::App& check =
      *backend.add_subcommand("check", "Test a site's archive command, or a node's back end, against the contract");
  check.add_option("--command", arguments->command, "A site's program")->type_name("PATH");
  check.add_option("--config", arguments->config_path, "Takes the back end of the node --name")
      ->type_name("FILE")
      ->excludes("--command");
  check.add_option("--name", arguments->node_name, "The archive node; a program gets it as FIRN_ARCHIVE_NODE")
      ->capture_default_str();
  check.footer(
      R"(Stores, reads and removes one object of 8 MiB, and touches no other. Needs no running cluster. Exits with 1 at the
first violation.

Example:
  firn backend check --command /etc/firn/archive.sh)");
  check.callback([arguments, &exit_status] { exit_status = RunCheck(*arguments); });
}

}  // namespace firn
