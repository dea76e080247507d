#pragma once

#include <sys/types.h>

#include "common/ids.h"
#include "io/task.h"

namespace firn {

// Whether the process of `thread` has a shared, writable mapping of `fid`. Also true if that is unknown after 1 s.
Task<bool> MayHaveWritableMapping(pid_t thread, Fid fid);

}  // namespace firn
