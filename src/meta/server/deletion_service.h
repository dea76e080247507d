#pragma once

#include "meta/server/leader_core.h"
#include "proto/undelete.pb.h"

namespace firn::meta {

// Lists a shard's deletion records, and removes those that have expired or exceed the limit of their queue.
class DeletionService {
 public:
  explicit DeletionService(LeaderCore& core);

  Task<Result<pb::ListDeletedResponse>> List(const CallContext& context, const pb::ListDeletedRequest& request);

 private:
  Task<Status> WaitForEarlierRemovals(Fid parent);
  Task<> TrimQueues();

  LeaderCore& core_;
  TaskScope tasks_;
};

}  // namespace firn::meta
