#pragma once

#include <sys/types.h>

#include <set>

#include <absl/functional/function_ref.h>

#include "common/ids.h"
#include "runtime/local_file.h"

namespace firn {

// The inodes on the mount `device` of which another process has a descriptor. Blocks, but sends no request.
std::set<Fid> ListReferencedFids(dev_t device);

// Searches /proc for a descriptor or a mapping of the file `fid` on the mount `device`, and opens that file with
// O_PATH. This needs no path to the mount, and sends no request. Must run in a LoopbackCall. Any failure is ENOENT.
// The search begins at `first_thread`. It can take seconds, so it ends as soon as `open_by_name` succeeds.
UniqueDescriptor FindOpenFile(dev_t device, Fid fid, pid_t first_thread,
                              absl::FunctionRef<UniqueDescriptor()> open_by_name);

}  // namespace firn
