#pragma once

#include "meta/coordinator/action_index.h"
#include "meta/leader_context.h"
#include "proto/tiering.pb.h"

namespace firn::meta::hsm {

// Leaves `fid` and `object` unset.
pb::HsmFileStatus DescribeInode(const ShardState& state, const ActionIndex& index, const pb::Inode& inode);

// Answers GetHsmStatus. What it reports is covered by no lease, so that a claim revokes nothing.
Task<Result<pb::GetHsmStatusResponse>> GetHsmStatus(LeaderContext& context, const ActionIndex& index,
                                                    const pb::GetHsmStatusRequest& request);

// `index` must have all actions. Sets name_hint.fid if this shard has that name, and it is still the file's.
Task<Result<pb::ListActionsResponse>> ListActions(LeaderContext& context, const ActionIndex& index,
                                                  const pb::ListActionsRequest& request);

// Sets the oldest_ fields of `status`, in logarithmic time.
void ReportOldestWait(const ShardState& state, const ActionIndex& index, pb::ShardStatus& status);

}  // namespace firn::meta::hsm
