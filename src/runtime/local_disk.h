#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "io/disk.h"

namespace firn {

// The Disk of a real process, on the existing directory `root`. It must outlive its files. All its stores together
// keep about `store_memory_limit` bytes in memory.
std::unique_ptr<Disk> CreateLocalDisk(std::filesystem::path root, uint64_t store_memory_limit);

// For Environment::get_data_disk. The disks have no key-value stores, share one bounded set of threads, and last as
// long as the function.
std::function<Disk&(const std::string& path)> CreateDataDiskSource(std::filesystem::path data_directory);

}  // namespace firn
