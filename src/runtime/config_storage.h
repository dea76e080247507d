#pragma once

#include <filesystem>

#include "cluster/config_file.h"

namespace firn {

// Reads, parses and validates.
Result<ClusterConfig> LoadConfig(const std::filesystem::path& path);

// Validates `config`, then replaces `path` atomically and durably.
Status SaveConfig(const ClusterConfig& config, const std::filesystem::path& path);

}  // namespace firn
