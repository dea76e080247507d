#pragma once

#include <filesystem>

#include "cluster/config.h"
#include "runtime/local_file.h"

namespace firn {

// Covers the values of `config` that a directory is stamped with, and from which each process derives the initial map.
uint64_t HashInitialMembership(const ClusterConfig& config);

// Creates the directory `path` if it is absent, and locks it until the returned descriptor is closed. Stamps a new
// directory with the format version, the identity of `owner` and the layout of the shards, and refuses one that has
// another stamp.
Result<UniqueDescriptor> LockDataDirectory(const std::filesystem::path& path, const ClusterConfig& config,
                                           const NodeConfig& owner);

}  // namespace firn
