#include "meta/membership/group_balancer.h"

#include <ctime>
#include <iostream>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/chunk_placement.h"
#include "cluster/placement.h"
#include "meta/membership/planner.h"
#include "sim/runtime/world.h"

namespace firn::meta {
namespace {

constexpr uint64_t kTerabyte = 1'000'000'000'000;

using Table = std::vector<std::vector<NodeId>>;

class GroupBalancerTest : public testing::Test {
 protected:
  GroupBalancerTest() {
    map.set_feature_level(kDataDisksLevel);
    map.add_chunk_placements();
  }

  NodeId AddNode(uint64_t capacity, std::string domain = {}) {
    const NodeId id = map.nodes_size() + 1;
    *map.add_nodes() = ToMapNode({id, fmt::format("data-{}", id), kDataRole, "10.100.100.100:7400", std::move(domain)});
    heartbeats[id].set_capacity_bytes(capacity);
    return id;
  }

  // As in the initial map, or in one of an earlier release.
  void PlaceByHashing() {
    for (const pb::MapNode& node : map.nodes()) map.mutable_chunk_placements(0)->add_nodes(node.id());
  }

  void Plan() {
    ClusterHealth health{.dead_nodes = dead_nodes};
    for (const auto& [node, heartbeat] : heartbeats) {
      if (!dead_nodes.contains(node)) health.heartbeats[node] = &heartbeat;
    }
    map.set_version(map.version() + 1);
    PlanStorage(health, map);
  }

  void Settle() {
    Plan();
    for (auto& [node, heartbeat] : heartbeats) heartbeat.set_settled_placement_version(map.chunk_placement_version());
    Plan();
    ASSERT_EQ(map.chunk_placements_size(), 1);
  }

  Table ListNodes(std::vector<NodeId> (*get_nodes)(const pb::ClusterMap&, const ChunkId&) = GetChunkReplicas) const {
    Table table;
    for (uint64_t group = 0; group < kPlacementGroupCount; ++group) table.push_back(get_nodes(map, {.nonce = group}));
    return table;
  }

  size_t CountMovedReplicas(const Table& earlier_table) const {
    size_t count = 0;
    for (size_t group = 0; const std::vector<NodeId>& replicas : ListNodes()) {
      count += std::ranges::count_if(replicas, [&](NodeId node) { return !Contains(earlier_table[group], node); });
      ++group;
    }
    return count;
  }

  // The bytes of chunks with which the first node is full.
  double ComputeTierCapacity() const {
    double capacity = HUGE_VAL;
    for (const auto& [node, share] : ComputeChunkShares(map))
      capacity = std::min(capacity, static_cast<double>(heartbeats.at(node).capacity_bytes()) / share);
    return capacity;
  }

  double ComputeFullestToMeanRatio() const {
    double total_bytes = 0;
    for (const NodeId node : map.chunk_placements().rbegin()->nodes())
      total_bytes += static_cast<double>(heartbeats.at(node).capacity_bytes());
    return total_bytes / kReplicaCount / ComputeTierCapacity();
  }

  void ExpectAtMostPerDomain(size_t limit) const {
    for (const std::vector<NodeId>& replicas : ListNodes()) {
      ASSERT_EQ(std::set(replicas.begin(), replicas.end()).size(), kReplicaCount);
      for (const NodeId node : replicas) ASSERT_LT(CountDomainConflicts(map, node, replicas), limit);
    }
  }

  pb::ClusterMap map;
  std::map<NodeId, pb::Heartbeat> heartbeats;
  std::set<NodeId> dead_nodes;
};

struct Site {
  int disk_count;
  int disks_per_node;
};

class SiteTest : public GroupBalancerTest, public testing::WithParamInterface<Site> {};

// data/disk_set_test.cc shows that the disks of one node fill alike.
TEST_P(SiteTest, FullestNodeIsWithinTenPercentOfTheMeanAndAnAddedDiskMovesLittle) {
  sim::Random random(1);
  const int node_count = GetParam().disk_count / GetParam().disks_per_node;
  for (int index = 0; index < node_count; ++index) {
    const auto disk_size = random.ChooseOneOf<uint64_t>({4, 8, 12, 16, 22}) * kTerabyte;
    AddNode(disk_size * GetParam().disks_per_node, fmt::format("rack-{}", index % 10));
  }
  PlaceByHashing();
  const double hashed_ratio = ComputeFullestToMeanRatio();
  Settle();
  const double ratio = ComputeFullestToMeanRatio();
  EXPECT_LT(ratio, 1.1);
  ExpectAtMostPerDomain(1);
  const size_t map_size = map.ByteSizeLong();
  EXPECT_LT(map_size, 25'000 + 60 * node_count);

  const Table table = ListNodes();
  const double capacity = ComputeTierCapacity();
  const uint64_t added_bytes = std::max(22 * kTerabyte, heartbeats[1].capacity_bytes() / 10);
  heartbeats[1].set_capacity_bytes(heartbeats[1].capacity_bytes() + added_bytes);
  const std::clock_t start_time = std::clock();
  Plan();
  const double duration_ms = 1000.0 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  const double due_count = static_cast<double>(added_bytes) / capacity * kPlacementGroupCount;
  EXPECT_NEAR(static_cast<double>(CountMovedReplicas(table)), due_count, 2 + due_count / 10);
  EXPECT_GE(ComputeTierCapacity(), capacity);
  EXPECT_LT(map.ByteSizeLong(), map_size + 2 * node_count + 10 * CountMovedReplicas(table) + 100);
  std::cout << fmt::format(
      "{} nodes: fullest {:.3f} ({:.3f} by hashing), map {} bytes, plan {:.1f} ms, {} replicas moved for {:.1f}\n",
      node_count, ratio, hashed_ratio, map_size, duration_ms, CountMovedReplicas(table), due_count);
}

INSTANTIATE_TEST_SUITE_P(, SiteTest,
                         testing::Values(Site{1020, 60}, Site{1000, 5}, Site{1000, 1}, Site{5040, 60}, Site{5000, 10}));

// Stored chunks are where 0.3.0 has put them.
TEST_F(GroupBalancerTest, HashedPlacementIsThatOfEarlierReleases) {
  for (const char* domain : {"a", "a", "b", "b", "c", "", ""}) AddNode(kTerabyte, domain);
  PlaceByHashing();
  std::string nodes;
  for (uint64_t nonce = 4090; nonce < 4100; ++nonce)
    nodes += fmt::format("{} ", fmt::join(GetChunkTargets(map, {.nonce = nonce}), ""));
  EXPECT_EQ(nodes, "47625 16573 52674 37652 13756 41756 31756 27456 53167 57641 ");
}

TEST_F(GroupBalancerTest, SmallNodeAddsItsCapacity) {
  for (int index = 0; index < 3; ++index) AddNode(512 * kMiB);
  PlaceByHashing();
  AddNode(128 * kMiB);
  Settle();
  EXPECT_NEAR(ComputeTierCapacity(), (3 * 512 + 128) * kMiB / 3.0, kMiB);
}

TEST_F(GroupBalancerTest, NodeAboveAThirdOfTheCapacityGetsEachGroupOnce) {
  for (const uint64_t capacity : {100, 1, 2, 2, 3}) AddNode(capacity * kTerabyte);
  PlaceByHashing();
  Settle();
  ExpectAtMostPerDomain(1);
  EXPECT_NEAR(ComputeTierCapacity() / kTerabyte, 4, 0.01);
}

TEST_F(GroupBalancerTest, ReplicasSpreadOverTheDomainsThatExist) {
  for (int index = 0; index < 4; ++index) AddNode(kTerabyte, "a");
  PlaceByHashing();
  for (const auto& [domain, limit] : {std::pair("b", 2), {"c", 1}, {"d", 1}}) {
    AddNode(kTerabyte, domain);
    Settle();
    ExpectAtMostPerDomain(limit);
  }
  dead_nodes = {5, 6};
  Settle();
  ExpectAtMostPerDomain(2);
}

TEST_F(GroupBalancerTest, OnlyTheReplicasOfADeadNodeMove) {
  for (uint64_t index = 0; index < 20; ++index) AddNode((1 + index % 3) * kTerabyte);
  Settle();
  const Table table = ListNodes();
  const double lost_count = ComputeChunkShares(map).at(2) * kPlacementGroupCount;
  dead_nodes = {2};
  Settle();
  EXPECT_NEAR(static_cast<double>(CountMovedReplicas(table)), lost_count, lost_count / 50);
}

TEST_F(GroupBalancerTest, ReadersAskTheTargetsOfAllPlacementsUntilTheNodesHaveSettled) {
  for (int index = 0; index < 8; ++index) AddNode(kTerabyte);
  PlaceByHashing();
  std::vector<Table> earlier_targets;
  for (uint64_t step = 1; step <= 4; ++step) {
    earlier_targets.push_back(ListNodes(GetChunkTargets));
    AddNode(step * kTerabyte);
    dead_nodes = step == 4 ? std::set<NodeId>{1, 2, 3, 4, 5, 6, 7, 8, 9} : std::set<NodeId>{};
    Plan();
  }
  ASSERT_EQ(map.chunk_placements_size(), 5);
  for (size_t group = 0; const std::vector<NodeId>& sources : ListNodes(GetChunkSources)) {
    for (const Table& targets : earlier_targets) ASSERT_THAT(sources, testing::IsSupersetOf(targets[group]));
    ++group;
  }
}

TEST_F(GroupBalancerTest, PlacementStaysForEqualNodesSmallChangesAndLowerLevels) {
  for (int index = 0; index < 6; ++index) AddNode(100 * kTerabyte);
  PlaceByHashing();
  heartbeats[1].set_capacity_bytes(101 * kTerabyte);
  Plan();
  EXPECT_EQ(map.chunk_placement_version(), 0);
  map.set_feature_level(kDataDisksLevel - 1);
  AddNode(kTerabyte);
  Settle();
  EXPECT_TRUE(map.chunk_placements(0).replicas().empty());
  map.set_feature_level(kDataDisksLevel);
  Settle();
  EXPECT_LT(ComputeFullestToMeanRatio(), 1.01);
}

TEST_F(GroupBalancerTest, NodeWithoutADiskGetsNoReplica) {
  for (int index = 0; index < 3; ++index) AddNode(kTerabyte);
  PlaceByHashing();
  const NodeId node = AddNode(0);
  Settle();
  EXPECT_FALSE(HoldsData(map, node));
}

}  // namespace
}  // namespace firn::meta
