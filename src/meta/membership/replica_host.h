#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/cluster_map.h"
#include "io/task_scope.h"
#include "meta/membership/health_view.h"
#include "meta/membership/load_policy.h"
#include "raft/replica.h"

namespace firn::meta {

// A state machine with its store and its Raft replica.
class HostedReplica {
 public:
  virtual ~HostedReplica() = default;
  virtual raft::Replica& GetReplica() = 0;
  // False while a new leader would have to wait before it serves.
  virtual bool IsTransferCheap() { return true; }
  // False until this leader has proposed the entries that begin its term. Without them, its successor would take the
  // term for a cold start, and wait for the storage nodes.
  virtual bool HasBegunTerm() const { return true; }
  // For a leader: false while it is halted, or waits for a storage node after a cold start.
  virtual bool IsHistoryConfirmed() { return true; }

  // Whether the group's commits depend on a nearly full disk.
  bool is_short_of_space = false;
  // Whether this node's disk, or one that the group's commits depend on, is in HealthView::exhausted_nodes.
  bool is_reserve_exhausted = false;
};

// The store's directory.
inline std::string GetStorePath(ShardId group) { return fmt::format("shard-{}", group); }

// Keeps the replicas of one reactor as the cluster map describes them: starts and deletes replicas, and moves the
// membership and the leadership of the groups that they lead toward the map. An impaired node gives its
// leaderships up.
class ReplicaHost {
 public:
  using Starter = Function<Task<Result<std::unique_ptr<HostedReplica>>>(raft::ReplicaOptions)>;

  // `start_replica` gets options with only the group and its initial voters.
  ReplicaHost(const Environment& environment, size_t reactor_index, raft::Host& host, Starter start_replica);

  // Starts the replicas of `map`, and then follows SetMap. Each map must be on this node's disk already, or a restart
  // could delete a replica that has joined its group.
  Task<Status> Start(SharedMap map);
  void SetMap(SharedMap map);
  void SetHealth(HealthView health);

  // Null if `group` has no replica here.
  HostedReplica* Find(ShardId group) const;
  // Fills in the replicas and the former replicas.
  pb::MetaNodeStatus GetStatus() const;

  // As Find, for a request that counts toward the load of `context.reactor_key`.
  HostedReplica* FindForRequest(const CallContext& context);
  // The loads since the previous call, of the shards that this reactor leads.
  std::vector<ShardLoad> TakeLoads();

 private:
  struct Entry {
    std::unique_ptr<HostedReplica> replica;
    TimePoint healthy_since = kNoDeadline;      // It has led, with all voters current and answering, from then on.
    TimePoint transfer_deadline = kNoDeadline;  // A leader that must leave waits no longer for a cheap transfer.
    bool has_passed_to_successor = false;       // In this failover. Two nodes may know different plans.
    ShardLoad load;
  };

  // A replica that the map places elsewhere. On old disks it may have the only copy of its group's state, so it is
  // suspended, and deleted only once the group serves without it.
  struct FormerReplica {
    std::unique_ptr<HostedReplica> replica;  // Null if it cannot be opened.
    bool is_superseded = false;
  };

  Task<Result<std::unique_ptr<HostedReplica>>> StartReplica(const pb::ClusterMap& map, ShardId group);
  Task<Status> DeleteReplica(ShardId group);
  // StartAssignedReplicas then starts empty ones, which their groups treat as those of a wiped disk.
  Task<Status> DiscardDivergedReplicas();
  Task<Status> StartAssignedReplicas(const pb::ClusterMap& map);
  Task<> SuspendReplica(const pb::ClusterMap& map, ShardId group);
  Task<Status> RetireUnassignedReplicas(const pb::ClusterMap& map);
  // Whether a host of `group` leads it with a confirmed history, and without this node.
  Task<bool> IsServedElsewhere(ShardId group);
  Task<> WatchFormerReplicas();
  Task<> FollowMap();
  Task<> ReconcileGroups();
  // Returns true if the membership is not yet that of `placement`.
  bool ReconcileMembership(Entry& entry, const pb::GroupPlacement& placement);
  void ReconcileLeadership(Entry& entry, const pb::GroupPlacement& placement);
  // Returns true if this replica would still have to pass the leadership on, should it win the current election.
  bool PassToFailoverSuccessor(ShardId group, Entry& entry);
  // Whether `nodes` has a voter, and the other voters that answer are no majority.
  bool DoesQuorumDependOn(const pb::Membership& membership, const std::set<NodeId>& nodes) const;
  void ResignToHealthyVoter(ShardId group, raft::Replica& replica);
  std::vector<ShardId> ListGroups(const pb::ClusterMap& map, bool is_assigned) const;

  const Environment& environment_;
  const size_t reactor_index_;
  raft::Host& host_;
  Starter start_replica_;
  SharedMap map_;
  HealthView health_;
  std::map<ShardId, Entry> replicas_;
  std::map<ShardId, FormerReplica> former_replicas_;
  Notifier replica_retired_;
  std::set<ShardId> absent_groups_;    // Known to have nothing on this disk.
  std::set<ShardId> diverged_groups_;  // Their replicas have yet to be discarded.
  std::map<ShardId, uint64_t> divergence_counts_;
  TimePoint next_transfer_time_;
  Notifier map_changed_;
  Notifier goal_changed_;  // The map or the health.
  TaskScope tasks_;
};

}  // namespace firn::meta
