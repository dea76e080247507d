#pragma once

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>

#include "common/ids.h"

namespace firn {

// A node id is the FID, except for the root. FIDs are never reused, so the mount needs no lookup counts.
constexpr Fid ToFid(fuse_ino_t node) { return node == FUSE_ROOT_ID ? kRootFid : node; }
constexpr fuse_ino_t ToNodeId(Fid fid) { return fid == kRootFid ? FUSE_ROOT_ID : fid; }

inline constexpr size_t kMaxFuseWriteSize = 1 << 20;
inline constexpr size_t kPageSize = 4096;

}  // namespace firn
