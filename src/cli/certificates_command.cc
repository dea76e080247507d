#include <iostream>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cluster/config_file.h"

namespace firn {
namespace {

ExitStatus RunCertificates(const ClusterFiles& files) {
  const Result<ClusterConfig> config = LoadConfig(files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  const Result<std::vector<std::string>> names = CreateMissingCertificates(files, *config);
  if (!names.ok()) return ReportStatus(names.status());
  for (const std::string& name : *names) {
    std::cout << "Created " << files.GetCredentials(name).certificate.string() << '\n';
  }
  if (names->empty()) std::cout << "All certificates exist.\n";
  return ExitStatus::kSuccess;
}

}  // namespace

void AddCertificatesCommand(CLI::App& app, ExitStatus& exit_status) {
  auto files = std::make_shared<ClusterFiles>();
  CLI::App& command = *app.add_subcommand("certificates", "Create the missing certificates of a configuration");
  AddConfigOptions(command, *files)->required();
  command.footer(R"(Writes ca.crt and ca.key, NAME.crt and NAME.key for each node, and client.crt and client.key for
mounts. Existing files are kept. Copy ca.crt and one pair to each machine, and keep ca.key private.

Example:
  firn certificates --config /etc/firn/firn.toml)");
  command.callback([files, &exit_status] { exit_status = RunCertificates(*files); });
}

}  // namespace firn
