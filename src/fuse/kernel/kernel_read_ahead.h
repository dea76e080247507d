#pragma once

#include <filesystem>

namespace firn {

// Raises the kernel's read-ahead on `mount_point` from 128 KiB to the size of the largest request. FUSE's INIT can only
// lower it, so call this afterwards. It sends no request to the mount, and does nothing without write access to sysfs.
void RaiseKernelReadAhead(const std::filesystem::path& mount_point);

}  // namespace firn
