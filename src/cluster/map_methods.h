#pragma once

#include "proto/cluster.pb.h"
#include "rpc/method.h"

namespace firn::methods {

inline constexpr uint32_t kNodeRoles = kMetaRole | kDataRole | kArchiveRole | kMoverRole;

// Every metadata, data and archive node answers this on lane key 0, with the newest map that it knows.
inline constexpr Method<pb::GetClusterMapRequest, pb::GetClusterMapResponse> kGetClusterMap{700, "GetClusterMap",
                                                                                            kNodeRoles | kClientRole};

// Methods of the leader of group 0. Call them through a ShardRouter.
inline constexpr Method<pb::Heartbeat, pb::GetClusterMapResponse> kHeartbeat{701, "Heartbeat", kNodeRoles};
// Returns the map that includes the change.
inline constexpr Method<pb::ChangeClusterRequest, pb::ClusterMap> kChangeCluster{702, "ChangeCluster", kMetaRole};

constexpr bool IsMapMethod(MethodId id) { return id / 100 == kGetClusterMap.id / 100; }

}  // namespace firn::methods
