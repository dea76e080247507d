#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <vector>

#include "common/ids.h"
#include "io/task.h"

namespace firn {

// Whether any of `segments` in the memory of `thread` overlaps a shared, writable mapping of one of `fids`. Also true
// if that is unknown. Must run on a worker.
bool OverlapsWritableMapping(pid_t thread, const std::vector<iovec>& segments, const std::vector<Fid>& fids);

// Whether the process of `thread` has a shared, writable mapping of `fid`. Also true if that is unknown after 1 s.
Task<bool> MayHaveWritableMapping(pid_t thread, Fid fid);

}  // namespace firn
