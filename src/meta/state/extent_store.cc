#include "meta/state/extent_store.h"

#include <algorithm>
#include <vector>

#include "common/extents.h"
#include "common/limits.h"

namespace firn::meta {
namespace {

using Range = pb::LayoutCleanup::Range;

// Sorts the keys of the other layers after those of layer 0.
constexpr uint64_t kLayerFlag = uint64_t{1} << 63;

// Extents are keyed by their end, so a forward scan starts with the one that contains an offset.
std::string MakeExtentKey(const pb::Inode& inode, uint64_t layer, uint64_t end) {
  const Fid fid = inode.attributes().fid();
  return layer == 0 ? MakeKey(Table::kExtent, fid, end) : MakeKey(Table::kExtent, fid, kLayerFlag | layer, end);
}

Range MakeRange(uint64_t begin, uint64_t end, uint64_t layer) {
  Range range;
  range.set_begin(begin);
  range.set_end(end);
  range.set_layer(layer);
  return range;
}

// The index of the first segment that ends after `offset`.
int FindSegment(const pb::Inode& inode, uint64_t offset) {
  const auto& segments = inode.layout_cleanup().segments();
  return static_cast<int>(std::ranges::upper_bound(segments, offset, {}, &Range::end) - segments.begin());
}

// The longest prefix of [begin, end) whose current extents are in one layer.
Range GetLayerRange(const pb::Inode& inode, uint64_t begin, uint64_t end) {
  const int index = FindSegment(inode, begin);
  if (index == inode.layout_cleanup().segments_size()) return MakeRange(begin, end, 0);
  const Range& segment = inode.layout_cleanup().segments(index);
  if (begin < segment.begin()) return MakeRange(begin, std::min(end, segment.begin()), 0);
  return MakeRange(begin, std::min(end, segment.end()), segment.layer());
}

// Returns false if `visitor` has.
bool ScanLayer(const ShardState& state, const pb::Inode& inode, const Range& range,
               FunctionRef<bool(pb::Extent&)> visitor) {
  bool should_continue = true;
  state.Scan(MakeExtentKey(inode, range.layer(), range.begin() + 1),
             MakeExtentKey(inode, range.layer(), range.end() + 1),
             [&](std::string_view /*key*/, std::string_view value) {
               auto extent = ParseStored<pb::Extent>(value);
               return should_continue = visitor(extent);
             });
  return should_continue;
}

void AddResidentBytes(ShardState& state, pb::Inode& inode, int64_t delta) {
  inode.set_resident_bytes(inode.resident_bytes() + delta);
  state.mutable_counters().set_resident_bytes(state.header().counters().resident_bytes() + delta);
}

// `sign` is 1 for a record that is added, and -1 for one that is removed.
void CountExtent(ShardState& state, pb::Inode& inode, const pb::Extent& extent, int sign, bool is_resident = true) {
  const int64_t delta = sign * static_cast<int64_t>(extent.length());
  inode.set_extent_count(inode.extent_count() + sign);
  if (IsHoleExtent(extent)) return;
  if (is_resident) AddResidentBytes(state, inode, delta);
  if (extent.has_chunk()) {
    state.AddChunkReferences(ChunkId::FromProto(extent.chunk()), sign);
  } else {
    state.mutable_counters().set_inline_bytes(state.header().counters().inline_bytes() + delta);
  }
}

// Assigns `range` to its layer.
void AddSegment(pb::Inode& inode, const Range& range) {
  auto& segments = *inode.mutable_layout_cleanup()->mutable_segments();
  const int first = FindSegment(inode, range.begin());
  int last = first;
  while (last < segments.size() && segments[last].begin() < range.end()) ++last;
  const int kept_count = segments.size() - (last - first);
  if (first < last && segments[first].begin() < range.begin()) {
    *segments.Add() = MakeRange(segments[first].begin(), range.begin(), segments[first].layer());
  }
  *segments.Add() = range;
  if (first < last && segments[last - 1].end() > range.end()) {
    *segments.Add() = MakeRange(range.end(), segments[last - 1].end(), segments[last - 1].layer());
  }
  segments.DeleteSubrange(first, last - first);
  std::rotate(segments.pointer_begin() + first, segments.pointer_begin() + kept_count, segments.pointer_end());
}

// Deletes the records of `ranges` within the entry's budget, and passes each to `consumer`. Shortens and removes the
// ranges as they become empty.
void DrainRanges(ShardState& state, const pb::Inode& inode, google::protobuf::RepeatedPtrField<Range>& ranges,
                 FunctionRef<void(const Range&, const pb::Extent&)> consumer) {
  while (!ranges.empty() && state.TakeExtentBudget()) {
    Range& range = *ranges.rbegin();
    std::vector<pb::Extent> extents;
    const bool is_drained = ScanLayer(state, inode, range, [&](pb::Extent& extent) {
      extents.push_back(std::move(extent));
      return state.TakeExtentBudget();
    });
    for (const pb::Extent& extent : extents) {
      state.Delete(MakeExtentKey(inode, range.layer(), GetEnd(extent)));
      consumer(range, extent);
      range.set_begin(GetEnd(extent));
    }
    if (is_drained || range.begin() == range.end()) ranges.RemoveLast();
  }
}

}  // namespace

void ScanExtents(const ShardState& state, const pb::Inode& inode, uint64_t offset, uint64_t max_end,
                 FunctionRef<bool(pb::Extent&)> visitor) {
  if (inode.extent_count() == 0) return;
  max_end = std::min(max_end, kMaxFileSize);
  while (offset < max_end) {
    const Range range = GetLayerRange(inode, offset, max_end);
    if (!ScanLayer(state, inode, range, visitor)) return;
    offset = range.end();
  }
}

void InsertPart(ShardState& state, pb::Inode& inode, const pb::Extent& extent, uint64_t begin, uint64_t end) {
  begin = std::max(begin, extent.offset());
  end = std::min(end, GetEnd(extent));
  while (begin < end) {
    const Range range = GetLayerRange(inode, begin, end);
    pb::Extent part = extent;
    ClipExtent(part, range.begin(), range.end());
    state.Put(MakeExtentKey(inode, range.layer(), range.end()), part.SerializeAsString());
    CountExtent(state, inode, part, 1);
    begin = range.end();
  }
}

void EraseExtent(ShardState& state, pb::Inode& inode, const pb::Extent& extent) {
  state.Delete(MakeExtentKey(inode, GetLayerRange(inode, extent.offset(), GetEnd(extent)).layer(), GetEnd(extent)));
  CountExtent(state, inode, extent, -1);
}

void DiscardRange(ShardState& state, pb::Inode& inode, uint64_t begin, uint64_t end) {
  end = std::min(end, kMaxFileSize);
  pb::LayoutCleanup& cleanup = *inode.mutable_layout_cleanup();
  for (uint64_t offset = begin; offset < end;) {
    Range& range = *cleanup.add_discarded() = GetLayerRange(inode, offset, end);
    range.set_is_counted(true);
    offset = range.end();
  }
  cleanup.set_last_layer(cleanup.last_layer() + 1);
  AddSegment(inode, MakeRange(begin, end, cleanup.last_layer()));
  QueueLayoutCleanup(state, inode.attributes().fid());
}

void RecountResidentBytes(ShardState& state, pb::Inode& inode) {
  uint64_t resident_bytes = 0;
  int extent_count = 0;
  ScanExtents(state, inode, 0, kMaxOffset, [&](pb::Extent& extent) {
    if (!IsHoleExtent(extent)) resident_bytes += extent.length();
    return ++extent_count < kExtentBudget;
  });
  if (extent_count == kExtentBudget) return;
  AddResidentBytes(state, inode, static_cast<int64_t>(resident_bytes - inode.resident_bytes()));
  for (Range& range : *inode.mutable_layout_cleanup()->mutable_discarded()) range.clear_is_counted();
}

uint64_t GetMaxOvercount(const pb::Inode& inode) {
  uint64_t byte_count = 0;
  for (const Range& range : inode.layout_cleanup().discarded()) {
    if (range.is_counted()) byte_count = std::min(inode.resident_bytes(), byte_count + range.end() - range.begin());
  }
  return byte_count;
}

void QueueLayoutCleanup(ShardState& state, Fid fid) {
  state.Put(MakeKey(Table::kLayoutCleanup, fid), "");
  state.effects().has_layout_cleanups = true;
}

void CleanExtents(ShardState& state, pb::Inode& inode) {
  pb::LayoutCleanup& cleanup = *inode.mutable_layout_cleanup();
  DrainRanges(state, inode, *cleanup.mutable_discarded(), [&](const Range& range, const pb::Extent& extent) {
    CountExtent(state, inode, extent, -1, range.is_counted());
  });
  if (!cleanup.discarded().empty()) return;
  DrainRanges(state, inode, *cleanup.mutable_segments(), [&](const Range& /*range*/, const pb::Extent& extent) {
    state.Put(MakeExtentKey(inode, 0, GetEnd(extent)), extent.SerializeAsString());
  });
  if (cleanup.segments().empty()) inode.clear_layout_cleanup();
}

}  // namespace firn::meta
