#pragma once

#include "cluster/inventory_methods.h"
#include "meta/leader_context.h"

namespace firn::meta {

// Serves the shard's inventory indexes. For a shard from before kInventoryIndexesLevel it first builds them in the
// background. The cursor is in the header, so a new leader continues from it.
class InventoryService {
 public:
  explicit InventoryService(LeaderContext& context) : context_(context) { tasks_.Spawn(BuildIndexes()); }

  Task<Result<pb::ListGroupChunksResponse>> ListChunks(const CallContext& context,
                                                       const pb::ListGroupChunksRequest& request);
  Task<Result<pb::ListDigestsResponse>> ListDigests(const CallContext& context, const pb::ListDigestsRequest& request);

 private:
  Task<> BuildIndexes();

  LeaderContext& context_;
  TaskScope tasks_;
};

}  // namespace firn::meta
