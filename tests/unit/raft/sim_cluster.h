#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "raft/replica.h"
#include "sim/runtime/world.h"

namespace firn::raft {

// What all replicas of one group have done. A replica that contradicts it fails the test.
struct GroupHistory {
  struct Step {
    uint64_t previous_index;
    uint64_t digest;  // Of the command and of the state that it read.
  };
  std::map<uint64_t, Step> steps;
  std::map<uint64_t, NodeId> leaders_by_term;
  std::set<NodeId> damaged_nodes;  // Only what they acknowledge is checked.
  uint64_t acknowledged_index = 0;
  int checkpoint_count = 0;
};

struct SimClusterOptions {
  uint64_t seed = 1;
  uint32_t node_count = 3;
  uint32_t voter_count = 3;  // The first nodes.
  uint32_t group_count = 2;
  uint64_t segment_size = 16 * kKiB;
  uint32_t segment_limit = 4;
  uint64_t retained_bytes = 64 * kKiB;
  bool has_uneven_machines = false;  // Clock rates within 5% of true time, and different numbers of reactors.
};

// Hosts and replicas in the simulator, with a state machine that checks each step against a GroupHistory.
class SimCluster {
 public:
  explicit SimCluster(SimClusterOptions options = {});

  sim::World& GetWorld() { return world_; }
  sim::Process& GetNode(NodeId node) { return world_.GetNode(node); }
  GroupHistory& GetHistory(GroupId group) { return histories_[group]; }

  // Calls `function` on the replica's reactor. Returns false if the replica is not running.
  bool CallReplica(NodeId node, GroupId group, FunctionRef<void(Replica&)> function);
  // The node whose replica holds a read lease, or 0. Checks that there is only one, and that its store is up to date.
  NodeId FindLeader(GroupId group);
  bool IsCurrent(NodeId node);
  pb::ReplicaStatus GetStatus(NodeId node, GroupId group);
  // Changes the store beneath the replica, in a way that differs for each node.
  void DamageStore(NodeId node, GroupId group, bool changes_outcomes);
  // Waits until every group has a leader and every running member is current.
  [[nodiscard]] bool WaitUntilHealthy(Duration timeout = 5s);

  // Proposes a unique command on every replica that accepts it.
  void Propose(GroupId group, size_t size = 100);
  // Proposes until `count` further commands are acknowledged.
  [[nodiscard]] bool Commit(GroupId group, size_t count = 1, Duration timeout = 10s);
  // Waits until every running member has applied everything, and compares their stores.
  [[nodiscard]] bool WaitUntilConverged(Duration timeout = 10s);

  std::string DescribeReplicas();

 private:
  sim::MemoryStore& GetStore(NodeId node, GroupId group);
  // The running members of the group according to its leader, or none without a leader.
  std::vector<NodeId> GetRunningMembers(GroupId group);

  const SimClusterOptions options_;
  std::map<GroupId, GroupHistory> histories_;
  uint64_t command_count_ = 0;
  sim::World world_;
};

}  // namespace firn::raft
