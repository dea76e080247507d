#include <unistd.h>

#include <fstream>
#include <random>

#include <array>
#include <climits>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/monitoring_options.h"
#include "common/escape.h"
#include "fuse/handlers/control_handler.h"
#include "fuse/kernel/kernel_read_ahead.h"
#include "fuse/mount.h"
#include "fuse/request_counts.h"
#include "runtime/config_storage.h"
#include "runtime/runtime.h"

namespace firn {
namespace {

// Containers and cloned machines can share a host name and a mount point. Without /proc, no other mount has this scope.
std::string GetMountScope() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code error;
  const std::filesystem::path mount_namespace = std::filesystem::read_symlink("/proc/self/ns/mnt", error);
  return error || boot_id.empty() ? std::to_string(std::random_device()()) : boot_id + mount_namespace.native();
}

struct MountArguments {
  ClusterFiles files;
  std::string mount_point;
  bool cache_file_names = false;
  bool allows_outdated_directory_times = false;
  bool invalidates_only_times = true;
  bool refuses_restores = false;
  bool keeps_access_times = false;
  ClientOptions client;
  MonitoringOptions monitoring;
  int ready_descriptor = -1;
};

// Stable across restarts of the mount, and different from the name of every other mount.
std::string MakeClientName(const std::filesystem::path& mount_point) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  return EscapeName(fmt::format("{}:{}", host_name.data(), mount_point.string()));
}

ExitStatus RunMountCommand(const MountArguments& arguments) {
  Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  if (arguments.refuses_restores) config->restore_on_read = false;
  std::error_code error;
  const std::filesystem::path mount_point = std::filesystem::canonical(arguments.mount_point, error);
  if (error) return ReportUsageError(MakeErrnoStatus(error.value(), EscapeName(arguments.mount_point)));
  const std::string name = MakeClientName(mount_point);
  const CredentialPaths credentials = arguments.files.GetCredentials(kClientCertificateName);
  if (const Status status = CheckClusterLevel(*config, credentials); !status.ok()) return ReportStatus(status);
  const auto exporter = StartMonitoring(arguments.monitoring, name, "mount", credentials);
  if (!exporter.ok()) return ReportStatus(exporter.status());
  if (*exporter) (*exporter)->AddFuseRequests(GetFuseRequestCounts);
  auto on_ready = [&] {
    RaiseKernelReadAhead(mount_point);
    NotifyReady(arguments.ready_descriptor);
  };
  ClientOptions client = arguments.client;
  client.name = name;
  client.scope = GetMountScope();
  client.connect_eagerly = true;
  client.updates_access_times = !arguments.keeps_access_times;
  return ReportStatus(RunMount({.config = *config,
                                .credentials = credentials,
                                .mount_point = mount_point,
                                .client = client,
                                .cache_file_names = arguments.cache_file_names,
                                .allows_outdated_directory_times = arguments.allows_outdated_directory_times,
                                .invalidates_only_times = arguments.invalidates_only_times,
                                .request_observer = *exporter ? &(*exporter)->AddLoop() : nullptr,
                                .create_ioctl_handler = CreateControlHandler,
                                .on_ready = std::move(on_ready)}));
}

}  // namespace

void AddMountCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand("mount", "Mount the file system");
  command.add_option("MOUNT_POINT", arguments->mount_point, "An existing directory")->required();
  AddConfigOptions(command, arguments->files)->required();
  command.add_flag("--colocate-directories", arguments->client.colocate_directories,
                   "Do not spread the directories of a parallel job over the shards");
  command.add_flag("--cache-file-names", arguments->cache_file_names,
                   "Faster repeated stat; an unlink or rename on another mount may wait up to 1 s");
  command
      .add_flag("--outdated-directory-times", arguments->allows_outdated_directory_times,
                "Faster calls in busy directories, whose times and link count may then be 1 s old")
      ->envname("FIRN_OUTDATED_DIRECTORY_TIMES");
  // For tests and measurements of the path that older kernels take.
  command.add_option("--invalidate-only-times", arguments->invalidates_only_times)
      ->envname("FIRN_INVALIDATE_ONLY_TIMES")
      ->group("");
  command.add_flag("--no-restore-on-read", arguments->refuses_restores,
                   "Reading released data fails with ENOMEDIUM and starts no restore");
  command.add_flag("--noatime", arguments->keeps_access_times, "Reads on this mount update no atime");
  AddMonitoringOptions(command, arguments->monitoring);
  AddReadyOption(command, arguments->ready_descriptor);
  command.footer(R"(Runs in the foreground until it is unmounted or receives SIGTERM or SIGINT.

Example:
  firn mount --config /etc/firn/firn.toml /mnt/firn)");
  command.callback([arguments, &exit_status] { exit_status = RunMountCommand(*arguments); });
}

}  // namespace firn
