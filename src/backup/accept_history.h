#pragma once

#include <vector>

#include "backup/report.h"

namespace firn::backup {

// Lets each halted shard continue with the metadata that it has, and returns those shards. A file whose content the
// lost history has removed gets it from the archive if possible; `report` receives the others, and those that change.
// See RestartOutdatedGroups for `allows_empty_shards`. After an error, a second call continues the work.
Task<Result<std::vector<ShardId>>> AcceptHistory(Network& network, const ClusterConfig& config,
                                                 bool allows_empty_shards, Report& report);

}  // namespace firn::backup
