#include "common/sparse_map.h"

#include <algorithm>

#include "common/extents.h"

namespace firn {

std::optional<SparseMap> SparseMap::Decode(const pb::RangeLengths& lengths, const pb::SparseEncoding& encoding) {
  SparseMap map;
  uint64_t offset = 0;
  bool is_data = false;
  for (const uint64_t length : lengths.lengths()) {
    if (length > encoding.file_size() - offset) return std::nullopt;
    if (is_data) map.AddRange(offset, length);
    offset += length;
    is_data = !is_data;
  }
  if (offset != encoding.file_size() || map.GetDataSize() != encoding.data_size()) return std::nullopt;
  return map;
}

pb::RangeLengths SparseMap::Encode(uint64_t file_size) const {
  pb::RangeLengths lengths;
  uint64_t offset = 0;
  for (const Range& range : ranges_) {
    lengths.add_lengths(range.file_offset - offset);
    lengths.add_lengths(range.length);
    offset = range.file_offset + range.length;
  }
  lengths.add_lengths(file_size - offset);
  return lengths;
}

void SparseMap::AddRange(uint64_t file_offset, uint64_t length) {
  if (length == 0) return;
  if (ranges_.empty() || file_offset > ranges_.back().file_offset + ranges_.back().length) {
    ranges_.push_back({file_offset, GetDataSize(), length});
    return;
  }
  Range& last = ranges_.back();
  last.length = std::max(last.file_offset + last.length, file_offset + length) - last.file_offset;
}

uint64_t SparseMap::GetFileOffset(uint64_t packed_offset) const {
  const Range& range = *std::prev(std::ranges::upper_bound(ranges_, packed_offset, {}, &Range::packed_offset));
  return range.file_offset + packed_offset - range.packed_offset;
}

std::vector<pb::Extent> SparseMap::PackExtents(const std::vector<pb::Extent>& extents) const {
  return ConvertExtents(extents, &Range::file_offset, &Range::packed_offset);
}

std::vector<pb::Extent> SparseMap::UnpackExtents(const std::vector<pb::Extent>& extents) const {
  return ConvertExtents(extents, &Range::packed_offset, &Range::file_offset);
}

std::vector<pb::Extent> SparseMap::UnpackLastExtents(pb::Extent extent, uint64_t end, size_t max_count) const {
  const auto last = std::ranges::partition_point(ranges_, [&](const Range& range) {
    return range.file_offset < end && range.packed_offset < extent.offset() + extent.length();
  });
  const auto count = static_cast<ptrdiff_t>(std::min<size_t>(max_count, last - ranges_.begin()));
  if (count == 0 || !ClipExtent(extent, last[-count].packed_offset, last[-1].packed_offset + last[-1].length))
    return {};
  std::vector<pb::Extent> parts = UnpackExtents({extent});
  std::erase_if(parts, [end](const pb::Extent& part) { return part.offset() >= end; });
  return parts;
}

std::vector<pb::Extent> SparseMap::ConvertExtents(const std::vector<pb::Extent>& extents, uint64_t Range::* source,
                                                  uint64_t Range::* target) const {
  const auto get_end = [source](const Range& range) { return range.*source + range.length; };
  std::vector<pb::Extent> parts;
  for (const pb::Extent& extent : extents) {
    for (auto next = std::ranges::upper_bound(ranges_, extent.offset(), {}, get_end); next != ranges_.end(); ++next) {
      const Range& range = *next;
      pb::Extent part = extent;
      if (!ClipExtent(part, range.*source, get_end(range))) break;
      part.set_offset(part.offset() - range.*source + range.*target);
      parts.push_back(std::move(part));
    }
  }
  return parts;
}

}  // namespace firn
