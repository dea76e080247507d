#pragma once

#include "meta/state/shard_state.h"

namespace firn::meta {

// Continues the cleanup that is queued for `fid`, within the entry's extent budget.
void CleanLayout(ShardState& state, Fid fid);

}  // namespace firn::meta
