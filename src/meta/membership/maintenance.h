#pragma once

#include "cluster/cluster_map.h"

// The settings of `firn maintenance` in the cluster map. See journal/membership.md.
namespace firn::meta {

// A failure leaves `map` unchanged.
Status ApplyMaintenanceRequest(const pb::MaintenanceRequest& request, WallTime now, pb::ClusterMap& map);

void EndExpiredWindows(WallTime now, pb::ClusterMap& map);

bool IsInMaintenance(const pb::ClusterMap& map, const pb::MapNode& node);

}  // namespace firn::meta
