#pragma once

#include "meta/state/shard_state.h"

// Keeps a commit of buffered writes from replacing what another client has stored since; see pb::ChangeHistory.
namespace firn::meta {

// Precedes the commit in `command`. Removes from it the bytes that other clients than `client_id` have replaced since
// its base_data_version. Returns false if they may have changed a range of it in a way that does not allow that.
bool RemoveOvertakenBytes(const ShardState& state, pb::MutateCommand& command, uint64_t client_id,
                          const pb::Inode& inode);

// Whether the history of `inode` has room for each range of `commit` while a late commit is expected.
bool CanRecordExactRanges(const pb::Inode& inode, const pb::CommitWrite& commit);

// The base_data_version for the part of a write at `offset`, whose bytes from `begin` on were committed up to
// `data_version`. Changes that do not depend on those bytes can be ordered before the whole write. With
// `was_protected`, the merged changes of several clients are known not to overlap those bytes.
uint64_t GetBaseOfWritePart(const pb::Inode& inode, uint64_t client_id, uint64_t data_version, uint64_t begin,
                            uint64_t offset, bool was_protected);

// Follows a successful commit, truncation or allocation of `inode`, which had `old_size` and `old_data_version`.
void UpdateChangeHistory(const pb::MutateCommand& command, uint64_t client_id, uint64_t old_size,
                         uint64_t old_data_version, pb::Inode& inode);

}  // namespace firn::meta
