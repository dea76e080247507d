#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "rpc/network.h"

namespace firn {

inline constexpr std::string_view kAuthorityName = "ca";

// Of an authority, and the default for the certificates that it issues.
inline constexpr Duration kMaxCertificateValidity = 20 * 365 * 24h;

// What a certificate says about its holder.
struct Identity {
  std::string cluster_id;
  Role role = kClientRole;
  NodeId node = 0;  // 0 for a client.

  bool operator==(const Identity&) const = default;
};

// The PEM files with which a process authenticates itself and its peers.
struct CredentialPaths {
  std::filesystem::path authority_certificate;  // Holds all trusted authorities.
  std::filesystem::path certificate;
  std::filesystem::path private_key;

  auto operator<=>(const CredentialPaths&) const = default;
};

// ca.crt, NAME.crt and NAME.key in `directory`.
CredentialPaths GetCredentialPaths(const std::filesystem::path& directory, std::string_view name);

// Creates `directory` if it is absent, and a certificate authority in it: ca.crt, and ca.key with mode 0600.
// Fails with ALREADY_EXISTS rather than replace an authority.
Status CreateAuthority(const std::filesystem::path& directory, std::string_view cluster_id);

// Appends a new authority to ca.crt, and replaces ca.key with its key. The old authorities stay trusted.
Status AddAuthority(const std::filesystem::path& directory, std::string_view cluster_id);

// Leaves only the authority of ca.key in ca.crt. Fails unless it has issued the certificates of all `holder_names`.
Status RemoveOldAuthorities(const std::filesystem::path& directory, const std::vector<std::string>& holder_names);

// Writes NAME.crt, signed with ca.key in `directory`, and NAME.key with mode 0600. Replaces existing files.
Result<CredentialPaths> IssueCertificate(const std::filesystem::path& directory, std::string_view name,
                                         const Identity& identity, Duration validity = kMaxCertificateValidity);

// When the certificate or its authority expires, whichever is first.
Result<std::chrono::sys_seconds> ReadExpiryTime(const CredentialPaths& paths);

// A random UUID for ClusterConfig::cluster_id.
std::string GenerateClusterId();

}  // namespace firn
