#pragma once

#include "cluster/service.h"
#include "cluster/shard_router.h"
#include "rpc/server.h"

namespace firn {

// Gives the first reactor the map in the data directory, if it has one that is intact, and returns its version or 0.
Task<Result<uint64_t>> LoadStoredMap(const Environment& environment);
// First makes the node require the map's feature level.
Task<Status> StoreMap(const Environment& environment, const pb::ClusterMap& map);

// A node's part in the cluster map, on its first reactor: reports to the leader of group 0, which answers with each new
// version; stores the map; and serves it to other processes.
class MapFollower {
 public:
  // All are optional.
  struct Hooks {
    Function<Task<>(pb::Heartbeat&)> fill_heartbeat;
    Function<void(SharedMap)> handle_stored_map;
    Function<bool()> has_latest_map;
  };

  MapFollower(const Environment& environment, uint64_t stored_version, Hooks hooks);

 private:
  Task<Result<pb::GetClusterMapResponse>> GetMap(const pb::GetClusterMapRequest& request);
  Task<> StoreMaps();
  Task<> SendHeartbeats();

  const Environment& environment_;
  Network& network_;
  Hooks hooks_;
  ShardRouter router_;
  uint64_t stored_version_;
  Notifier map_stored_;
  TaskScope tasks_;
  RpcServer server_;
};

}  // namespace firn
