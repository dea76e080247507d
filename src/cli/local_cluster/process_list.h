#pragma once

#include "cli/local_cluster/local_cluster.h"

namespace firn {

// Prints the output of `firn cluster status`: each process, its state and the shards that it leads.
Status PrintProcessList(const LocalCluster& cluster, bool is_json);

}  // namespace firn
