#pragma once

#include "meta/txn/intent_table.h"

// The state machine's transitions for quotas and projects.
namespace firn::meta::quota {

// Returns the intent that has kept the command from finishing, or 0. It may be repeated.
uint64_t ApplyCommand(ShardState& state, const IntentTable& intents, const pb::QuotaCommand& command);

ErrorCode SetQuota(ShardState& state, const pb::Credentials& caller, const pb::SetQuota& request);

// The caller stores `inode`.
ErrorCode SetProject(ShardState& state, const pb::Credentials& caller, const pb::SetProject& request, pb::Inode& inode);

// The read of `inode` on which an Inherit command is conditional.
pb::QuotaCommand::Inherit MakeInheritCondition(const pb::Attributes& inode);

}  // namespace firn::meta::quota
