#pragma once

#include "cluster/service.h"
#include "common/function.h"

// A replica whose store has lost records can fail an invariant before a state check finds it, and again at each start.
// See journal/state-checks.md.
namespace firn::meta {

// Runs `action`, which loads the state at `index` of `group`'s log or applies that entry. If it fails an invariant, the
// store records `index` before the process aborts.
void RunRecordingFailure(const Environment& environment, ShardId group, uint64_t index, FunctionRef<void()> action);

// For a store that is not open. Discards it if it has recorded a failure, and a majority of `voters` without this node
// has applied that entry. An entry that aborts every replica therefore discards nothing. Returns whether it did.
Task<Result<bool>> DiscardStoreIfFailedAlone(const Environment& environment, Network& network, ShardId group,
                                             std::vector<NodeId> voters);

}  // namespace firn::meta
