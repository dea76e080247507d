#pragma once

#include <map>

#include "cluster/shard_router.h"
#include "common/usage.h"

namespace firn {

struct ShardUsage {
  std::map<Account, Usage> accounts;          // Those with usage.
  std::map<Account, pb::QuotaLimits> limits;  // Only from the first shard.
  std::optional<uint32_t> counted_percent;    // Set while the shard's first count is incomplete.
};

// Reads the shard's counters. Pages of 4,096 accounts are not one snapshot.
Task<Result<ShardUsage>> FetchShardUsage(ShardRouter& router, ShardId shard);

// The sum over all shards. It waits a few seconds for a shard's first count, and then fails with UNAVAILABLE.
Task<Result<ShardUsage>> FetchClusterUsage(ShardRouter& router);

// Waits, without a timeout while the shards answer, until every inode is in the project of its directory.
Task<Status> WaitForPropagations(ShardRouter& router);

// Waits until all shards enforce the current limits.
Task<Status> WaitForQuotas(ShardRouter& router);

}  // namespace firn
