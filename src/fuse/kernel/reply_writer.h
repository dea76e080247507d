#pragma once

#include "fuse/kernel/fuse_api.h"

namespace firn {

// Lets the OutputThread of a replying thread write the small replies of the mounted `session`. Such a reply reports
// success, since the kernel refuses one only after the connection has ended. Every other write of that thread to the
// session waits for them, so the kernel receives all of them in order.
void OffloadSmallReplies(fuse_session* session);

}  // namespace firn
