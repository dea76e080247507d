#pragma once

#include "meta/server/leader_core.h"

namespace firn::meta {

// Serves `firn status` and `firn fsck`.
class InspectionService {
 public:
  explicit InspectionService(LeaderCore& core) : core_(core) {}

  Task<Result<pb::ShardStatus>> GetShardStatus(const CallContext& context, const pb::Empty& request);
  Task<Result<pb::ScanShardResponse>> ScanShard(const CallContext& context, const pb::ScanShardRequest& request);

 private:
  LeaderCore& core_;
};

}  // namespace firn::meta
