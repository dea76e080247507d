#pragma once

#include <memory>

#include "cluster/service.h"

namespace firn {

// Starts an archive node.
Task<Result<std::unique_ptr<Service>>> StartArchiveServer(Environment& environment);

}  // namespace firn
