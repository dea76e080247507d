#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/config.h"
#include "common/result.h"

namespace firn {

// The TOML form of ClusterConfig; see docs/reference/configuration.md. Errors name the key and its value.

// Parses and validates. Refuses unknown keys. `source_name` starts each error message.
Result<ClusterConfig> ParseConfig(std::string_view text, std::string_view source_name);

std::string FormatConfig(const ClusterConfig& config);
// The [[nodes]] table of `node`, after an empty line.
std::string FormatNodeTable(const NodeConfig& node);
// The configuration `text` with is_removed set for the node `id`, if it is listed. Keeps comments and formatting.
Result<std::string> MarkNodeRemoved(std::string text, NodeId id);
// The same with `path` added to or removed from the disks of the node `id`. Drops the comments inside that list.
Result<std::string> SetDiskListed(std::string text, NodeId id, std::string_view path, bool is_listed);
// Fails unless these edits, and appending the result of FormatNodeTable, leave `text` valid.
Status CheckNodeTablesAreEditable(std::string_view text, std::string_view source_name);

Status ValidateConfig(const ClusterConfig& config);
Status ValidateNode(const NodeConfig& node);
Status ValidateDisks(const NodeConfig& node);

// "meta", "data", "archive", "mover" or "client".
std::string_view GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses HOST:PORT or [IPV6_ADDRESS]:PORT.
Result<HostAndPort> ParseAddress(std::string_view address);

}  // namespace firn
