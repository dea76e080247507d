#pragma once

#include "backup/context.h"

namespace firn::backup {

// Marks the generation of each shard as confirmed, which ends the retention on the storage nodes. Returns whether any
// shard has been restored or rolled back.
Task<Result<bool>> ConfirmRecovery(Network& network, const ClusterConfig& config);

}  // namespace firn::backup
