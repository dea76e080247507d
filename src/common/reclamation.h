#pragma once

#include <algorithm>

#include "common/limits.h"
#include "proto/common.pb.h"

namespace firn {

// Whether enough of a file was overwritten to pay for a pass of ChunkReclaimer over its layout.
inline bool NeedsReclamation(const pb::Attributes& attributes) {
  constexpr uint64_t kMinReplacedBytes = 64 * kKiB;
  const uint64_t data_bytes = attributes.size() - std::max<int64_t>(attributes.hole_bytes(), 0);
  return attributes.replaced_bytes() > kMinReplacedBytes + data_bytes / 2;
}

}  // namespace firn
