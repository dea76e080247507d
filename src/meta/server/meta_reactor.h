#pragma once

#include "meta/membership/map_leader.h"
#include "meta/server/shard.h"
#include "rpc/server.h"

namespace firn::meta {

// The shards of one event loop, and the methods that serve them.
class MetaReactor {
 public:
  // Constructed and used on the reactor `index`.
  MetaReactor(const Environment& environment, size_t index, raft::Host& host);

  // As those of ReplicaHost.
  Task<Status> StartShards(SharedMap map);
  void SetMap(SharedMap map);
  void SetHealth(HealthView health);
  std::vector<ShardLoad> TakeLoads() { return replicas_.TakeLoads(); }

  Status TransferLeadership(ShardId shard, NodeId target);

  // True while this reactor leads group 0 and has its read lease.
  bool HasLatestMap();
  pb::MetaNodeStatus GetReplicaStatuses() const { return replicas_.GetStatus(); }
  RpcServer& GetServer() { return server_; }

 private:
  // Routes requests to the member of Leader that `get_component` selects.
  template <typename Component, typename Selector>
  LeaderDispatcher<Component> MakeDispatcher(Selector get_component);
  void RegisterMethods();
  void RegisterMapMethods();

  const Environment& environment_;
  Network& network_;
  ShardRouter router_;
  ReplicaHost replicas_;
  RequestForwarder forwarder_;
  RpcServer server_;
};

}  // namespace firn::meta
