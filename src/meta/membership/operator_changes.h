#pragma once

#include "meta/membership/planner.h"

namespace firn::meta {

// Applies `request` to `map`. Refuses, with a message for the operator, what is invalid or would lower the number of
// copies of anything. An empty request changes nothing.
Status ApplyOperatorChange(const pb::ChangeClusterRequest& request, const ClusterHealth& health, pb::ClusterMap& map);

}  // namespace firn::meta
