#pragma once

#include <map>

#include "cluster/shard_router.h"
#include "io/task_scope.h"
#include "meta/membership/planner.h"
#include "raft/replica.h"

namespace firn::meta {

// The leader of group 0 for one term. It collects the nodes' heartbeats and commits what the planner and the operator
// change, one map at a time. It keeps nothing that a successor needs.
class MapLeader {
 public:
  MapLeader(const ClusterConfig& config, Network& network, raft::Replica& replica, SharedMap map);

  Task<Result<pb::GetClusterMapResponse>> HandleHeartbeat(const CallContext& context, pb::Heartbeat& heartbeat);
  Task<Result<pb::ClusterMap>> ChangeCluster(const CallContext& context, pb::ChangeClusterRequest& request);
  Task<Result<pb::MaintenanceSettings>> ChangeMaintenance(const CallContext& context, pb::MaintenanceRequest& request);
  Task<Result<pb::UpgradeStatus>> UpgradeCluster(const CallContext& context, pb::UpgradeRequest& request);
  void HandleAppliedMap(SharedMap map);

  TaskScope& GetTasks() { return tasks_; }

 private:
  struct Contact {
    pb::Heartbeat heartbeat;
    TimePoint time;
  };

  ClusterHealth AssessHealth() const;
  // Has only the nodes that report after `start_time`: an earlier heartbeat may be from a program that was replaced.
  Task<ClusterHealth> CollectFreshHeartbeats(TimePoint start_time);
  // Applies `change`, `required_level` and then the planner to the latest map, and commits the result if it differs.
  Task<Status> UpdateMap(const pb::ChangeClusterRequest& change, FeatureLevel required_level = kFirstFeatureLevel);
  Task<Status> RecoverNewerMap();
  Task<Status> CommitMap(const pb::ClusterMap& map);
  Task<> RunPlanner();

  const ClusterConfig& config_;
  Network& network_;
  raft::Replica& replica_;
  ShardRouter router_{network_, config_};
  SharedMap map_;
  uint64_t proposed_version_ = 0;
  std::map<NodeId, Contact> contacts_;
  std::map<NodeId, TimePoint> first_seen_times_;       // When this leader first had the node in its map.
  std::map<NodeId, TimePoint> maintenance_end_times_;  // kNoDeadline during a window.
  Notifier map_applied_;
  Notifier heartbeat_arrived_;
  TaskScope tasks_;
};

}  // namespace firn::meta
