#pragma once

#include <linux/fuse.h>

#include <cstddef>
#include <span>

#include "fuse/kernel/fuse_api.h"

// Replies to requests that are not passed to libfuse.
namespace firn {

void ReplyToRawRequest(fuse_session* session, const fuse_in_header& header, int error_number,
                       std::span<const std::byte> body = {});

// Answers a request of the permission check of the root without asking a shard. The kernel keeps nothing of it.
void ReplyToCheckOfRoot(fuse_session* session, const fuse_in_header& header);

// Answers a LOOKUP with an inode of the caller that exists only in this kernel, and that never expires.
void ReplyWithPrivateInode(fuse_session* session, const fuse_in_header& header, uint64_t node_id, uint32_t type);

}  // namespace firn
