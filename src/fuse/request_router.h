#pragma once

#include <linux/fuse.h>

#include "fuse/kernel/fuse_api.h"

namespace firn {

// Passes the request in `buffer` to libfuse if the mount implements its opcode, and otherwise replies ENOSYS, after
// which the kernel does without that opcode. libfuse cannot be trusted with that reply: a 3.18 that was built without
// statx drops FUSE_STATX, and the caller then waits for ever, even after SIGKILL.
//
// A process outside the mount's PID namespace has thread id 0, and gets EACCES. See journal/untraceable-callers.md.
void RouteRequest(fuse_session* session, const fuse_buf& buffer);

}  // namespace firn
