#pragma once

#include "proto/cluster.pb.h"
#include "rpc/method.h"

namespace firn::methods {

inline constexpr uint32_t kNodeRoles = kMetaRole | kDataRole | kArchiveRole | kMoverRole;

// Every metadata, data and archive node answers this on reactor key 0, with the newest map that it knows.
inline constexpr Method<pb::GetClusterMapRequest, pb::GetClusterMapResponse> kGetClusterMap{700, "GetClusterMap",
                                                                                            kNodeRoles | kClientRole};

// Methods of the leader of group 0. Call them through a ShardRouter.
inline constexpr Method<pb::Heartbeat, pb::GetClusterMapResponse> kHeartbeat{701, "Heartbeat", kNodeRoles};
// Returns the map that includes the change.
inline constexpr Method<pb::ChangeClusterRequest, pb::ClusterMap> kChangeCluster{702, "ChangeCluster", kMetaRole};
inline constexpr Method<pb::UpgradeRequest, pb::UpgradeStatus> kUpgradeCluster{703, "UpgradeCluster",
                                                                               kMetaRole | kClientRole};
inline constexpr Method<pb::MaintenanceRequest, pb::MaintenanceSettings> kChangeMaintenance{704, "ChangeMaintenance",
                                                                                            kMetaRole | kClientRole};

// A metadata node, on reactor key 0, takes this map if it is newer. The leader of group 0 then continues from it.
inline constexpr Method<pb::ClusterMap, pb::Empty> kAdoptClusterMap{706, "AdoptClusterMap", kMetaRole};

// Metadata nodes exchange their health, on reactor key 0.
inline constexpr Method<pb::NodeHealth, pb::NodeHealth> kProbePeer{710, "ProbePeer", kMetaRole};

// A ShardRouter sends the first to a follower, which sends the second to the leader. The reactor key is the group, and
// each call has the kind of the method that it carries.
inline constexpr Method<pb::ForwardRequest, pb::ForwardResponse> kForward{711, "Forward", kNodeRoles | kClientRole};
inline constexpr Method<pb::ForwardRequest, pb::ForwardResponse> kServeForwarded{712, "ServeForwarded", kMetaRole};
// Replaces the second if the caller is a client.
inline constexpr Method<pb::ForwardRequest, pb::ForwardResponse> kServeForwardedClient{
    kForwardedClientMethod, "ServeForwardedClient", kMetaRole};

constexpr bool IsMapMethod(MethodId id) { return id / 100 == kGetClusterMap.id / 100; }

}  // namespace firn::methods
