#pragma once

#include "archive/drive_pool.h"
#include "archive/volume_store.h"

namespace firn {

// Serves `request` from the volume in the drive of `lease`, and returns no earlier than the drive could. Ranges that
// are close together take one disk read. The caller verifies the content, since only it sees whole objects.
Task<Result<pb::ReadCopiesResponse>> ReadCopies(VolumeStore& store, DrivePool& drives, DriveLease& lease,
                                                const pb::ReadCopiesRequest& request);

}  // namespace firn
