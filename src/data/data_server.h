#pragma once

#include <memory>

#include "cluster/service.h"

namespace firn {

// Starts a data node: the chunk store, with garbage collection, repair and scrubbing.
Task<Result<std::unique_ptr<Service>>> StartDataServer(Environment& environment);

}  // namespace firn
