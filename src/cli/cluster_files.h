#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/config.h"
#include "runtime/certificates.h"

namespace firn {

// The certificate that mounts and administrators' commands use.
inline constexpr std::string_view kClientCertificateName = "client";

// The location of a cluster's configuration and certificates.
struct ClusterFiles {
  std::string config_path;
  std::string certificate_directory;  // Empty for `certificates` next to the configuration.

  std::filesystem::path GetCertificateDirectory() const;
  CredentialPaths GetCredentials(std::string_view name) const;
};

// The nodes that are not removed, and the holder of the client certificate.
std::vector<NodeConfig> ListCertificateHolders(const ClusterConfig& config);

// Fails if the certificate of `node` would have the name of the client certificate.
Status CheckNameIsNotReserved(const NodeConfig& node);

// Creates or replaces the certificate and the key of `holder`.
Status IssueHolderCertificate(const ClusterFiles& files, const ClusterConfig& config, const NodeConfig& holder,
                              Duration validity = kMaxCertificateValidity);

// Creates the authority unless it exists, and a certificate for each node and for clients unless it exists. Returns
// the names of the new certificates.
Result<std::vector<std::string>> CreateMissingCertificates(const ClusterFiles& files, const ClusterConfig& config,
                                                           Duration validity = kMaxCertificateValidity);

// A network with the client certificate, on the current event loop.
Result<std::unique_ptr<Network>> CreateClientNetwork(const ClusterFiles& files, const ClusterConfig& config);

}  // namespace firn
