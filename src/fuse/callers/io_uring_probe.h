#pragma once

namespace firn {

// How the running kernel treats io_uring requests on a direct-I/O handle. Builds of one version differ in this.
struct IoUringDefects {
  bool keeps_file_position = true;  // See FilePositionGuard.
  bool repeats_read_offset = true;  // See RetryGuard.
};

// The first call blocks, while it reads the only file of a detached FUSE mount. If that fails, as without CAP_SYS_ADMIN
// or io_uring, both defects are assumed, and the next few calls try again.
IoUringDefects GetIoUringDefects();

}  // namespace firn
