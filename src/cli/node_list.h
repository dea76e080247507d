#pragma once

#include <vector>

#include "cli/output.h"
#include "cluster/cluster_map.h"
#include "proto/admin.pb.h"

namespace firn {

// "active", "draining", "drained" or "removed", or "unused" for an active server that holds nothing.
std::string_view DescribeNodeState(const pb::ClusterMap& map, const pb::MapNode& node);

// The output of `firn node list --json`. `reports` are of all servers.
Json FormatNodeList(const pb::ClusterMap& map, const std::vector<pb::NodeReport>& reports);
void PrintNodeList(const Json& list);

}  // namespace firn
