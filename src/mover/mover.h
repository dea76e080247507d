#pragma once

#include <memory>

#include "cluster/service.h"

namespace firn {

// Starts a mover, which copies files between the data nodes and the archive.
Task<Result<std::unique_ptr<Service>>> StartMover(Environment& environment);

}  // namespace firn
