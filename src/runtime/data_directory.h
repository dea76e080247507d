#pragma once

#include <filesystem>

#include "cluster/config.h"
#include "common/versions.h"
#include "runtime/local_file.h"

namespace firn {

// Covers the values of `config` that a directory is stamped with, and from which each process derives the initial map.
uint64_t HashInitialMembership(const ClusterConfig& config);

struct LockedDirectory {
  UniqueDescriptor lock;
  FeatureLevel required_level;
};

// Creates the directory `path` if it is absent, and locks it until the returned descriptor is closed. Stamps a new
// directory with the initial feature level and its format version, the identity of `owner` and the layout of the
// shards. Refuses one that has another stamp, or a level that this program does not support.
Result<LockedDirectory> LockDataDirectory(const std::filesystem::path& path, const ClusterConfig& config,
                                          const NodeConfig& owner);

// From then on, programs below `level` refuse the directory, which must be locked.
Status StampDataDirectory(const std::filesystem::path& path, const ClusterConfig& config, const NodeConfig& owner,
                          FeatureLevel level);

// Fails only if `path` is stamped with a level that this program does not support. Needs no lock.
Status CheckDirectoryLevel(const std::filesystem::path& path);

}  // namespace firn
