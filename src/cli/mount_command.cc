#include <spawn.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>

#include <spdlog/spdlog.h>

#include <array>
#include <climits>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/monitoring_options.h"
#include "common/escape.h"
#include "fuse/handlers/control_handler.h"
#include "fuse/kernel/kernel_read_ahead.h"
#include "fuse/kernel_options.h"
#include "fuse/mount.h"
#include "fuse/mount_point.h"
#include "fuse/request_counts.h"
#include "fuse/takeover/predecessor.h"
#include "runtime/child_process.h"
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
  unsigned mount_attributes = 0;
  bool takes_over = false;
  bool reloads = false;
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

// See sd_notify(3).
void NotifyServiceManager(std::string_view message) {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr) return;
  sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = {}};
  const size_t length = std::string_view(name).copy(address.sun_path, sizeof address.sun_path - 1);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const UniqueDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (sendto(sender.Get(), message.data(), message.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + length) < 0) {
    spdlog::warn("{}", MakeErrnoStatus(errno, fmt::format("NOTIFY_SOCKET {}", name)).message());
  }
}

bool IsKernelOption(const std::string& argument) {
  return argument.starts_with("--") && std::ranges::count(kKernelOptions, argument.substr(2), &KernelOption::name) > 0;
}

// It has this process's arguments, environment, log and control group. The kernel keeps its own options.
Result<pid_t> StartSuccessor(const std::string& program) {
  std::vector<std::string> arguments = {program, "mount", "--takeover"};
  std::ifstream command_line("/proc/self/cmdline");
  std::string argument;
  while (std::getline(command_line, argument, '\0') && argument != "mount") continue;
  while (std::getline(command_line, argument, '\0')) {
    if (argument == "--ready-fd") {
      std::getline(command_line, argument, '\0');
    } else if (argument != "--takeover" && !argument.starts_with("--ready-fd=") && !IsKernelOption(argument)) {
      arguments.push_back(argument);
    }
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process = 0;
  const int error_number =
      posix_spawn(&process, program.c_str(), &actions, nullptr, MakeArgumentVector(arguments).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeErrnoStatus(error_number, fmt::format("cannot start {}", EscapeName(program)));
  return process;
}

ExitStatus RunReload(const std::filesystem::path& mount_point) {
  std::error_code error;
  const Status status = ReloadMount(mount_point, std::filesystem::read_symlink("/proc/self/exe", error));
  return ReportStatus(PrefixError(fmt::format("cannot reload {}", mount_point.native()), status));
}

ExitStatus RunMountCommand(MountArguments& arguments) {
  const Result<std::filesystem::path> resolved_path = ResolveMountPoint(arguments.mount_point);
  if (!resolved_path.ok()) return ReportUsageError(resolved_path.status());
  const std::filesystem::path& mount_point = *resolved_path;
  if (arguments.reloads) return RunReload(mount_point);
  if (arguments.files.config_path.empty()) return ReportUsageError({pb::INVALID_ARGUMENT, "--config is required"});
  Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  if (arguments.refuses_restores) config->restore_on_read = false;
  arguments.monitoring.listens_later = arguments.takes_over;
  const std::string name = MakeClientName(mount_point);
  const CredentialPaths credentials = arguments.files.GetCredentials(kClientCertificateName);
  if (const Status status = CheckClusterLevel(*config, credentials); !status.ok()) return ReportStatus(status);
  const auto exporter = StartMonitoring(arguments.monitoring, name, "mount", credentials);
  if (!exporter.ok()) return ReportStatus(exporter.status());
  if (*exporter) (*exporter)->AddFuseRequests(GetFuseRequestCounts);
  const auto report_readiness = [&] {
    NotifyReady(arguments.ready_descriptor);
    NotifyServiceManager("READY=1");
  };
  std::jthread listener;
  auto on_ready = [&] {
    RaiseKernelReadAhead(mount_point);
    if (!*exporter || !arguments.takes_over) return report_readiness();
    // The port becomes free when the previous process has exited.
    listener = std::jthread([&] {
      if (const Status status = (*exporter)->Listen(); !status.ok()) spdlog::error("{}", status.message());
      report_readiness();
    });
  };
  ClientOptions client = arguments.client;
  client.name = name;
  client.scope = GetMountScope();
  client.connect_eagerly = true;
  client.updates_access_times = !arguments.keeps_access_times;
  return ReportStatus(RunMount(
      {.config = *config,
       .credentials = credentials,
       .mount_point = mount_point,
       .client = client,
       .mount_attributes = arguments.mount_attributes,
       .cache_file_names = arguments.cache_file_names,
       .allows_outdated_directory_times = arguments.allows_outdated_directory_times,
       .invalidates_only_times = arguments.invalidates_only_times,
       .request_observer = *exporter ? &(*exporter)->AddLoop() : nullptr,
       .create_ioctl_handler = CreateControlHandler,
       .on_ready = std::move(on_ready),
       .takes_over = arguments.takes_over,
       .start_successor = StartSuccessor,
       .on_handed_over = [](pid_t successor) { NotifyServiceManager(fmt::format("MAINPID={}", successor)); }}));
}

}  // namespace

void AddMountCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand("mount", "Mount the file system");
  command.add_option("MOUNT_POINT", arguments->mount_point, "An existing directory")->required();
  AddConfigOptions(command, arguments->files);
  command.add_flag("--takeover", arguments->takes_over,
                   "Replace the process of the running mount by this one; its programs go on");
  CLI::Option* reload =
      command.add_flag("--reload", arguments->reloads,
                       "Have the running mount hand over to this executable with its own options, and exit");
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
  for (const KernelOption& option : kKernelOptions) {
    command.add_flag_callback(
        fmt::format("--{}", option.name), [arguments, option] { arguments->mount_attributes |= option.attribute; },
        fmt::format("The option {} of mount(8). A takeover does not change it", option.name));
  }
  AddMonitoringOptions(command, arguments->monitoring);
  AddReadyOption(command, arguments->ready_descriptor);
  for (CLI::Option* option : command.get_options()) {
    if (option != reload && option->nonpositional() && option->get_envname().empty() &&
        option != command.get_help_ptr())
      reload->excludes(option);
  }
  command.footer(R"(Runs in the foreground until it is unmounted, is taken over, or receives SIGTERM or SIGINT.

Examples:
  firn mount --config /etc/firn/firn.toml /mnt/firn
  firn mount --reload /mnt/firn)");
  command.callback([arguments, &exit_status] { exit_status = RunMountCommand(*arguments); });
}

}  // namespace firn
