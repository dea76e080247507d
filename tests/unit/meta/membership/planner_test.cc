#include "meta/membership/planner.h"

#include <gmock/gmock.h>

#include "cluster/chunk_placement.h"
#include "cluster/placement.h"
#include "meta/membership/operator_changes.h"
#include "sim/runtime/world.h"

namespace firn::meta {
namespace {

using testing::HasSubstr;

// Nodes that do at once whatever the map says.
class PlannerTest : public testing::Test {
 protected:
  void CreateMap(const sim::ClusterShape& shape) { map = MakeInitialMap(sim::MakeClusterConfig(shape)); }

  NodeId AddNode(Role role, std::string domain = {}) {
    const std::string name = fmt::format("added{}", map.nodes_size());
    pb::ChangeClusterRequest request;
    *request.mutable_add_node() = ToMapNode({0, name, role, name + ":1", std::move(domain)});
    EXPECT_TRUE(ApplyOperatorChange(request, ReportHealth(), map).ok());
    return map.nodes().rbegin()->id();
  }

  Status SetState(NodeId node, pb::NodeState state) {
    pb::ChangeClusterRequest request;
    request.mutable_set_node_state()->set_node(node);
    request.mutable_set_node_state()->set_state(state);
    return ApplyOperatorChange(request, ReportHealth(), map);
  }

  ClusterHealth ReportHealth() {
    heartbeats_.clear();
    for (ShardId id = kMapGroup; id <= GetShardCount(map); ++id) {
      const pb::GroupPlacement& group = map.groups(static_cast<int>(id));
      for (NodeId node : GetGroupHosts(map, id)) {
        pb::ReplicaStatus& replica = *heartbeats_[node].add_replicas();
        replica.set_shard(id);
        replica.set_is_leader(Contains(group.voters(), node));
        replica.set_is_current(true);
        replica.set_is_membership_committed(true);
        replica.mutable_membership()->set_epoch(group.epoch());
        *replica.mutable_membership()->mutable_voters() = group.voters();
      }
    }
    ClusterHealth health{.dead_nodes = dead_nodes};
    for (const pb::MapNode& node : map.nodes()) {
      pb::Heartbeat& heartbeat = heartbeats_[node.id()];
      heartbeat.set_map_version(map.version());
      heartbeat.set_settled_placement_version(node.role() == kDataRole ? map.chunk_placement_version()
                                                                       : map.archive_placement_version());
      heartbeat.set_capacity_bytes(kGiB);
      if (!nodes_before_fence.contains(node.id()))
        heartbeat.set_fenced_placement_version(map.fenced_placement_version());
      if (!dead_nodes.contains(node.id()) && !silent_nodes.contains(node.id()))
        health.heartbeats[node.id()] = &heartbeat;
    }
    return health;
  }

  // Plans until the map stops changing. Returns the number of replicas that moved.
  int Settle() {
    for (int move_count = 0;;) {
      const ClusterHealth health = ReportHealth();
      map.set_version(map.version() + 1);
      const std::string previous = map.SerializeAsString();
      PlanReplicas(health, /*may_balance=*/true, map);
      PlanStorage(health, map);
      if (map.SerializeAsString() == previous) return move_count;
      for (const pb::GroupPlacement& group : map.groups()) move_count += group.pending_target() != 0 ? 1 : 0;
      FIRN_CHECK(map.version() < 10000);
    }
  }

  std::map<NodeId, int> CountLeaders() const {
    std::map<NodeId, int> counts;
    for (ShardId shard = kFirstShard; shard <= GetShardCount(map); ++shard) ++counts[GetGroupHosts(map, shard).front()];
    return counts;
  }

  pb::ClusterMap map;
  std::set<NodeId> dead_nodes;
  std::set<NodeId> silent_nodes;
  std::set<NodeId> nodes_before_fence;

 private:
  std::map<NodeId, pb::Heartbeat> heartbeats_;
};

TEST_F(PlannerTest, AddedNodeGetsItsShareWithNoFurtherMove) {
  CreateMap({.meta_count = 24, .shard_count = 240});
  const NodeId node = AddNode(kMetaRole);
  const int move_count = Settle();
  EXPECT_EQ(move_count, CountReplicas(map)[node]);
  for (NodeId other : GetNodesWithRole(map, kMetaRole)) {
    EXPECT_THAT(CountReplicas(map)[other], testing::AnyOf(28, 29));
    EXPECT_THAT(CountLeaders()[other], testing::AnyOf(9, 10));
  }
}

TEST_F(PlannerTest, SingleNodeGrowsToThreeReplicas) {
  CreateMap({.meta_count = 1});
  for (int count = 0; count < 3; ++count) AddNode(kMetaRole);
  Settle();
  for (const pb::GroupPlacement& group : map.groups()) EXPECT_EQ(group.voters_size(), kReplicaCount);
}

TEST_F(PlannerTest, DeadNodesAreReplacedOnlyByLiveSpares) {
  CreateMap({});
  dead_nodes = {1, 4, 7};
  for (Role role : {kMetaRole, kDataRole, kArchiveRole}) silent_nodes.insert(AddNode(role));
  Settle();
  for (NodeId node : dead_nodes) EXPECT_TRUE(HoldsData(map, node)) << node;
  silent_nodes.clear();
  Settle();
  for (NodeId node : dead_nodes) EXPECT_FALSE(HoldsData(map, node)) << node;
}

TEST_F(PlannerTest, NothingMovesWhileANodeRestarts) {
  CreateMap({.meta_count = 4, .data_count = 4, .archive_count = 3, .shard_count = 8});
  const pb::ClusterMap initial_map = map;
  silent_nodes = {1, 5, 9};
  Settle();
  map.set_version(0);
  EXPECT_EQ(map.ShortDebugString(), initial_map.ShortDebugString());
}

TEST_F(PlannerTest, TargetOfADrainCannotLeave) {
  CreateMap({});
  const NodeId spare = AddNode(kMetaRole);
  ASSERT_TRUE(SetState(1, pb::NODE_DRAINING).ok());
  EXPECT_THAT(SetState(spare, pb::NODE_DRAINING).message(), HasSubstr("add a node first"));
  EXPECT_THAT(SetState(spare, pb::NODE_REMOVED).message(), HasSubstr("add a node first"));
  EXPECT_EQ(SetState(1, pb::NODE_REMOVED).code(), pb::BUSY);
  Settle();
  EXPECT_TRUE(SetState(1, pb::NODE_REMOVED).ok());
}

TEST_F(PlannerTest, EarlierPlacementStaysUntilAllNodesHaveSeenItsFence) {
  CreateMap({});
  map.set_feature_level(kFormat5Level);
  nodes_before_fence = {AddNode(kDataRole)};
  Settle();
  EXPECT_EQ(map.fenced_placement_version(), map.chunk_placement_version());
  EXPECT_EQ(map.chunk_placements_size(), 2);
  nodes_before_fence.clear();
  Settle();
  EXPECT_EQ(map.chunk_placements_size(), 1);
}

TEST_F(PlannerTest, ChunksSpanDomainsAndAnAddedNodeReplacesOneReplica) {
  CreateMap({.data_count = 0});
  for (const char* domain : {"a", "a", "a", "b", "b", "c"}) AddNode(kDataRole, domain);
  Settle();
  const pb::ClusterMap earlier_map = map;
  AddNode(kDataRole, "c");
  Settle();
  int moved_count = 0;
  for (uint64_t nonce = 0; nonce < 1000; ++nonce) {
    std::vector<NodeId> replicas = GetChunkReplicas(map, {.nonce = nonce});
    ASSERT_EQ(replicas.size(), kReplicaCount);
    for (NodeId node : replicas) EXPECT_EQ(CountDomainConflicts(map, node, replicas), 0);
    for (NodeId node : GetChunkReplicas(earlier_map, {.nonce = nonce})) std::erase(replicas, node);
    EXPECT_LE(replicas.size(), 1);
    moved_count += static_cast<int>(replicas.size());
  }
  EXPECT_NEAR(moved_count, 500, 100);
}

TEST_F(PlannerTest, AnEmptyNodeCannotLeaveGroupsThatGrowToFiveVoters) {
  CreateMap({.meta_count = 4});
  map.set_feature_level(kFiveVotersLevel);
  const NodeId empty_node = AddNode(kMetaRole);
  pb::ChangeClusterRequest request;
  request.set_meta_replica_count(5);
  ASSERT_TRUE(ApplyOperatorChange(request, ReportHealth(), map).ok());
  EXPECT_THAT(SetState(empty_node, pb::NODE_DRAINING).message(), HasSubstr("would remain for 5 copies"));
}

}  // namespace
}  // namespace firn::meta
