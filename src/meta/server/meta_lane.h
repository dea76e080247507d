#pragma once

#include <map>
#include <memory>

#include "meta/server/shard.h"
#include "rpc/server.h"

namespace firn::meta {

// The shards of one event loop, and the methods that serve them.
class MetaLane {
 public:
  // Constructed and used on the lane `index`.
  MetaLane(const Environment& environment, size_t index);

  Task<Status> StartShards(raft::Host& host);

  std::vector<pb::ReplicaStatus> GetReplicaStatuses() const;
  RpcServer& GetServer() { return server_; }

 private:
  // Routes requests to the member of Leader that `get_component` selects.
  template <typename Component, typename Selector>
  LeaderDispatcher<Component> MakeDispatcher(Selector get_component);
  void RegisterMethods();

  const Environment& environment_;
  const size_t index_;
  Network& network_;
  ShardRouter router_;
  std::map<ShardId, std::unique_ptr<Shard>> shards_;
  RpcServer server_;
};

}  // namespace firn::meta
