#pragma once

#include "cluster/cluster_map.h"

namespace firn::meta {

// Fills the table of `placement`, which has more than three nodes and their positive capacities. It starts from the
// newest placement of `map`, spreads each group over as many failure domains as possible, and moves replicas only while
// that lowers the ratio of replicas to capacity of a fuller node. See journal/data-disks.md.
void BalanceGroups(const pb::ClusterMap& map, pb::NodeSet& placement);

}  // namespace firn::meta
