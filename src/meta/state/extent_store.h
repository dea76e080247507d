#pragma once

#include <cstdint>
#include <limits>

#include "meta/state/shard_state.h"

// The records of a file's extents, and the counts that follow from them. The caller stores the inode.
//
// A log entry cannot delete any number of records. It discards a range instead: the range continues in a new, empty
// layer, which is a key range of its own. CleanExtents later deletes the discarded records, and then moves those of the
// other layers back to layer 0. No record crosses the end of a segment or of a discarded range; see pb::LayoutCleanup.
namespace firn::meta {

inline constexpr uint64_t kMaxOffset = std::numeric_limits<uint64_t>::max();

// Visits in order the current extents that end in (offset, max_end]. The visitor must not write.
void ScanExtents(const ShardState& state, const pb::Inode& inode, uint64_t offset, uint64_t max_end,
                 FunctionRef<bool(pb::Extent&)> visitor);

// Stores the part of `extent` that lies in [begin, end), if there is one. No current extent may overlap it.
void InsertPart(ShardState& state, pb::Inode& inode, const pb::Extent& extent, uint64_t begin, uint64_t end);
void EraseExtent(ShardState& state, pb::Inode& inode, const pb::Extent& extent);

// Removes the extents of [begin, end) without reading them. None may cross `begin` or `end`. resident_bytes includes
// them until RecountResidentBytes or CleanExtents subtracts them.
void DiscardRange(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end);

// Makes resident_bytes exact if the file has few current extents.
void RecountResidentBytes(ShardState& state, pb::Inode& inode);

// An upper bound of the discarded bytes that resident_bytes includes.
uint64_t GetMaxOvercount(const pb::Inode& inode);

// Makes the leader propose Command.clean_layouts for `fid`.
void QueueLayoutCleanup(ShardState& state, Fid fid);

// Continues the work of inode.layout_cleanup within the entry's extent budget, and clears that field at its end.
void CleanExtents(ShardState& state, pb::Inode& inode);

}  // namespace firn::meta
