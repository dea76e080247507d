#pragma once

#include "meta/membership/planner.h"

// A feature level rises in two maps. The first only requires it, so each node that has stored that map refuses older
// programs. The second activates it once all nodes have. See journal/rolling-upgrades.md.
namespace firn::meta {

// `shard_clients` has the answer of each shard from the first on.
pb::UpgradeStatus AssessLevels(const pb::ClusterMap& map, const ClusterHealth& health,
                               const std::vector<Result<pb::ClientList>>& shard_clients);

// Activates the required level if each node has reported that it has stored the map before `map`.
void PlanFeatureLevel(const ClusterHealth& health, pb::ClusterMap& map);

}  // namespace firn::meta
