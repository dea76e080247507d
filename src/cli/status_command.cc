#include <algorithm>

#include "admin/status.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/control_client.h"
#include "cli/status_format.h"
#include "runtime/config_storage.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

struct StatusArguments {
  std::string mount;
  ClusterFiles files;
  bool is_json = false;
};

Result<pb::StatusReport> FetchThroughMount(const std::string& mount) {
  pb::JobOptions options;
  options.mutable_status();
  const Result<pb::JobEvent> event = RunReportJob(mount, options);
  FIRN_RETURN_IF_ERROR(event);
  return event->status();
}

Result<pb::StatusReport> FetchFromServers(const ClusterFiles& files) {
  const Result<ClusterConfig> config = LoadConfig(files.config_path);
  FIRN_RETURN_IF_ERROR(config);
  SystemLoop loop;
  const Result<std::unique_ptr<Network>> network = CreateClientNetwork(files, *config);
  FIRN_RETURN_IF_ERROR(network);
  return loop.RunUntilComplete(CollectStatus(**network, *config));
}

ExitStatus RunStatus(const StatusArguments& arguments) {
  const bool has_config = !arguments.files.config_path.empty();
  if (!has_config && arguments.mount.empty()) {
    return ReportUsageError(Status(pb::INVALID_ARGUMENT, "give MOUNT or --config; see --help"));
  }
  const Result<pb::StatusReport> report =
      has_config ? FetchFromServers(arguments.files) : FetchThroughMount(arguments.mount);
  if (!report.ok()) return ReportStatus(report.status());
  if (arguments.is_json) {
    PrintJson(FormatStatusAsJson(*report));
  } else {
    PrintStatusAsText(*report);
  }
  const auto halted = std::ranges::find_if(report->shards(), &pb::ShardReport::is_halted);
  if (halted != report->shards().end()) return ReportStatus(Status(pb::CORRUPTED, halted->wait_reason()));
  const auto waiting_count = std::ranges::count_if(report->shards(), &pb::ShardReport::has_wait_reason);
  if (waiting_count == 0) return ExitStatus::kSuccess;
  PrintError(
      fmt::format("{} of {} shards do not serve, so the totals are incomplete. Start their metadata nodes; if one "
                  "is permanently lost, see `firn force-election --help`.",
                  waiting_count, report->shards_size()));
  return ExitStatus::kRetryLater;
}

}  // namespace

void AddStatusCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand("status", "Show the queues, shards, nodes and drives");
  CLI::Option* mount = command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount");
  command.add_flag("--json", arguments->is_json, "Print one JSON object");
  AddConfigOptions(command, arguments->files)->excludes(mount);
  command.footer(R"(With --config it asks the servers directly, which needs the client certificate but no mount.
Exits with 75 if a shard does not serve, and with 1 if one is halted and needs an operator.
A node that does not answer within 2 s is listed as unreachable, and left out of the totals.

Main JSON fields:
  files, directories, orphans  Inodes; an orphan is unlinked and not yet collected
  hsm                          Requests by status and outcome, pending_purges, and the oldest_wait with its reason
  locks                        Leases, open handles and sessions
  fast_tier                    The capacity, usage and pins, in bytes of file data
  data, archive                Sums over those nodes, with all replicas; no node can rebuild lost_chunks or lost_copies
  shards                       Each one's leader, wait_reason, counters, and replicas with their lag in log entries
  nodes                        Each one's counters, and safe_to_restart for a metadata node
  maintenance                  The settings of `firn maintenance`

`unreachable_nodes`, `slow_nodes`, `slow_clients` and `disputed_shards` are empty in a healthy cluster.

Examples:
  firn status /mnt/firn
  firn status --json --config /etc/firn/firn.toml)");
  command.callback([arguments, &exit_status] { exit_status = RunStatus(*arguments); });
}

}  // namespace firn
