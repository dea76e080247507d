#pragma once

#include <memory>

#include "archive/simulated/volume_files.h"
#include "archive/volume_device.h"
#include "cluster/config.h"

namespace firn {

// A tape library whose volumes are files on `disk`, and whose drives take the times that `config` gives.
std::unique_ptr<VolumeDevice> CreateSimulatedLibrary(const ClusterConfig& config, size_t drive_count, Disk& disk,
                                                     VolumeDirectoryOwner owner);

}  // namespace firn
