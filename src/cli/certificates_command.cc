#include <algorithm>

#include <fmt/chrono.h>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cluster/units.h"
#include "runtime/config_storage.h"

namespace firn {
namespace {

struct CertificateArguments {
  ClusterFiles files;
  std::vector<std::string> names;
  std::string validity = FormatDuration(kMaxCertificateValidity);
  bool renews = false;
  bool adds_authority = false;
  bool removes_old_authorities = false;
};

Result<Duration> ParseValidity(const std::string& text) {
  Result<Duration> validity = ParseDuration(text);
  if (validity.ok() && *validity >= 1s && *validity <= kMaxCertificateValidity) return validity;
  return Status(pb::INVALID_ARGUMENT, fmt::format("--valid-for {}: expected a duration from 1s to {}", text,
                                                  FormatDuration(kMaxCertificateValidity)));
}

// The holders called `names`, or all if there are no names.
Result<std::vector<NodeConfig>> SelectHolders(const ClusterConfig& config, const std::vector<std::string>& names) {
  std::vector<NodeConfig> holders = ListCertificateHolders(config);
  for (const std::string& name : names) {
    if (std::ranges::count(holders, name, &NodeConfig::name) != 0) continue;
    return Status(pb::INVALID_ARGUMENT,
                  fmt::format("NAME {:?}: expected a node of the configuration, or {}", name, kClientCertificateName));
  }
  std::erase_if(holders,
                [&](const NodeConfig& node) { return !names.empty() && !std::ranges::count(names, node.name); });
  return holders;
}

Result<std::vector<std::string>> RenewCertificates(const ClusterFiles& files, const ClusterConfig& config,
                                                   const std::vector<NodeConfig>& holders, Duration validity) {
  std::vector<std::string> names;
  for (const NodeConfig& holder : holders) {
    FIRN_RETURN_IF_ERROR(IssueHolderCertificate(files, config, holder, validity));
    names.push_back(holder.name);
  }
  return names;
}

Status ChangeAuthorities(const CertificateArguments& arguments, const ClusterConfig& config) {
  const std::filesystem::path directory = arguments.files.GetCertificateDirectory();
  if (arguments.adds_authority) {
    FIRN_RETURN_IF_ERROR(AddAuthority(directory, config.cluster_id));
    fmt::print("Added an authority. Install ca.crt on every machine, and only then run --renew.\n");
    return {};
  }
  std::vector<std::string> names;
  for (const NodeConfig& holder : ListCertificateHolders(config)) names.push_back(holder.name);
  FIRN_RETURN_IF_ERROR(RemoveOldAuthorities(directory, names));
  fmt::print("Removed the old authorities. Install ca.crt on every machine, so that it refuses their certificates.\n");
  return {};
}

Status PrintCertificates(const ClusterFiles& files, const std::vector<NodeConfig>& holders,
                         const std::vector<std::string>& issued_names) {
  std::vector<std::vector<std::string>> rows = {{"CERTIFICATE", "EXPIRES", "STATE"}};
  for (const NodeConfig& holder : holders) {
    const CredentialPaths paths = files.GetCredentials(holder.name);
    const Result<std::chrono::sys_seconds> expiry_time = ReadExpiryTime(paths);
    FIRN_RETURN_IF_ERROR(expiry_time);
    const char* old_state = *expiry_time < std::chrono::system_clock::now() ? "expired" : "kept";
    rows.push_back({paths.certificate.string(),
                    fmt::format("{:%FT%T}Z", fmt::gmtime(expiry_time->time_since_epoch().count())),
                    std::ranges::count(issued_names, holder.name) != 0 ? "issued" : old_state});
  }
  PrintTable(rows);
  return {};
}

ExitStatus RunCertificates(const CertificateArguments& arguments) {
  const Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  if (arguments.adds_authority || arguments.removes_old_authorities) {
    return ReportStatus(ChangeAuthorities(arguments, *config));
  }
  const Result<Duration> validity = ParseValidity(arguments.validity);
  if (!validity.ok()) return ReportUsageError(validity.status());
  const Result<std::vector<NodeConfig>> holders = SelectHolders(*config, arguments.names);
  if (!holders.ok()) return ReportUsageError(holders.status());
  const Result<std::vector<std::string>> issued_names =
      arguments.renews ? RenewCertificates(arguments.files, *config, *holders, *validity)
                       : CreateMissingCertificates(arguments.files, *config, *validity);
  if (!issued_names.ok()) return ReportStatus(issued_names.status());
  return ReportStatus(PrintCertificates(arguments.files, *holders, *issued_names));
}

}  // namespace

void AddCertificatesCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<CertificateArguments>();
  CLI::App& command = *app.add_subcommand("certificates", "Create, renew and list the certificates of a configuration");
  AddConfigOptions(command, arguments->files)->required();
  CLI::Option* renew = command.add_flag("--renew", arguments->renews, "Replace certificates and keys; needs ca.key");
  command.add_option("NAME", arguments->names, "Renew only these: node names, or client")->needs(renew);
  CLI::Option* validity =
      command.add_option("--valid-for", arguments->validity, "Of new certificates (default: 20 years)")
          ->type_name("DURATION");
  CLI::Option* add_authority = command
                                   .add_flag("--add-authority", arguments->adds_authority,
                                             "Append a new authority to ca.crt, and replace ca.key with its key")
                                   ->excludes(renew, validity);
  command
      .add_flag("--remove-old-authorities", arguments->removes_old_authorities,
                "Keep only the authority of ca.key in ca.crt")
      ->excludes(renew, validity, add_authority);
  command.footer(R"(Writes ca.crt and ca.key, NAME.crt and NAME.key for each node, and client.crt and client.key for
mounts. Without --renew, existing files are kept. Copy ca.crt and one pair to each machine, and keep ca.key private.
A running process loads changed files within 2 s. An old certificate stays valid until it expires or its authority is
removed. To revoke all keys, run --add-authority, --renew and --remove-old-authorities, and install the changed files
on every machine after each step.

Examples:
  firn certificates --config firn.toml --valid-for 730d
  firn certificates --config firn.toml --valid-for 730d --renew meta-0 client)");
  command.callback([arguments, &exit_status] { exit_status = RunCertificates(*arguments); });
}

}  // namespace firn
