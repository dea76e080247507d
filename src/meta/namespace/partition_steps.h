#pragma once

#include "common/xattrs.h"
#include "meta/namespace/plan.h"

// The steps that create, change and remove all partitions of a split directory in one transaction.
namespace firn::meta {

// The FID that such a step locks, or 0 for any other step.
Fid GetPartitionStepFid(const pb::Step& step);

// Any other extended attribute is only in the directory's own inode.
inline bool IsAclChange(const pb::SetXattr& change) {
  return change.name() == kAccessAclName || change.name() == kDefaultAclName;
}

Result<Plan> PlanDirectoryUpdate(const pb::UpdateDirectory& update, const pb::PartitionRange& partitions);
// Extends a plan that removes or replaces a directory to its `partitions`.
Status PlanPartitionRemovals(const pb::PartitionRange& partitions, Plan& plan);

// As CheckSteps and ApplySteps, for a step that has a GetPartitionStepFid.
void CheckPartitionStep(ShardState& state, const pb::Credentials& caller, pb::Step& step,
                        pb::CheckResults& check_results);
void ApplyPartitionStep(ShardState& state, const pb::Step& step);

// Adds to `removals` the hidden partition that `step` removes, if there is one.
void AddPartitionRemoval(const ShardState& state, const pb::Step& step, WallTime now, pb::PartitionRemovals& removals);
// For the deletion record of a split directory.
void MergePartitionRemovals(const pb::PartitionRemovals& removals, pb::Inode& directory);

}  // namespace firn::meta
