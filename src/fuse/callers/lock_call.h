#pragma once

#include <fcntl.h>

#include <optional>

#include "fuse/callers/thread_status.h"

namespace firn {

// The argument of `call`, in which `thread` is blocked, if that is an fcntl with a lock and its memory is readable.
Task<std::optional<struct flock>> ReadLockArgument(pid_t thread, SystemCall call);

}  // namespace firn
