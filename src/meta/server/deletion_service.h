#pragma once

#include <map>
#include <memory>

#include "archive/archive_client.h"
#include "meta/recovery/undelete_marker.h"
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
  DeletionService(LeaderCore& core, UndeleteMarker& marker);

  Task<Result<pb::ListDeletedResponse>> ListDeleted(const CallContext& context, const pb::ListDeletedRequest& request);
  Task<Result<pb::Empty>> FlushUndeleteMarks(const CallContext& context, const pb::Empty& request);

 private:
  Task<Status> WaitForEarlierSteps(Function<bool(const pb::Step&)> is_awaited);
  Task<Status> DropPurgedNames(DeletionPage& page);
  Task<> FollowDiskSpace();
  Task<> TrimQueues();
  Task<> TrimUserQueues();
  // Until `command` has nothing left to remove.
  Task<Status> RepeatTrim(pb::HsmCommand command);

  LeaderCore& core_;
  UndeleteMarker& marker_;
  std::unique_ptr<ArchiveClient> archive_;
  TaskScope tasks_;
};

}  // namespace firn::meta
