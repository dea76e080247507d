#pragma once

#include <map>

#include "meta/namespace/steps.h"

namespace firn::meta {

// Call after CheckSteps. Sets exceeds_target_project if `steps` move an inode into a project that has no space for it
// beside the inodes that `intents` move there, whose usage moves only at their commit. For a rename that replaces a
// file, it then also sets excess_bytes.
void CheckPreparedProjectMoves(const ShardState& state, const std::map<uint64_t, pb::PrepareRequest>& intents,
                               const Steps& steps, pb::CheckResults& check_results);

}  // namespace firn::meta
