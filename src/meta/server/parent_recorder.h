#pragma once

#include "meta/leader_context.h"
#include "rpc/method.h"

namespace firn::methods {

inline constexpr Method<pb::RecordParents, pb::Empty> kRecordParents{270, "RecordParents", kMetaRole};

}  // namespace firn::methods

namespace firn::meta {

// Reads the names of a shard that was written before inodes listed their directories, once, and has each inode's shard
// fill Inode.parents. The position is durable, so a new leader continues from it.
class ParentRecorder {
 public:
  explicit ParentRecorder(LeaderContext& context);

  // From the recorder of another shard, which has names of this shard's inodes.
  Task<Result<pb::Empty>> RecordParents(const CallContext& context, const pb::RecordParents& request);

 private:
  Task<> Run();
  Task<Status> RecordPage();
  Task<Status> Execute(pb::RecordParents parents);

  LeaderContext& context_;
  TaskScope tasks_;
};

}  // namespace firn::meta
