#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "proto/common.pb.h"

namespace firn {

// The size of the file that `object` holds.
inline uint64_t GetFileSize(const pb::ArchiveObject& object) {
  return object.has_sparse() ? object.sparse().file_size() : object.size();
}

// The bytes of file data at the start of `object`.
inline uint64_t GetDataSize(const pb::ArchiveObject& object) {
  return object.has_sparse() ? object.sparse().data_size() : object.size();
}

// The data ranges of a sparse file. Converts between file offsets and packed offsets, which omit the holes.
class SparseMap {
 public:
  // A restore adds an extent for each range in one log entry, as it does for each chunk of a dense file of 1 TiB.
  static constexpr size_t kMaxRangeCount = 1 << 18;

  // No value unless `lengths` add up to the sizes in `encoding`.
  static std::optional<SparseMap> Decode(const pb::RangeLengths& lengths, const pb::SparseEncoding& encoding);
  pb::RangeLengths Encode(uint64_t file_size) const;

  // The range must not start before the last one. It is merged with that if they touch.
  void AddRange(uint64_t file_offset, uint64_t length);

  size_t GetRangeCount() const { return ranges_.size(); }
  uint64_t GetDataSize() const { return ranges_.empty() ? 0 : ranges_.back().packed_offset + ranges_.back().length; }
  // `packed_offset` must be below GetDataSize().
  uint64_t GetFileOffset(uint64_t packed_offset) const;

  // Each splits the sorted `extents` at the ends of the ranges, drops what lies outside them, and converts the offsets.
  std::vector<pb::Extent> PackExtents(const std::vector<pb::Extent>& extents) const;
  std::vector<pb::Extent> UnpackExtents(const std::vector<pb::Extent>& extents) const;
  // Of the parts that UnpackExtents gives for `extent`, the last `max_count` that begin before the file offset `end`.
  std::vector<pb::Extent> UnpackLastExtents(pb::Extent extent, uint64_t end, size_t max_count) const;

 private:
  struct Range {
    uint64_t file_offset = 0;
    uint64_t packed_offset = 0;
    uint64_t length = 0;
  };

  std::vector<pb::Extent> ConvertExtents(const std::vector<pb::Extent>& extents, uint64_t Range::* source,
                                         uint64_t Range::* target) const;

  std::vector<Range> ranges_;
};

}  // namespace firn
