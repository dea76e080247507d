#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "rpc/network.h"

namespace firn {

// Of an authority, and the default for the certificates that it issues.
inline constexpr Duration kMaxCertificateValidity = 20 * 365 * 24h;

// What a certificate says about its holder.
struct Identity {
  std::string cluster_id;
  Role role = kClientRole;
  NodeId node = 0;  // 0 for a client.
};

// The PEM files with which a process authenticates itself and its peers.
struct CredentialPaths {
  std::filesystem::path authority_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// ca.crt, NAME.crt and NAME.key in `directory`.
CredentialPaths GetCredentialPaths(const std::filesystem::path& directory, std::string_view name);

// Creates `directory` if it is absent, and a certificate authority in it: ca.crt, and ca.key with mode 0600.
// Fails with ALREADY_EXISTS rather than replace an authority.
Status CreateAuthority(const std::filesystem::path& directory, std::string_view cluster_id);

// Writes NAME.crt, signed by the authority in `directory`, and NAME.key with mode 0600. Replaces existing files.
Result<CredentialPaths> IssueCertificate(const std::filesystem::path& directory, std::string_view name,
                                         const Identity& identity, Duration validity = kMaxCertificateValidity);

// When the certificate or its authority expires, whichever is first.
Result<std::chrono::sys_seconds> ReadExpiryTime(const CredentialPaths& paths);

// A random UUID for ClusterConfig::cluster_id.
std::string GenerateClusterId();

}  // namespace firn
