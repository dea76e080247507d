// Replicas whose stores change beneath them. SimCluster fails a test in which a leader acknowledges a wrong outcome.
#include <gtest/gtest.h>

#include "sim_cluster.h"

namespace firn::raft {
namespace {

constexpr GroupId kGroup = 1;
constexpr uint64_t kSeedCount = 20;

// The next regular state check is 10 minutes away.
class VerifiedCluster : public SimCluster {
 public:
  explicit VerifiedCluster(uint64_t seed, uint32_t node_count = 3)
      : SimCluster({.seed = seed, .node_count = node_count, .voter_count = node_count, .group_count = 1}) {
    EXPECT_TRUE(WaitUntilHealthy() && Commit(kGroup, 10));
    GetWorld().RunFor(5s);
    for (NodeId node = 1; node <= node_count; ++node) EXPECT_TRUE(IsVerified(node));
    EXPECT_EQ(FindLeader(kGroup), 1);
  }

  bool IsVerified(NodeId node) {
    bool is_verified = false;
    CallReplica(node, kGroup, [&](Replica& replica) { is_verified = replica.IsVerified(); });
    return is_verified;
  }

  // Proposes commands until one more is acknowledged.
  bool Acknowledge(Duration timeout) {
    const uint64_t index = GetHistory(kGroup).acknowledged_index;
    for (const TimePoint deadline = GetWorld().GetNow() + timeout; GetWorld().GetNow() < deadline;) {
      Propose(kGroup);
      if (GetWorld().RunUntil([&] { return GetHistory(kGroup).acknowledged_index > index; }, 20ms)) return true;
    }
    return false;
  }

  bool WaitUntilDiverged(NodeId node) {
    return GetWorld().RunUntil([&] { return GetStatus(node, kGroup).is_diverged(); }, 5s);
  }

  void WipeNode(NodeId node) {
    GetNode(node).Crash();
    GetNode(node).GetDisk().Wipe();
    GetNode(node).Start();
  }
};

TEST(DivergenceTest, ReplicaIsOutvotedAtItsFirstOtherOutcome) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    for (const uint32_t node_count : {3, 5}) {
      VerifiedCluster cluster(seed, node_count);
      const auto damaged_node = static_cast<NodeId>(1 + seed % node_count);
      cluster.DamageStore(damaged_node, kGroup, /*changes_outcomes=*/true);

      ASSERT_TRUE(cluster.Acknowledge(5s)) << "seed " << seed << "\n" << cluster.DescribeReplicas();

      ASSERT_TRUE(cluster.WaitUntilDiverged(damaged_node)) << "seed " << seed;
      for (NodeId node = 1; node <= node_count; ++node)
        EXPECT_EQ(cluster.GetStatus(node, kGroup).is_diverged(), node == damaged_node);
      EXPECT_TRUE(cluster.Acknowledge(5s));
    }
  }
}

TEST(DivergenceTest, TwoReplicasThatDifferAcknowledgeNothingUntilTheThirdDecides) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    VerifiedCluster cluster(seed);
    const NodeId damaged_node = 1 + seed % 2;
    cluster.GetNode(3).Pause();
    cluster.DamageStore(damaged_node, kGroup, /*changes_outcomes=*/true);

    ASSERT_FALSE(cluster.Acknowledge(10s));

    cluster.GetNode(3).Resume();
    ASSERT_TRUE(cluster.Acknowledge(10s)) << "seed " << seed << "\n" << cluster.DescribeReplicas();
    EXPECT_TRUE(cluster.WaitUntilDiverged(damaged_node));
  }
}

TEST(DivergenceTest, FollowerThatFailsBeforeItsReportDelaysNoAcknowledgementForLong) {
  for (uint64_t seed = 1; seed <= 5 * kSeedCount; ++seed) {
    VerifiedCluster cluster(seed);
    const uint64_t index = cluster.GetHistory(kGroup).acknowledged_index;
    cluster.Propose(kGroup);
    cluster.GetWorld().RunFor(cluster.GetWorld().GetRandom().GetDuration(0s, 2ms));
    cluster.GetNode(2 + seed % 2).Pause();

    cluster.GetWorld().RunFor(20ms);

    ASSERT_GT(cluster.GetHistory(kGroup).acknowledged_index, index) << "seed " << seed;
  }
}

TEST(DivergenceTest, StateThatOnlyTheLeaderHasIsNotCopiedAndTheDisputeSurvivesRestarts) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    VerifiedCluster cluster(seed);
    ASSERT_TRUE(cluster.Commit(kGroup, 2000));
    cluster.DamageStore(1, kGroup, /*changes_outcomes=*/false);

    cluster.WipeNode(3);
    cluster.GetWorld().RunFor(30s);

    ASSERT_EQ(cluster.GetHistory(kGroup).checkpoint_count, 0) << "seed " << seed;
    for (const NodeId node : {1, 2}) ASSERT_TRUE(cluster.GetStatus(node, kGroup).is_disputed());
    EXPECT_TRUE(cluster.Acknowledge(1s));

    cluster.GetNode(3).Crash();
    for (const NodeId node : {1, 2}) cluster.GetNode(node).Restart();
    cluster.GetWorld().RunFor(1s);
    for (const NodeId node : {1, 2}) ASSERT_TRUE(cluster.GetStatus(node, kGroup).is_disputed());

    // The operator's remedy.
    cluster.WipeNode(1);
    cluster.GetNode(3).Start();
    ASSERT_TRUE(cluster.WaitUntilHealthy(30s) && cluster.WaitUntilConverged()) << cluster.DescribeReplicas();
    EXPECT_TRUE(cluster.GetWorld().RunUntil([&] { return !cluster.GetStatus(2, kGroup).is_disputed(); }, 10s));
  }
}

TEST(DivergenceTest, CheckpointBesideASilentVoterRestoresTheServiceAndOutvotesNobody) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    VerifiedCluster cluster(seed);
    const bool is_leader_damaged = seed % 2 == 0;
    cluster.GetWorld().GetFabric().Block(cluster.GetNode(1), cluster.GetNode(3));
    cluster.GetWorld().RunFor(2s);
    ASSERT_TRUE(cluster.Commit(kGroup, 2000));
    cluster.GetWorld().RunFor(1s);
    if (is_leader_damaged) cluster.DamageStore(1, kGroup, /*changes_outcomes=*/false);
    cluster.GetNode(2).Crash();
    cluster.GetWorld().GetFabric().Unblock(cluster.GetNode(1), cluster.GetNode(3));

    ASSERT_TRUE(cluster.Acknowledge(5s)) << "seed " << seed << "\n" << cluster.DescribeReplicas();
    ASSERT_EQ(cluster.GetHistory(kGroup).checkpoint_count, 1);

    cluster.GetNode(2).Start();
    cluster.GetWorld().RunFor(30s);
    for (const NodeId node : {1, 2, 3}) {
      ASSERT_FALSE(cluster.GetStatus(node, kGroup).is_diverged()) << "seed " << seed;
      ASSERT_EQ(cluster.GetStatus(node, kGroup).is_disputed(), is_leader_damaged)
          << "seed " << seed << ", node " << node;
    }
    if (is_leader_damaged) continue;
    // The pass with node 2 has given the copy its vote.
    cluster.DamageStore(2, kGroup, /*changes_outcomes=*/true);
    ASSERT_TRUE(cluster.Acknowledge(5s));
    EXPECT_TRUE(cluster.WaitUntilDiverged(2)) << "seed " << seed;
  }
}

TEST(DivergenceTest, RestartedReplicaGetsNoLeadershipBeforeItsStoreIsConfirmed) {
  VerifiedCluster cluster(1);
  cluster.GetNode(2).Restart();
  const auto are_all_voters_current = [&] {
    bool is_current = false;
    cluster.CallReplica(1, kGroup, [&](Replica& replica) { is_current = replica.AreAllVotersCurrent(); });
    return is_current;
  };
  ASSERT_TRUE(cluster.GetWorld().RunUntil([&] { return !are_all_voters_current(); }, 1s));

  ASSERT_TRUE(cluster.GetWorld().RunUntil(are_all_voters_current, 5s));

  EXPECT_TRUE(cluster.IsVerified(2));
}

}  // namespace
}  // namespace firn::raft
