#pragma once

#include "archive/volume_store.h"

namespace firn {

// Serves `request` from the volume in `drive`. The caller verifies the content, since only it sees whole objects.
Task<Result<pb::ReadCopiesResponse>> ReadCopies(VolumeStore& store, DriveHandle& drive,
                                                const pb::ReadCopiesRequest& request);

}  // namespace firn
