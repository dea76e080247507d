#pragma once

#include "cluster/config.h"
#include "io/task.h"
#include "proto/cluster.pb.h"
#include "rpc/network.h"

namespace firn {

// Asks the leader of the cluster map. If `request` finalizes, also waits for a while until the required level is
// active.
Task<Result<pb::UpgradeStatus>> RequestUpgrade(Network& network, const ClusterConfig& config,
                                               pb::UpgradeRequest request);

}  // namespace firn
