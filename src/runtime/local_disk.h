#pragma once

#include <filesystem>
#include <memory>

#include "io/disk.h"

namespace firn {

// The Disk of a real process, on the existing directory `root`. It must outlive its files. All its stores together
// keep about `store_memory_limit` bytes in memory.
std::unique_ptr<Disk> CreateLocalDisk(std::filesystem::path root, uint64_t store_memory_limit);

}  // namespace firn
