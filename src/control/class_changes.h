#pragma once

#include "cluster/shard_router.h"
#include "proto/class.pb.h"

namespace firn {

inline constexpr int kMaxClassCount = 64;
inline constexpr int kMaxClassRootCount = 1024;

Task<Result<pb::ClassRegistry>> FetchClassRegistry(ShardRouter& router);

// Returns 0 if `directory` does not exist.
Task<Result<Fid>> FetchParentDirectory(ShardRouter& router, Fid directory);

Status MakeMissingClassError(std::string_view name);

// Sets, removes, applies or unapplies a class, and returns once all shards have the result. Each apply, and each set
// that changes the policy, restarts the period of expiry.
Task<Status> ChangeClasses(ShardRouter& router, Fid directory, pb::ClassJob job);

}  // namespace firn
