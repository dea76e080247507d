#include "cli/cluster_files.h"

#include "runtime/runtime.h"

namespace firn {

std::filesystem::path ClusterFiles::GetCertificateDirectory() const {
  if (!certificate_directory.empty()) return certificate_directory;
  return std::filesystem::path(config_path).parent_path() / "certificates";
}

CredentialPaths ClusterFiles::GetCredentials(std::string_view name) const {
  return GetCredentialPaths(GetCertificateDirectory(), name);
}

std::vector<NodeConfig> ListCertificateHolders(const ClusterConfig& config) {
  std::vector<NodeConfig> holders = config.nodes;
  std::erase_if(holders, [](const NodeConfig& node) { return node.is_removed; });
  holders.push_back({.name = std::string(kClientCertificateName), .role = kClientRole});
  return holders;
}

Status CheckNameIsNotReserved(const NodeConfig& node) {
  if (node.name != kClientCertificateName && node.name != kAuthorityName) return {};
  return {pb::INVALID_ARGUMENT, fmt::format("the node name \"{}\" is reserved", node.name)};
}

Status IssueHolderCertificate(const ClusterFiles& files, const ClusterConfig& config, const NodeConfig& holder,
                              Duration validity) {
  const Identity identity{.cluster_id = config.cluster_id, .role = holder.role, .node = holder.id};
  return IssueCertificate(files.GetCertificateDirectory(), holder.name, identity, validity).status();
}

Result<std::vector<std::string>> CreateMissingCertificates(const ClusterFiles& files, const ClusterConfig& config,
                                                           Duration validity) {
  for (const NodeConfig& node : config.nodes) FIRN_RETURN_IF_ERROR(CheckNameIsNotReserved(node));
  const Status authority = CreateAuthority(files.GetCertificateDirectory(), config.cluster_id);
  if (!authority.ok() && authority.code() != pb::ALREADY_EXISTS) return authority;
  std::vector<std::string> created_names;
  for (const NodeConfig& holder : ListCertificateHolders(config)) {
    std::error_code error;
    if (std::filesystem::exists(files.GetCredentials(holder.name).certificate, error)) continue;
    FIRN_RETURN_IF_ERROR(IssueHolderCertificate(files, config, holder, validity));
    created_names.push_back(holder.name);
  }
  return created_names;
}

Result<std::unique_ptr<Network>> CreateClientNetwork(const ClusterFiles& files, const ClusterConfig& config) {
  const auto factory = ClientNetworkFactory::Create(config, files.GetCredentials(kClientCertificateName));
  FIRN_RETURN_IF_ERROR(factory);
  return factory->CreateNetwork();
}

}  // namespace firn
