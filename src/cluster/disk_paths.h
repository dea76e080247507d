#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/config.h"

// The paths of a data node's disks, which are absolute or relative to its data directory.
namespace firn {

inline constexpr std::string_view kDataDirectoryPath = ".";
inline constexpr size_t kMaxDiskCount = 1024;  // Of one node.

Status ValidateDiskPath(std::string_view path);
// The one spelling by which a disk is known. Does not follow symbolic links.
std::string NormalizeDiskPath(std::string_view path);
// The normalized NodeConfig::disks, or the data directory if that is empty.
std::vector<std::string> ListDiskPaths(const NodeConfig& node);

}  // namespace firn
