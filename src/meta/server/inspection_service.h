#pragma once

#include "meta/server/leader_core.h"
#include "meta/server/tiering_service.h"

namespace firn::meta {

// Serves `firn status` and `firn fsck`, and the readers of layouts that have no session.
class InspectionService {
 public:
  InspectionService(LeaderCore& core, hsm::Coordinator& coordinator, const TieringService& tiering)
      : core_(core), coordinator_(coordinator), tiering_(tiering) {}

  Task<Result<pb::ShardStatus>> GetShardStatus(const CallContext& context, const pb::Empty& request);
  Task<Result<pb::ClientList>> ListClients(const CallContext& context, const pb::Empty& request);
  Task<Result<pb::ScanShardResponse>> ScanShard(const CallContext& context, const pb::ScanShardRequest& request);
  Task<Result<pb::GetInodeResponse>> GetLayout(const CallContext& context, const pb::GetLayoutRequest& request);

 private:
  LeaderCore& core_;
  hsm::Coordinator& coordinator_;
  const TieringService& tiering_;
};

}  // namespace firn::meta
