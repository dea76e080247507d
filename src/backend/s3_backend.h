#pragma once

#include <filesystem>
#include <memory>

#include "archive/spool/volume_backend.h"
#include "cluster/config.h"

namespace firn {

// A back end in the bucket that `node.archive` names; see docs/operators/archive.md. Paths are relative to
// `root_directory`. Fails with INVALID_ARGUMENT if the credentials cannot be read.
Result<std::unique_ptr<VolumeBackend>> CreateS3Backend(const NodeConfig& node, std::filesystem::path root_directory);

}  // namespace firn
