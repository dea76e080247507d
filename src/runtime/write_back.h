#pragma once

#include <fcntl.h>

#include <cstdint>

#include "common/limits.h"

namespace firn {

// Call it after each write of a file that is written in ascending order and then synced. It starts writing each
// completed window to the disk, so that the sync has little left to do. That sync still reports any error.
inline void StartWriteBack(int descriptor, uint64_t offset, uint64_t length) {
  constexpr uint64_t kWindowSize = 8 * kMiB;
  const uint64_t begin = offset / kWindowSize * kWindowSize;
  const uint64_t end = (offset + length) / kWindowSize * kWindowSize;
  if (begin < end)
    sync_file_range(descriptor, static_cast<off_t>(begin), static_cast<off_t>(end - begin), SYNC_FILE_RANGE_WRITE);
}

}  // namespace firn
