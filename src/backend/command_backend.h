#pragma once

#include <filesystem>
#include <memory>

#include "archive/spool/volume_backend.h"
#include "cluster/config.h"

namespace firn {

// A back end that runs `node.archive.command` for each call; see docs/operators/archive.md. Paths are relative to
// `root_directory`. Fails with INVALID_ARGUMENT if the program cannot be executed.
Result<std::unique_ptr<VolumeBackend>> CreateCommandBackend(const NodeConfig& node,
                                                            std::filesystem::path root_directory);

}  // namespace firn
