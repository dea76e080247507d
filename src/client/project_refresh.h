#pragma once

#include "cluster/shard_router.h"

namespace firn {

// Returns the project of `directory`. The shards move a tree to a project in the background, so this first completes
// that move for `directory` and its ancestors. Fails with STALE if `directory` has been removed.
Task<Result<Fid>> RefreshProject(ShardRouter& router, Fid directory, TimePoint deadline);

}  // namespace firn
