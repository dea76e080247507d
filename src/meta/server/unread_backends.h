#pragma once

#include "meta/server/leader_core.h"

namespace firn::meta {

// An archive node whose back end may have copies that its catalog lacks, or 0. That is one that does not answer too.
// After the loss of all disks, only those copies show that an empty shard is not a new one.
Task<NodeId> FindNodeWithUnreadBackend(LeaderCore& core);

}  // namespace firn::meta
