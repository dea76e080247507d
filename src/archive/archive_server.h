#pragma once

#include <memory>

#include "cluster/service.h"

namespace firn {

// Starts an archive node: a simulated tape library.
Task<Result<std::unique_ptr<Service>>> StartArchiveServer(Environment& environment);

}  // namespace firn
