#pragma once

#include <filesystem>
#include <memory>

#include "archive/spool/volume_backend.h"
#include "cluster/service.h"

namespace firn {

// The back end that `node` selects, or null for the simulated library. Paths are relative to `root_directory`.
Result<std::unique_ptr<VolumeBackend>> CreateBackend(const NodeConfig& node, std::filesystem::path root_directory);

// Starts an archive node with the back end of its configuration.
Task<Result<std::unique_ptr<Service>>> StartConfiguredArchiveServer(Environment& environment);

}  // namespace firn
