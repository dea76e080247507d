// firn maintenance start, stop and set.
#include <algorithm>
#include <chrono>
#include <iostream>

#include "admin/maintenance.h"
#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/control_client.h"
#include "cli/maintenance_format.h"
#include "cluster/units.h"

namespace firn {
namespace {

struct MaintenanceArguments {
  std::string mount;
  ClusterFiles files;
  std::optional<std::string> domain;
  std::optional<std::string> duration;
  std::optional<std::string> rebuild_bandwidth;
  std::optional<std::string> degraded_release;
};

Result<pb::MaintenanceRequest> BuildRequest(const MaintenanceArguments& arguments) {
  if (arguments.mount.empty() && arguments.files.config_path.empty())
    return Status(pb::INVALID_ARGUMENT, "give MOUNT or --config; see --help");
  if (!arguments.domain && !arguments.rebuild_bandwidth && !arguments.degraded_release)
    return Status(pb::INVALID_ARGUMENT, "give --rebuild-bandwidth or --degraded-release; see --help");
  pb::MaintenanceRequest request;
  if (arguments.domain) request.set_domain(*arguments.domain);
  if (arguments.duration) {
    const Result<Duration> duration = ParseDuration(*arguments.duration);
    FIRN_RETURN_IF_ERROR(PrefixError("--for", duration.status()));
    if (*duration == 0s) return Status(pb::INVALID_ARGUMENT, "--for: must be above 0; see `firn maintenance stop`");
    request.set_duration_ms(std::chrono::ceil<std::chrono::milliseconds>(*duration).count());
  }
  if (arguments.rebuild_bandwidth) {
    const Result<uint64_t> bandwidth = ParseSize(*arguments.rebuild_bandwidth);
    FIRN_RETURN_IF_ERROR(PrefixError("--rebuild-bandwidth", bandwidth.status()));
    request.set_rebuild_bandwidth(*bandwidth);
  }
  if (arguments.degraded_release) request.set_allows_degraded_release(*arguments.degraded_release == "on");
  return request;
}

Result<pb::MaintenanceSettings> SendRequest(const MaintenanceArguments& arguments,
                                            const pb::MaintenanceRequest& request) {
  if (arguments.mount.empty()) {
    const auto cluster = ClusterOperator::Connect(arguments.files);
    FIRN_RETURN_IF_ERROR(cluster);
    return (*cluster)->Run(RequestMaintenance((*cluster)->GetNetwork(), (*cluster)->GetConfig(), request));
  }
  pb::JobOptions options;
  *options.mutable_maintenance() = request;
  const Result<pb::JobEvent> event = RunReportJob(arguments.mount, options);
  FIRN_RETURN_IF_ERROR(event);
  if (event->has_maintenance()) return event->maintenance();
  return Status(event->file().error(), event->file().error_message());
}

ExitStatus RunMaintenance(const MaintenanceArguments& arguments) {
  const Result<pb::MaintenanceRequest> request = BuildRequest(arguments);
  if (!request.ok()) return ReportUsageError(request.status());
  const Result<pb::MaintenanceSettings> settings = SendRequest(arguments, *request);
  if (!settings.ok()) return ReportOperatorError(settings.status());
  const std::vector<std::vector<std::string>> rows = ListMaintenanceRows(*settings);
  if (rows.empty()) std::cout << "No domain is in maintenance, and all settings have their defaults.\n";
  if (!rows.empty()) PrintTable(rows);
  return ExitStatus::kSuccess;
}

}  // namespace

void AddMaintenanceCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<MaintenanceArguments>();
  CLI::App& maintenance = *app.add_subcommand("maintenance", "Plan an outage, or adapt the cluster to a long one");
  maintenance.footer(R"(Through a mount, only root may run these commands. `firn status` shows the settings.

Example:
  firn maintenance start --domain rack-2 --for 4h /mnt/firn)");
  const auto add_command = [&](const char* name, const char* description, const char* footer) -> CLI::App& {
    CLI::App& command = *maintenance.add_subcommand(name, description)->footer(footer);
    CLI::Option* mount = command.add_option("MOUNT", arguments->mount, "Any directory of a Firn mount");
    AddConfigOptions(command, arguments->files)->excludes(mount);
    command.callback([arguments, &exit_status] { exit_status = RunMaintenance(*arguments); });
    return command;
  };

  CLI::App& start =
      add_command("start", "Keep the absent nodes of a failure domain from being replaced",
                  R"(Repeat it to change the end. Check `firn node safe-to-stop` before stopping the nodes.

Example:
  firn maintenance start --domain rack-2 --for 4h /mnt/firn)");
  CLI::App& stop = add_command("stop", "End a domain's maintenance now",
                               R"(A node that is still absent is replaced after a further replacement_delay.

Example:
  firn maintenance stop --domain rack-2 /mnt/firn)");
  for (CLI::App* command : {&start, &stop}) {
    command->add_option("--domain", arguments->domain, "A failure domain, or a node that has none")
        ->type_name("NAME")
        ->required();
  }
  start.add_option("--for", arguments->duration, "It ends by itself after this time")
      ->type_name("DURATION")
      ->required();

  CLI::App& set = add_command("set", "Limit rebuilds, or allow releases while an archive node is down",
                              R"(A degraded release confirms only the reachable copy of a file that has had two verified
copies. Turn it off again once the node is back.

Example:
  firn maintenance set --rebuild-bandwidth 100MiB /mnt/firn
  firn maintenance set --degraded-release on /mnt/firn)");
  set.add_option("--rebuild-bandwidth", arguments->rebuild_bandwidth,
                 "What each data or archive node fetches per second; 0 is unlimited")
      ->type_name("SIZE");
  set.add_option("--degraded-release", arguments->degraded_release, "Release files while one archive node is down")
      ->transform(CLI::IsMember({"on", "off"}, CLI::ignore_case));
}

}  // namespace firn
