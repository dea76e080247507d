#pragma once

#include "common/ids.h"
#include "proto/meta.pb.h"

namespace firn {

// The shard that must receive `mutation` and that stores its reply. For a change that spans shards it is the
// highest shard involved, which takes its intents last and so can decide in the same log entry. A create goes to
// its parent's shard, because nothing can wait for an inode that has no name yet.
ShardId GetHomeShard(const pb::Mutation& mutation);

// The inode of a SetAttributes, SetXattr or Allocate; 0 for any other mutation.
Fid GetUpdatedInode(const pb::Mutation& mutation);

}  // namespace firn
