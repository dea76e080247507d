#pragma once

#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>
#include <unistd.h>

#include "common/ids.h"

namespace firn {

// MountInnerRoot changes it, before the first ordinary request.
inline fuse_ino_t root_node_id = FUSE_ROOT_ID;

// The kernel's id of a Node is the same number, except for the root.
constexpr Fid ToNode(fuse_ino_t id) { return id == FUSE_ROOT_ID ? kRootFid : id; }
inline fuse_ino_t ToNodeId(Fid node) { return node == kRootFid ? root_node_id : node; }

// Older versions of libfuse do not pass on PARALLEL_DIROPS, so the kernel serializes the lookups in a directory.
inline constexpr bool kHasParallelLookups = FUSE_VERSION >= FUSE_MAKE_VERSION(3, 17);

inline constexpr size_t kMaxFuseWriteSize = 1 << 20;

inline size_t GetPageSize() { return static_cast<size_t>(getpagesize()); }

// A request has kMaxFuseWriteSize in pages, of which the first may be partial.
inline size_t GetMinFullRequestSize() { return kMaxFuseWriteSize - GetPageSize() + 1; }

}  // namespace firn
