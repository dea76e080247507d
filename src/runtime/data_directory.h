#pragma once

#include <filesystem>

#include "cluster/local_file.h"
#include "runtime/certificates.h"

namespace firn {

// Creates the directory `path` if it is absent, and locks it until the returned descriptor is closed. Stamps a new
// directory with `owner` and the format version, and refuses one that has another stamp.
Result<UniqueDescriptor> LockDataDirectory(const std::filesystem::path& path, const Identity& owner);

}  // namespace firn
