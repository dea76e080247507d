#pragma once

#include <optional>

#include "meta/state/shard_state.h"

// Operations on one inode. Each changes `inode` and its extents, or fails and changes nothing. The caller stores it.
namespace firn::meta {

// With `has_other_writer`, a truncation to the current size changes the content too: it removes buffered writes.
ErrorCode SetAttributes(ShardState& state, const pb::Credentials& caller, const pb::SetAttributes& request,
                        pb::Inode& inode, bool has_other_writer = false);

ErrorCode CommitWrite(ShardState& state, const pb::Credentials& caller, const pb::CommitWrite& request,
                      pb::Inode& inode);

ErrorCode Allocate(ShardState& state, const pb::Credentials& caller, const pb::Allocate& request, pb::Inode& inode);

ErrorCode SetXattr(ShardState& state, const pb::Credentials& caller, const pb::SetXattr& request, pb::Inode& inode);

// The mode without the privilege bits that a change by `caller` removes.
uint32_t GetUnprivilegedMode(const ShardState& state, const pb::Credentials& caller, const pb::Attributes& attributes);

// The time of the current entry's change of `attributes`.
WallTime GetChangeTime(const ShardState& state, const pb::Attributes& attributes);

// What follows every call that may change the content: new times and, unless `caller` is root, no privilege bits.
void RecordModification(const ShardState& state, const pb::Credentials& caller, pb::Attributes& attributes,
                        std::optional<WallTime> write_time = std::nullopt);

// The same with a new data_version and HSM state, for a call that has changed the content. `is_append` tells that the
// file was not empty, and that all its earlier data is unchanged.
void RecordContentChange(ShardState& state, const pb::Credentials& caller, pb::Inode& inode, bool is_append = false,
                         std::optional<WallTime> write_time = std::nullopt);

}  // namespace firn::meta
