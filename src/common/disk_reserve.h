#pragma once

#include <algorithm>
#include <cstdint>

#include "common/limits.h"

namespace firn {

inline constexpr uint64_t kMaxDiskReserve = 1 * kGiB;

// The free space that a node keeps on a disk of `disk_size` bytes, because deletions and compactions need space too.
constexpr uint64_t ComputeDiskReserve(uint64_t disk_size) { return std::min(disk_size / 8, kMaxDiskReserve); }

}  // namespace firn
