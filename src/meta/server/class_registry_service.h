#pragma once

#include <map>

#include "meta/server/class_resolver.h"

namespace firn::meta {

// On the first shard: changes the registry, copies it to all shards, and keeps walking the trees of the classes.
class ClassRegistryService {
 public:
  ClassRegistryService(LeaderCore& core, ClassResolver& classes);

  Task<Result<pb::ClassRegistry>> UpdateClasses(const CallContext& context, const pb::UpdateClassesRequest& request);
  Task<Result<pb::Empty>> CopyClasses(const CallContext& context, const pb::ClassRegistry& request);

 private:
  Task<Status> CheckCanServe(ErrorCode level_error);
  Task<> Run();
  Task<Status> CopyToShards();
  Task<Status> CopyToShard(ShardId shard, const pb::ClassRegistry& registry);
  Task<> RunWalks(std::shared_ptr<const pb::ClassRegistry> registry, Fid root, Duration interval);

  LeaderCore& core_;
  ClassResolver& classes_;
  std::map<ShardId, uint64_t> copied_versions_;
  int running_walk_count_ = 0;
  Notifier walk_ended_;
  TaskScope walks_;
  TaskScope tasks_;
};

}  // namespace firn::meta
