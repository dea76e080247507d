#pragma once

#include "proto/meta.pb.h"

namespace firn {

// The kernel sends such a request for chown(-1, -1), and before a write that removes the privilege bits.
inline bool SetsNothing(const pb::SetAttributes& request) {
  return !request.has_mode() && !request.has_uid() && !request.has_gid() && !request.has_size() &&
         !request.has_atime() && !request.has_mtime() && !request.set_atime_to_now() && !request.set_mtime_to_now();
}

}  // namespace firn
