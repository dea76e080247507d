#pragma once

#include <memory>

#include "cluster/service.h"

namespace firn {

// Starts a metadata server: the replicas of its shards, with their leases and coordinators.
Task<Result<std::unique_ptr<Service>>> StartMetaServer(Environment& environment);

}  // namespace firn
