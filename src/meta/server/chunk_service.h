#pragma once

#include <map>

#include "meta/server/leader_core.h"

namespace firn::meta {

// Tells data nodes which chunks they must keep and which they may delete.
class ChunkService {
 public:
  explicit ChunkService(LeaderCore& core);

  void HandleEffects(const Effects& effects);

  Task<Result<pb::ListChunksResponse>> ListChunks(const CallContext& context, const pb::ListChunksRequest& request);
  Task<Result<pb::ReadChunkEventsResponse>> ReadEvents(const CallContext& context,
                                                       const pb::ReadChunkEventsRequest& request);
  Task<Result<pb::CheckChunksResponse>> CheckChunks(const CallContext& context, const pb::CheckChunksRequest& request);

 private:
  Task<Status> FencePlacements(uint64_t placement_version);
  Task<> TrimEvents();

  LeaderCore& core_;
  std::map<Fid, TimePoint> min_fence_times_;  // See CheckChunksRequest.uploading_fids.
  Notifier event_added_;
  TaskScope tasks_;
};

}  // namespace firn::meta
