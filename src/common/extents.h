#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/common.pb.h"

namespace firn {

inline uint64_t GetEnd(const pb::Extent& extent) { return extent.offset() + extent.length(); }

// A hole that hides a part of the archive copy. Such extents exist only below the file's released_length.
inline bool IsHoleExtent(const pb::Extent& extent) { return !extent.has_chunk() && extent.inline_data().empty(); }

// Reduces `extent` to its part in [begin, end). Returns false, and changes nothing, if there is no such part.
inline bool ClipExtent(pb::Extent& extent, uint64_t begin, uint64_t end) {
  begin = std::max(begin, extent.offset());
  end = std::min(end, extent.offset() + extent.length());
  if (begin >= end) return false;
  if (extent.has_chunk()) {
    extent.set_chunk_offset(extent.chunk_offset() + begin - extent.offset());
  } else if (!IsHoleExtent(extent)) {
    extent.mutable_inline_data()->erase(end - extent.offset()).erase(0, begin - extent.offset());
  }
  extent.set_offset(begin);
  extent.set_length(end - begin);
  return true;
}

}  // namespace firn
