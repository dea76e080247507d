#pragma once

#include <filesystem>

#include "common/result.h"
#include "common/time.h"

namespace firn {

// Fails, with advice, if this process could not mount a FUSE file system.
Status CheckFuseAvailability();

// Aborts and detaches the mount at the canonical `path`, if there is one, even if it is busy or its daemon is dead or
// paused.
Status DetachMount(const std::filesystem::path& path);

// Fails unless the mount at the canonical `path` answers a stat within `timeout`.
Status ProbeMount(const std::filesystem::path& path, Duration timeout);

}  // namespace firn
