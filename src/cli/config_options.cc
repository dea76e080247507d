#include "cli/config_options.h"

#include <unistd.h>

#include <spdlog/spdlog.h>

#include "cli/arguments.h"
#include "cluster/config_file.h"

namespace firn {

CLI::Option* AddConfigOptions(CLI::App& command, ClusterFiles& files) {
  CLI::Option* config = command.add_option("--config", files.config_path, "The cluster's TOML configuration");
  command
      .add_option("--certificates", files.certificate_directory,
                  "Certificate directory (default: `certificates` next to the configuration)")
      ->type_name("DIR")
      ->needs(config);
  return config->type_name("FILE");
}

void AddNodeOptions(CLI::App& command, const std::string& role_option, std::string& role_name, std::string& domain) {
  std::vector<std::string> role_names;
  for (const Role role : {kMetaRole, kDataRole, kArchiveRole, kMoverRole}) role_names.emplace_back(GetRoleName(role));
  command.add_option(role_option, role_name, "The node's role")
      ->check(CLI::IsMember(role_names, CLI::ignore_case))
      ->required();
  command.add_option("--domain", domain, "The failure domain, such as a rack; it cannot change later");
}

void AddReadyOption(CLI::App& command, int& descriptor) {
  command.add_option("--ready-fd", descriptor, "Write a newline to this descriptor once the process serves requests")
      ->transform(RemoveLeadingZeros)
      ->type_name("FD");
}

void NotifyReady(int descriptor) {
  if (descriptor < 0) return;
  if (write(descriptor, "\n", 1) != 1) spdlog::warn("cannot write to --ready-fd {}: errno {}", descriptor, errno);
  close(descriptor);
}

}  // namespace firn
