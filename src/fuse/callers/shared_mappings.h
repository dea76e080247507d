#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <vector>

#include <absl/functional/function_ref.h>

#include "common/ids.h"
#include "io/task.h"

namespace firn {

// Whether any of `segments` in the memory of `thread` overlaps a shared, writable mapping of a file for whose device
// and inode number `is_selected` holds. Also true if that is unknown. Must run on a worker.
bool OverlapsWritableMapping(pid_t thread, const std::vector<iovec>& segments,
                             absl::FunctionRef<bool(dev_t, Fid)> is_selected);
// The same for the whole address space.
bool HasWritableMapping(pid_t thread, absl::FunctionRef<bool(dev_t, Fid)> is_selected);

// Whether the process of `thread` has a shared, writable mapping of `fid`. Also true if that is unknown after 1 s.
Task<bool> MayHaveWritableMapping(pid_t thread, Fid fid);

}  // namespace firn
