#pragma once

#include <cstdint>
#include <vector>

#include "meta/state/shard_state.h"

// A file's extents. Functions that change them increase layout_generation in `inode`; the caller stores the inode.
namespace firn::meta {

// The layout from `offset`, with at most `max_extent_count` extents. Fails with CORRUPTED if the store lacks one.
Result<pb::Layout> ReadLayout(const ShardState& state, const pb::Inode& inode, uint64_t offset, int max_extent_count);

// Whether [begin, end) has resident or released data.
bool HasData(const ShardState& state, const pb::Inode& inode, uint64_t begin, uint64_t end);

// Puts `extent` on top of the layout. Does not change the size.
void OverwriteRange(ShardState& state, pb::Inode& inode, const pb::Extent& extent);

// Adds the parts of the disjoint `extents` that are below released_length and that no extent covers: the restore's half
// of the layout swap. The caller then clears released_length and is_released.
void FillReleasedRange(ShardState& state, pb::Inode& inode, const std::vector<pb::Extent>& extents);

// Lowers released_length past the extents that cover its end, so that a file that is overwritten completely no longer
// counts as released.
void ShortenReleasedRange(ShardState& state, pb::Inode& inode);

// Make [begin, end) read as zeros, or remove all extents from `offset` on. They change neither the size nor
// released_length.
void PunchHole(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end);
void RemoveExtentsFrom(ShardState& state, pb::Inode& inode, uint64_t offset);

}  // namespace firn::meta
