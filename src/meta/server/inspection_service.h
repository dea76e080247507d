#pragma once

#include "meta/server/leader_core.h"
#include "meta/server/tiering_service.h"

namespace firn::meta {

// Serves `firn status` and `firn fsck`.
class InspectionService {
 public:
  InspectionService(LeaderCore& core, hsm::Coordinator& coordinator, const TieringService& tiering)
      : core_(core), coordinator_(coordinator), tiering_(tiering) {}

  Task<Result<pb::ShardStatus>> GetShardStatus(const CallContext& context, const pb::Empty& request);
  Task<Result<pb::ScanShardResponse>> ScanShard(const CallContext& context, const pb::ScanShardRequest& request);

 private:
  LeaderCore& core_;
  hsm::Coordinator& coordinator_;
  const TieringService& tiering_;
};

}  // namespace firn::meta
