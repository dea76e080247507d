#pragma once

#include "meta/state/shard_state.h"

// Operations on one inode. Each changes `inode` and its extents, or fails and changes nothing. The caller stores it.
namespace firn::meta {

ErrorCode SetAttributes(ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                        pb::Inode& inode);

ErrorCode CommitWrite(ShardState& state, const pb::Credentials& caller, const pb::CommitWrite& request,
                      pb::Inode& inode);

ErrorCode Allocate(ShardState& state, const pb::Credentials& caller, const pb::Allocate& request, pb::Inode& inode);

ErrorCode SetXattr(ShardState& state, const pb::Credentials& caller, const pb::SetXattr& request, pb::Inode& inode);

// What follows a write or a truncate: a new data_version, times and HSM state.
void RecordContentChange(ShardState& state, const pb::Credentials& caller, pb::Inode& inode);

}  // namespace firn::meta
