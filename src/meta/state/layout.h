#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "meta/state/shard_state.h"

// A file's extents. Functions that change them increase layout_generation in `inode`; the caller stores the inode.
// Their work does not grow with the file's number of extents; see meta/state/extent_store.h.
namespace firn::meta {

struct FileRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The layout from `offset`, with at most `max_extent_count` extents. Fails with CORRUPTED if the store lacks one.
Result<pb::Layout> ReadLayout(const ShardState& state, const pb::Inode& inode, uint64_t offset, int max_extent_count);

// Whether one of `ranges` has resident or released data.
bool HasData(const ShardState& state, const pb::Inode& inode, std::vector<FileRange> ranges);

// Whether the content of `fid` needs one of `chunks`, which all have records. A discarded extent keeps such a record
// too, so this may read the whole layout.
bool UsesAnyChunk(const ShardState& state, Fid fid, const std::set<ChunkId>& chunks);

// Sets chunk_length in `extents`, which include all that was written to their chunks.
void SetChunkLengths(const ShardState& state, std::vector<pb::Extent>& extents);

// Puts `extents`, which include all that was written to their chunks, on top of the layout and of each other. Does not
// change the size. Returns whether they have replaced resident or released data.
bool OverwriteRanges(ShardState& state, pb::Inode& inode, std::vector<pb::Extent> extents);

// Overwrites the bytes that the layout still maps as the sorted, disjoint `sources` do with the same bytes of `copies`.
void RelocateExtents(ShardState& state, pb::Inode& inode, const std::vector<pb::Extent>& sources,
                     const std::vector<pb::Extent>& copies);

// The number of extents that one step of FillReleasedRange may add in this entry.
size_t GetFillLimit(const ShardState& state);

// One step of a restore's swap. The sorted, disjoint `extents` are the archive copy's data in [begin, released_length).
// Lowers released_length, as far toward `begin` as the entry's budget allows, and fills the gaps that it passes.
// Returns the chunk of the lowest part that it has added. The caller clears is_released.
std::optional<ChunkId> FillReleasedRange(ShardState& state, pb::Inode& inode, std::vector<pb::Extent> extents,
                                         uint64_t begin);

// Lowers released_length past the extents that cover its end, so that a file that is overwritten completely no longer
// counts as released. Queues a cleanup for what exceeds the entry's extent budget.
void ShortenReleasedRange(ShardState& state, pb::Inode& inode);

// Make [begin, end) read as zeros, or remove all extents from `offset` on. They change neither the size nor
// released_length.
void PunchHole(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end);
void RemoveExtentsFrom(ShardState& state, pb::Inode& inode, uint64_t offset);

}  // namespace firn::meta
