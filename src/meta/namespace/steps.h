#pragma once

#include <vector>

#include "meta/state/shard_state.h"

// Operations that change names are lists of steps, each of which lies on one shard. The same code checks and applies
// them whether they share one log entry or form a cross-shard transaction.
namespace firn::meta {

using Steps = google::protobuf::RepeatedPtrField<pb::Step>;

// When several checks fail, the lowest value is reported, on whichever shard it was found. The order is that of Linux.
enum class ErrorPrecedence : uint32_t {
  kPath,        // A parent is missing, cannot be searched, or is the wrong partition.
  kSourceName,  // The name to remove is not as expected.
  kTargetName,  // The name to add is not as expected.
  kLoop,
  kWriteAccess,
  kSticky,
  kInode,
  kProject,
  kQuota,
};

void RecordError(pb::CheckResults& check_results, ErrorCode error, ErrorPrecedence precedence);

ShardId GetStepShard(const pb::Step& step);

// Adds to `check_results` what `steps` find. If all checks so far have passed, allocates the FID of a new inode and
// stores it in its step.
void CheckSteps(ShardState& state, const pb::Credentials& caller, Steps& steps, pb::CheckResults& check_results);

// What CheckSteps would find for `step`.
pb::CheckResults CheckNameRemoval(const ShardState& state, const pb::Credentials& caller,
                                  const pb::Step::RemoveEntry& step);

// The outcome, once the steps of all shards have been checked.
ErrorCode GetFinalError(pb::CheckResults& check_results);

// Cannot fail: since CheckSteps, the entry's atomicity or an intent has kept the checked state unchanged.
void ApplySteps(ShardState& state, const Steps& steps, const pb::CheckResults& check_results);

// Appends everything that applying `step` may change.
void AppendChangedLeases(const pb::Step& step, std::vector<pb::Lease>& leases);

// Appends everything that the result of checking `step` depends on.
void AppendReadLeases(const pb::Step& step, std::vector<pb::Lease>& leases);

bool IsDirectoryEmpty(const ShardState& state, Fid fid);

}  // namespace firn::meta
