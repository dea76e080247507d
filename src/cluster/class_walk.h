#pragma once

#include "cluster/shard_router.h"
#include "proto/class.pb.h"

namespace firn {

// Has the shards sweep each directory of the tree of request.root, without the trees of other classes in `registry`.
// `handle_response` gets each response, whose due files have their paths below the root. A shard that fails is skipped
// from then on, and the result is the first error. The memory depends on the depth of the tree, not on its width.
Task<Status> WalkClassTree(ShardRouter& router, const pb::ClassRegistry& registry, pb::SweepRequest request,
                           Function<Task<>(pb::SweepResponse&)> handle_response);

}  // namespace firn
