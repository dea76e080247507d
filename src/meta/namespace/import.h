#pragma once

#include "meta/state/shard_state.h"

namespace firn::meta {

// Creates the released stubs of `request`, and adds one item for each to `response`. On an error it changes nothing.
ErrorCode ImportFiles(ShardState& state, const pb::Credentials& caller, const pb::Import& request,
                      pb::MutateResponse& response);

}  // namespace firn::meta
