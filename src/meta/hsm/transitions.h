#pragma once

#include "meta/hsm/records.h"

// The coordinator's part of the replicated state machine. Deterministic; runs on every replica.
namespace firn::meta::hsm {

// Applies command.mutation().hsm(), and adds one item for each file to `response`.
void ApplyRequest(ShardState& state, const pb::MutateCommand& command, pb::MutateResponse& response);

// Applies the flags of `file` to `inode`, which the caller stores.
ErrorCode ChangeFlags(const ShardState& state, const pb::Credentials& caller, const pb::PinLimits& pin_limits,
                      const pb::HsmFile& file, pb::Inode& inode);

// Queues or joins the restore of the released file `inode`, which the caller stores. Returns the id of that action, or
// 0 if the file has no released data and so is resident now.
uint64_t StartRestore(ShardState& state, pb::Inode& inode, uint32_t uid, const pb::HsmFile& file, RestoreCause cause);

// Removes the pins of `fid` that `predicate` selects. With its last pin, cancels a restore that only staging requests
// have asked for.
void UnpinFile(ShardState& state, Fid fid, FunctionRef<bool(const pb::Pin&)> predicate);

// Applies a command that the Coordinator proposed.
void ApplyCommand(ShardState& state, const pb::HsmCommand& command, pb::HsmResult& result);

void ApplyPolicyCommand(ShardState& state, const pb::PolicyCommand& command);

// A write or a truncate has changed `inode`: data_version has increased, and is_released may have become false. The
// caller stores the inode.
void HandleContentChange(ShardState& state, pb::Inode& inode);

// The link count of the regular file `inode` has reached 0. Cancels its action, frees its temporary file and writes
// its purge record. The caller stores the inode, which keeps is_released and released_length.
void HandleLastUnlink(ShardState& state, pb::Inode& inode);

// For fsck: disagreements between `inode` and the coordinator's tables.
std::vector<std::string> FindInconsistencies(const ShardState& state, const pb::Inode& inode);

// For fsck: the temporary files that no running attempt owns.
uint64_t CountLeakedTemporaryFiles(const ShardState& state);

}  // namespace firn::meta::hsm
