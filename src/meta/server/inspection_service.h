#pragma once

#include "meta/coordinator/action_index.h"
#include "meta/server/leader_core.h"

namespace firn::meta {

// Serves `firn status` and `firn fsck`.
class InspectionService {
 public:
  InspectionService(LeaderCore& core, const hsm::ActionIndex& actions) : core_(core), actions_(actions) {}

  Task<Result<pb::ShardStatus>> GetShardStatus(const CallContext& context, const pb::Empty& request);
  Task<Result<pb::ScanShardResponse>> ScanShard(const CallContext& context, const pb::ScanShardRequest& request);

 private:
  LeaderCore& core_;
  const hsm::ActionIndex& actions_;
};

}  // namespace firn::meta
