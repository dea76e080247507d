#pragma once

#include <linux/fuse.h>

#include <cstddef>
#include <span>

#include "fuse/kernel/fuse_api.h"

// Replies to requests that are not passed to libfuse.
namespace firn {

void ReplyToRawRequest(fuse_session* session, const fuse_in_header& header, int error_number,
                       std::span<const std::byte> body = {});

// Answers a GETATTR for a directory without asking a shard. The kernel discards the attributes and keeps its own.
void ReplyWithDiscardedAttributes(fuse_session* session, const fuse_in_header& header);

}  // namespace firn
