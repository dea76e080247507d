#pragma once

namespace firn {

// Some kernels do not advance the position of an io_uring request on a direct-I/O handle. Requests at offset -1 then
// repeat or overwrite each other, and so does the rest of a short one. Builds of one version differ in this.
//
// Blocks while it reads the only file of a detached FUSE mount. If that fails, as without CAP_SYS_ADMIN, the defect is
// assumed after Linux 6.1. See journal/io-uring.md.
bool HasIoUringDefect();

}  // namespace firn
