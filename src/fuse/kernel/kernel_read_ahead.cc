#include "fuse/kernel/kernel_read_ahead.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include <fmt/format.h>

namespace firn {

void RaiseKernelReadAhead(const std::filesystem::path& mount_point) {
  constexpr int kReadAheadKiB = 1024;
  struct statx attributes = {};
  if (statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0) return;
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", attributes.stx_dev_major, attributes.stx_dev_minor))
      << kReadAheadKiB;
}

}  // namespace firn
