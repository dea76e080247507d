#include "meta/state/layout.h"

#include <algorithm>
#include <limits>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/extents.h"

namespace firn::meta {
namespace {

constexpr uint64_t kMaxOffset = std::numeric_limits<uint64_t>::max();

uint64_t GetEnd(const pb::Extent& extent) { return extent.offset() + extent.length(); }

// Extents are keyed by their end, so a forward scan starts with the one that contains `offset`.
void ScanExtents(const ShardState& state, const pb::Inode& inode, uint64_t offset,
                 FunctionRef<bool(pb::Extent&)> visitor) {
  if (inode.extent_count() == 0 || offset == kMaxOffset) return;
  const Fid fid = inode.attributes().fid();
  state.Scan(MakeKey(Table::kExtent, fid, offset + 1), GetPrefixEnd(MakeKey(Table::kExtent, fid)),
             [visitor](std::string_view /*key*/, std::string_view value) {
               auto extent = ParseStored<pb::Extent>(value);
               return visitor(extent);
             });
}

std::vector<pb::Extent> FindOverlappingExtents(const ShardState& state, const pb::Inode& inode, uint64_t begin,
                                               uint64_t end) {
  std::vector<pb::Extent> extents;
  ScanExtents(state, inode, begin, [&](pb::Extent& extent) {
    if (extent.offset() >= end) return false;
    extents.push_back(std::move(extent));
    return true;
  });
  return extents;
}

// `sign` is 1 for an extent that is added, and -1 for one that is removed.
void CountExtent(ShardState& state, pb::Inode& inode, const pb::Extent& extent, int sign) {
  const int64_t delta = sign * static_cast<int64_t>(extent.length());
  inode.set_extent_count(inode.extent_count() + sign);
  if (IsHoleExtent(extent)) return;
  inode.set_resident_bytes(inode.resident_bytes() + delta);
  pb::ShardCounters& counters = state.mutable_counters();
  counters.set_resident_bytes(counters.resident_bytes() + delta);
  if (extent.has_chunk()) {
    state.AddChunkReferences(ChunkId::FromProto(extent.chunk()), sign);
  } else {
    counters.set_inline_bytes(counters.inline_bytes() + delta);
  }
}

// Stores the part of `extent` that lies in [begin, end), if there is one.
void InsertPart(ShardState& state, pb::Inode& inode, pb::Extent extent, uint64_t begin, uint64_t end) {
  if (!ClipExtent(extent, begin, end)) return;
  state.Put(MakeKey(Table::kExtent, inode.attributes().fid(), GetEnd(extent)), extent.SerializeAsString());
  CountExtent(state, inode, extent, 1);
}

void RemoveRange(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end) {
  for (const pb::Extent& extent : FindOverlappingExtents(state, inode, begin, end)) {
    state.Delete(MakeKey(Table::kExtent, inode.attributes().fid(), GetEnd(extent)));
    CountExtent(state, inode, extent, -1);
    InsertPart(state, inode, extent, 0, begin);
    InsertPart(state, inode, extent, end, kMaxOffset);
  }
}

void IncreaseGeneration(pb::Inode& inode) {
  inode.mutable_attributes()->set_layout_generation(inode.attributes().layout_generation() + 1);
}

// A missing extent would read as a hole, so the gaps in `layout` must fit into the bytes that the inode counts as such.
bool HasAllExtents(const pb::Inode& inode, const pb::Layout& layout) {
  const bool is_whole = layout.begin() == 0 && layout.end() == kMaxOffset;
  if (is_whole && std::cmp_less(layout.extents_size(), inode.extent_count())) return false;
  const uint64_t size = inode.attributes().size();
  uint64_t max_resident_bytes = std::min(size, layout.begin()) + (size - std::min(size, layout.end()));
  for (const pb::Extent& extent : layout.extents()) {
    if (!IsHoleExtent(extent)) max_resident_bytes += GetEnd(extent) - std::max(extent.offset(), layout.begin());
  }
  return max_resident_bytes >= inode.resident_bytes();
}

}  // namespace

Result<pb::Layout> ReadLayout(const ShardState& state, const pb::Inode& inode, uint64_t offset, int max_extent_count) {
  pb::Layout layout;
  layout.set_begin(offset);
  layout.set_end(kMaxOffset);
  layout.set_released_length(inode.released_length());
  ScanExtents(state, inode, offset, [&](pb::Extent& extent) {
    if (layout.extents_size() == max_extent_count) {
      layout.set_end(extent.offset());
      return false;
    }
    *layout.add_extents() = std::move(extent);
    return true;
  });
  if (HasAllExtents(inode, layout)) return layout;
  const std::string message = fmt::format("this node's store of shard {} lacks extents of FID {:#x} from offset {} on",
                                          state.shard(), inode.attributes().fid(), offset);
  spdlog::error("{}", message);
  return Status(pb::CORRUPTED, message);
}

bool HasData(const ShardState& state, const pb::Inode& inode, uint64_t begin, uint64_t end) {
  if (begin >= inode.attributes().size()) return false;
  return begin < inode.released_length() || !FindOverlappingExtents(state, inode, begin, end).empty();
}

void OverwriteRange(ShardState& state, pb::Inode& inode, const pb::Extent& extent) {
  RemoveRange(state, inode, extent.offset(), GetEnd(extent));
  InsertPart(state, inode, extent, 0, kMaxOffset);
  IncreaseGeneration(inode);
}

void FillReleasedRange(ShardState& state, pb::Inode& inode, const std::vector<pb::Extent>& extents) {
  // One scan for all: each scan steps over the deletion markers that the release left for the whole file.
  const std::vector<pb::Extent> written_extents = FindOverlappingExtents(state, inode, 0, inode.released_length());
  for (const pb::Extent& extent : extents) {
    const uint64_t end = std::min(GetEnd(extent), inode.released_length());
    uint64_t gap_begin = extent.offset();
    auto written = std::ranges::upper_bound(written_extents, gap_begin, {}, GetEnd);
    for (; written != written_extents.end() && written->offset() < end; ++written) {
      InsertPart(state, inode, extent, gap_begin, written->offset());
      gap_begin = GetEnd(*written);
    }
    InsertPart(state, inode, extent, gap_begin, end);
  }
  for (const pb::Extent& written : written_extents) {
    if (IsHoleExtent(written)) RemoveRange(state, inode, written.offset(), GetEnd(written));
  }
  IncreaseGeneration(inode);
}

void ShortenReleasedRange(ShardState& state, pb::Inode& inode) {
  while (inode.released_length() != 0) {
    const uint64_t last_offset = inode.released_length() - 1;
    const std::vector<pb::Extent> extents = FindOverlappingExtents(state, inode, last_offset, last_offset + 1);
    if (extents.empty()) return;
    inode.set_released_length(extents[0].offset());
    if (IsHoleExtent(extents[0])) RemoveRange(state, inode, extents[0].offset(), GetEnd(extents[0]));
  }
  inode.mutable_attributes()->set_is_released(false);
}

void PunchHole(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end) {
  RemoveRange(state, inode, begin, end);
  pb::Extent hole;
  hole.set_length(inode.released_length());
  InsertPart(state, inode, hole, begin, end);
  IncreaseGeneration(inode);
}

void RemoveExtentsFrom(ShardState& state, pb::Inode& inode, uint64_t offset) {
  RemoveRange(state, inode, offset, kMaxOffset);
  IncreaseGeneration(inode);
}

}  // namespace firn::meta
