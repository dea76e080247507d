#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/meta.pb.h"

namespace firn::meta {

// The first data versions of a file that other clients have read without a writer's buffer.
struct MissedReads {
  uint64_t size_version = UINT64_MAX;
  uint64_t content_version = UINT64_MAX;

  // For reads that were not recorded.
  static MissedReads AssumeAll() { return {.size_version = 0, .content_version = 0}; }

  bool IsEmpty() const { return std::min(size_version, content_version) == UINT64_MAX; }
  void Merge(const MissedReads& other) {
    size_version = std::min(size_version, other.size_version);
    content_version = std::min(content_version, other.content_version);
  }
  // The repeat of a commit may follow a read that has seen it.
  void AddToResponse(pb::MutateResponse& response) const {
    response.set_has_missed_size_read(size_version < response.attributes().data_version());
    response.set_has_missed_content_read(content_version < response.attributes().data_version());
  }
};

}  // namespace firn::meta
