#pragma once

#include <map>
#include <set>

#include "cluster/shard_router.h"
#include "proto/common.pb.h"

namespace firn {

// Those objects of `ids` that a file names or an undelete can recover, with their current locations. `timeout` applies
// to each request.
Task<Result<std::map<ObjectId, pb::ArchiveObject>>> FetchObjects(ShardRouter& router, std::set<ObjectId> ids,
                                                                 Duration timeout);

}  // namespace firn
