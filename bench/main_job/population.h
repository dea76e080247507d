#pragma once

#include "common/result.h"
#include "model.h"
#include "mount_set.h"

namespace firn::campaign {

// Creates the directories below the root of `model`, which must exist.
Status CreateDirectories(const Options& options, const Model& model, const MountSet& mounts);

// Each creates the initial files of one kind and adds them to `model`. Dataset files are spread evenly over the
// directories and the hosts. Each host has a full set of scratch files, which follow the load.
Status CreateDatasetFiles(const Options& options, Model& model, const MountSet& mounts);
Status CreateScratchFiles(const Options& options, Model& model, const MountSet& mounts);

}  // namespace firn::campaign
