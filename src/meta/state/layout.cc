#include "meta/state/layout.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/command_rules.h"
#include "common/extents.h"
#include "common/limits.h"
#include "meta/state/extent_store.h"

namespace firn::meta {
namespace {

// The extents that each range of a request may handle without the entry's budget.
constexpr int kFreeExtentCount = 16;

// A scan passes this many extents between two ranges before it seeks. A seek can cost as much as all the deletion
// markers after it, so a request must not make one for each range.
constexpr int kMaxPassedExtentCount = 32;

// The highest end of an extent that starts below `end`. A scan that went further would step over deletion markers.
uint64_t GetMaxExtentEnd(const pb::Inode& inode, uint64_t end) {
  if (end == kMaxOffset) return end;
  return std::min(inode.attributes().size(), std::max(end + kMaxChunkSize, inode.released_length()));
}

// Sorts `ranges`, and joins those that overlap or touch.
std::vector<FileRange> MergeRanges(std::vector<FileRange> ranges) {
  std::ranges::sort(ranges, {}, &FileRange::begin);
  std::vector<FileRange> merged;
  for (const FileRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.begin) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

std::vector<FileRange> GetRanges(const std::vector<pb::Extent>& extents) {
  std::vector<FileRange> ranges;
  ranges.reserve(extents.size());
  for (const pb::Extent& extent : extents) ranges.push_back({extent.offset(), GetEnd(extent)});
  return MergeRanges(std::move(ranges));
}

// Visits, in order and once, each extent that overlaps the sorted, disjoint `ranges`, with the first such range. The
// visitor returns the offset at which to continue, which is at least the extent's end.
void ScanRanges(const ShardState& state, const pb::Inode& inode, const std::vector<FileRange>& ranges,
                FunctionRef<uint64_t(pb::Extent&, const FileRange&)> visitor) {
  if (ranges.empty()) return;
  const uint64_t max_end = GetMaxExtentEnd(inode, ranges.back().end);
  auto range = ranges.begin();
  for (uint64_t offset = range->begin; offset < max_end;) {
    int passed_count = 0;
    ScanExtents(state, inode, std::exchange(offset, kMaxOffset), max_end, [&](pb::Extent& extent) {
      while (range != ranges.end() && range->end <= extent.offset()) ++range;
      if (range == ranges.end()) return false;
      const uint64_t end = GetEnd(extent);
      uint64_t next_offset = end;
      if (end > range->begin) {
        passed_count = 0;
        next_offset = visitor(extent, *range);
      } else if (++passed_count == kMaxPassedExtentCount) {
        next_offset = range->begin;
      }
      if (next_offset != end) offset = next_offset;
      return next_offset == end && end < ranges.back().end;
    });
  }
}

// The first `max_count` extents that overlap the sorted, disjoint `ranges`.
std::vector<pb::Extent> FindExtents(const ShardState& state, const pb::Inode& inode,
                                    const std::vector<FileRange>& ranges, size_t max_count = SIZE_MAX) {
  std::vector<pb::Extent> extents;
  ScanRanges(state, inode, ranges, [&](pb::Extent& extent, const FileRange& /*range*/) {
    extents.push_back(std::move(extent));
    return extents.size() < max_count ? GetEnd(extents.back()) : kMaxOffset;
  });
  return extents;
}

// Stores the parts of `extent` outside the sorted, disjoint `ranges`. Returns their length.
uint64_t InsertUncoveredParts(ShardState& state, pb::Inode& inode, const pb::Extent& extent,
                              const std::vector<FileRange>& ranges) {
  uint64_t length = 0;
  auto range = std::ranges::upper_bound(ranges, extent.offset(), {}, &FileRange::end);
  for (uint64_t begin = extent.offset(); begin < GetEnd(extent); begin = (range++)->end) {
    const uint64_t end = std::clamp(range == ranges.end() ? kMaxOffset : range->begin, begin, GetEnd(extent));
    InsertPart(state, inode, extent, begin, end);
    length += end - begin;
    if (range == ranges.end()) break;
  }
  return length;
}

void AddReplacedBytes(const ShardState& state, pb::Inode& inode, uint64_t byte_count) {
  if (!rules::kReplacedBytesAreCounted.AppliesTo(state.entry_version())) return;
  const uint64_t total = std::min(kMaxFileSize, inode.attributes().replaced_bytes() + byte_count);
  inode.mutable_attributes()->set_replaced_bytes(inode.resident_bytes() == 0 ? 0 : total);
}

// `ranges` are sorted and disjoint. All reads precede the first write, whose deletion marker they would step over.
// Returns whether the ranges had an extent.
bool RemoveRanges(ShardState& state, pb::Inode& inode, const std::vector<FileRange>& ranges) {
  std::vector<pb::Extent> extents;
  std::vector<FileRange> discarded_ranges;
  const FileRange* counted_range = nullptr;
  int covered_count = 0;
  ScanRanges(state, inode, ranges, [&](pb::Extent& extent, const FileRange& range) {
    if (std::exchange(counted_range, &range) != &range) covered_count = 0;
    const bool is_covered = range.begin <= extent.offset() && GetEnd(extent) <= range.end;
    if (is_covered && ++covered_count > kFreeExtentCount && !state.TakeExtentBudget()) {
      discarded_ranges.push_back({extent.offset(), range.end});
      return range.end;
    }
    extents.push_back(std::move(extent));
    return GetEnd(extents.back());
  });

  uint64_t replaced_bytes = 0;
  for (const pb::Extent& extent : extents) {
    EraseExtent(state, inode, extent);
    const uint64_t removed_length = extent.length() - InsertUncoveredParts(state, inode, extent, ranges);
    if (extent.has_chunk() && removed_length != extent.chunk_length()) replaced_bytes += removed_length;
  }
  for (const FileRange& range : discarded_ranges) {
    DiscardRange(state, inode, range.begin, range.end);
    replaced_bytes += std::min(range.end - range.begin, inode.resident_bytes());
  }
  if (!discarded_ranges.empty()) RecountResidentBytes(state, inode);
  AddReplacedBytes(state, inode, replaced_bytes);
  return !extents.empty();
}

// The parts of `extents` that no later one overwrites.
std::vector<pb::Extent> RemoveOverwrittenParts(const std::vector<pb::Extent>& extents) {
  std::vector<pb::Extent> parts;
  std::map<uint64_t, uint64_t> covered;  // Disjoint ranges, from their end to their beginning.
  for (const pb::Extent& extent : extents | std::views::reverse) {
    const auto add_part = [&](uint64_t begin, uint64_t end) {
      if (begin < end) ClipExtent(parts.emplace_back(extent), begin, end);
    };
    FileRange merged{extent.offset(), GetEnd(extent)};
    uint64_t offset = extent.offset();
    for (auto range = covered.upper_bound(offset); range != covered.end() && range->second < GetEnd(extent);) {
      add_part(offset, range->second);
      offset = range->first;
      merged = {std::min(merged.begin, range->second), std::max(merged.end, range->first)};
      range = covered.erase(range);
    }
    add_part(offset, GetEnd(extent));
    covered.emplace(merged.end, merged.begin);
  }
  return parts;
}

uint64_t SumChunkBytes(const std::vector<pb::Extent>& extents) {
  uint64_t byte_count = 0;
  for (const pb::Extent& extent : extents) byte_count += extent.has_chunk() ? extent.length() : 0;
  return byte_count;
}

// `extents` are disjoint. Returns whether they have replaced another.
bool ReplaceRanges(ShardState& state, pb::Inode& inode, const std::vector<pb::Extent>& extents) {
  const bool has_replaced = RemoveRanges(state, inode, GetRanges(extents));
  for (const pb::Extent& extent : extents) InsertPart(state, inode, extent, 0, kMaxOffset);
  return has_replaced;
}

// Whether both map any offset of the file to the same byte of one chunk.
bool HaveSameMapping(const pb::Extent& left, const pb::Extent& right) {
  return left.has_chunk() && ChunkId::FromProto(left.chunk()) == ChunkId::FromProto(right.chunk()) &&
         left.chunk_offset() - left.offset() == right.chunk_offset() - right.offset();
}

void IncreaseGeneration(pb::Inode& inode, uint64_t count = 1) {
  inode.mutable_attributes()->set_layout_generation(inode.attributes().layout_generation() + count);
}

// A missing extent would read as a hole, so the gaps in `layout` must fit into the bytes that the inode counts as such.
bool HasAllExtents(const pb::Inode& inode, const pb::Layout& layout) {
  const bool is_whole = layout.begin() == 0 && layout.end() == kMaxOffset && !inode.has_layout_cleanup();
  if (is_whole && std::cmp_less(layout.extents_size(), inode.extent_count())) return false;
  const uint64_t size = inode.attributes().size();
  uint64_t max_resident_bytes = std::min(size, layout.begin()) + (size - std::min(size, layout.end()));
  for (const pb::Extent& extent : layout.extents()) {
    if (!IsHoleExtent(extent)) max_resident_bytes += GetEnd(extent) - std::max(extent.offset(), layout.begin());
  }
  return max_resident_bytes + GetMaxOvercount(inode) >= inode.resident_bytes();
}

}  // namespace

Result<pb::Layout> ReadLayout(const ShardState& state, const pb::Inode& inode, uint64_t offset, int max_extent_count) {
  pb::Layout layout;
  layout.set_begin(offset);
  layout.set_end(kMaxOffset);
  layout.set_released_length(inode.released_length());
  ScanExtents(state, inode, offset, inode.attributes().size(), [&](pb::Extent& extent) {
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

bool HasData(const ShardState& state, const pb::Inode& inode, std::vector<FileRange> ranges) {
  ranges = MergeRanges(std::move(ranges));
  if (ranges.empty() || ranges.front().begin >= inode.attributes().size()) return false;
  return ranges.front().begin < inode.released_length() || !FindExtents(state, inode, ranges, 1).empty();
}

bool UsesAnyChunk(const ShardState& state, Fid fid, const std::set<ChunkId>& chunks) {
  const std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode || inode->layout_cleanup().discarded().empty()) return inode.has_value();
  bool is_used = false;
  ScanExtents(state, *inode, 0, kMaxOffset, [&](pb::Extent& extent) {
    is_used = chunks.contains(ChunkId::FromProto(extent.chunk()));
    return !is_used;
  });
  return is_used;
}

void SetChunkLengths(const ShardState& state, std::vector<pb::Extent>& extents) {
  if (!rules::kExtentsHaveChunkLengths.AppliesTo(state.entry_version())) return;
  std::map<ChunkId, uint64_t> lengths;
  for (const pb::Extent& extent : extents) {
    uint64_t& length = lengths[ChunkId::FromProto(extent.chunk())];
    length = std::max(length, extent.chunk_offset() + extent.length());
  }
  for (pb::Extent& extent : extents) {
    extent.set_chunk_length(extent.has_chunk() ? lengths[ChunkId::FromProto(extent.chunk())] : 0);
  }
}

bool OverwriteRanges(ShardState& state, pb::Inode& inode, std::vector<pb::Extent> extents) {
  SetChunkLengths(state, extents);
  const std::vector<pb::Extent> parts = RemoveOverwrittenParts(extents);
  const bool has_replaced = ReplaceRanges(state, inode, parts);
  AddReplacedBytes(state, inode, SumChunkBytes(extents) - SumChunkBytes(parts));
  IncreaseGeneration(inode, extents.size());
  const auto is_released = [&](const pb::Extent& part) { return part.offset() < inode.released_length(); };
  return has_replaced || std::ranges::any_of(parts, is_released);
}

void RelocateExtents(ShardState& state, pb::Inode& inode, const std::vector<pb::Extent>& sources,
                     const std::vector<pb::Extent>& copies) {
  std::vector<pb::Extent> parts;
  for (const pb::Extent& extent : FindExtents(state, inode, GetRanges(sources), sources.size() + kExtentBudget)) {
    auto source = std::ranges::upper_bound(sources, extent.offset(), {}, GetEnd);
    for (; source != sources.end() && source->offset() < GetEnd(extent); ++source) {
      if (!HaveSameMapping(extent, *source)) continue;
      ClipExtent(parts.emplace_back(copies[source - sources.begin()]), extent.offset(), GetEnd(extent));
    }
  }
  if (parts.empty()) return;
  const uint64_t replaced_bytes = inode.attributes().replaced_bytes();
  ReplaceRanges(state, inode, parts);
  inode.mutable_attributes()->set_replaced_bytes(replaced_bytes + SumChunkBytes(copies) - SumChunkBytes(parts));
  IncreaseGeneration(inode);
}

size_t GetFillLimit(const ShardState& state) { return kFreeExtentCount + state.GetExtentBudget() / 2; }

std::optional<ChunkId> FillReleasedRange(ShardState& state, pb::Inode& inode, std::vector<pb::Extent> extents,
                                         uint64_t begin) {
  const uint64_t end = inode.released_length();
  const size_t limit = GetFillLimit(state);
  std::erase_if(extents, [&](const pb::Extent& extent) { return extent.offset() >= end; });
  if (extents.size() > limit) begin = extents[extents.size() - limit].offset();
  // Scans go only forward, so this narrows the range until it has few enough extents.
  std::vector<pb::Extent> written_extents;
  while ((written_extents = FindExtents(state, inode, {{begin, end}}, limit + 1)).size() > limit) {
    const uint64_t span = written_extents.back().offset() - written_extents[1].offset();
    begin = end - std::min((end - begin) / 2, span);
  }

  std::optional<ChunkId> lowest_chunk;
  uint64_t unused_bytes = 0;
  const std::vector<FileRange> written_ranges = GetRanges(written_extents);
  for (pb::Extent& extent : extents) {
    if (!ClipExtent(extent, begin, end)) continue;
    state.TakeExtentBudget();
    const uint64_t length = InsertUncoveredParts(state, inode, extent, written_ranges);
    if (length != 0 && !lowest_chunk) lowest_chunk = ChunkId::FromProto(extent.chunk());
    if (length != 0 || extent.length() != extent.chunk_length()) unused_bytes += extent.length() - length;
  }
  for (const pb::Extent& written : written_extents) {
    state.TakeExtentBudget();
    if (!IsHoleExtent(written)) continue;
    EraseExtent(state, inode, written);
    InsertPart(state, inode, written, 0, begin);
  }
  inode.set_released_length(begin);
  AddReplacedBytes(state, inode, unused_bytes);
  IncreaseGeneration(inode);
  return lowest_chunk;
}

void ShortenReleasedRange(ShardState& state, pb::Inode& inode) {
  for (int step_count = 0; inode.released_length() != 0; ++step_count) {
    const uint64_t end = inode.released_length();
    const std::vector<pb::Extent> extents = FindExtents(state, inode, {{end - 1, end}}, 1);
    if (extents.empty()) return;
    if (step_count >= kFreeExtentCount && !state.TakeExtentBudget()) {
      return QueueLayoutCleanup(state, inode.attributes().fid());
    }
    inode.set_released_length(extents[0].offset());
    if (IsHoleExtent(extents[0])) EraseExtent(state, inode, extents[0]);
  }
  inode.mutable_attributes()->set_is_released(false);
}

void PunchHole(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end) {
  RemoveRanges(state, inode, {{begin, end}});
  pb::Extent hole;
  hole.set_length(inode.released_length());
  InsertPart(state, inode, hole, begin, end);
  IncreaseGeneration(inode);
}

void RemoveExtentsFrom(ShardState& state, pb::Inode& inode, uint64_t offset) {
  RemoveRanges(state, inode, {{offset, kMaxOffset}});
  IncreaseGeneration(inode);
}

}  // namespace firn::meta
