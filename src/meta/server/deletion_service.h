#pragma once

#include <map>
#include <memory>

#include "archive/archive_client.h"
#include "meta/server/leader_core.h"
#include "proto/undelete.pb.h"

namespace firn::meta {

struct DeletionPage {
  pb::ListDeletedResponse response;
  // By index in response.names(): the objects of files that were deleted before a restore or rollback of the metadata.
  // The history that was lost may have purged them.
  std::map<int, pb::ArchiveObject> unverified_objects;
};

// Lists a shard's deletion records, and removes those that have expired or exceed the limit of their queue.
class DeletionService {
 public:
  explicit DeletionService(LeaderCore& core);

  Task<Result<pb::ListDeletedResponse>> ListDeleted(const CallContext& context, const pb::ListDeletedRequest& request);

 private:
  Task<Status> WaitForEarlierRemovals(Fid parent);
  Task<Status> DropPurgedNames(DeletionPage& page);
  Task<> TrimQueues();

  LeaderCore& core_;
  std::unique_ptr<ArchiveClient> archive_;
  TaskScope tasks_;
};

}  // namespace firn::meta
