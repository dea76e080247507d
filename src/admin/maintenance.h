#pragma once

#include "cluster/map_methods.h"
#include "cluster/shard_router.h"

namespace firn {

// Returns the settings after `request`.
inline Task<Result<pb::MaintenanceSettings>> RequestMaintenance(Network& network, const ClusterConfig& config,
                                                                pb::MaintenanceRequest request) {
  ShardRouter router(network, config);
  co_return co_await router.Call(kMapGroup, methods::kChangeMaintenance, request, GetNow() + kRequestTimeout);
}

}  // namespace firn
