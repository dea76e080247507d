#pragma once

#include <vector>

#include "cluster/shard_router.h"
#include "proto/control.pb.h"

// Calls on existing staging requests. They check no permission.
namespace firn {

// Fails with NOT_SUPPORTED if the cluster's feature level has no staging requests.
Task<Status> CheckStagingLevel(ShardRouter& router);

// The one request that matches `filter`, which has a name. Fails with NOT_FOUND, or with INVALID_ARGUMENT if several
// users have that name.
Task<Result<pb::StageRecord>> FindStage(ShardRouter& router, pb::StageFilter filter);

// Omits the requests that are not committed or have ended. Takes at most kMaxStageKeysPerCall records.
Task<Result<std::vector<pb::StageStatus>>> GetStageStatuses(ShardRouter& router, std::vector<pb::StageRecord> records);

// Returns once the request is ready or has failed, and outlasts any outage. Fails with NOT_FOUND if the request ends.
Task<Result<pb::StageStatus>> WaitForStage(ShardRouter& router, pb::StageRecord record, pb::JobProgress& progress);

// Waits until the shards have queued the request's restores or, if it has ended, removed its pins. Does not wait for a
// shard that is down, which does the same by itself later.
Task<> SyncStageShares(ShardRouter& router, pb::StageRecord record);

// Ends the request. Succeeds if it has ended already.
Task<Status> ReleaseStage(ShardRouter& router, pb::StageRecord record);

}  // namespace firn
