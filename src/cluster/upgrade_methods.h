#pragma once

#include "cluster/map_methods.h"

namespace firn::methods {

// How long kUpgradeCluster waits for the nodes and the shards. The level that it requires is activated later.
inline constexpr Duration kLevelSurveyTimeout = 3s;

}  // namespace firn::methods
