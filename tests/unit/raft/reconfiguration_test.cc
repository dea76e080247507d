#include <gmock/gmock.h>

#include "core_cluster.h"

namespace firn::raft {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Steps toward `voters` on whichever node leads, for a second.
void Reconfigure(CoreCluster& cluster, const std::vector<NodeId>& voters, uint64_t epoch, bool may_transfer = true) {
  for (int step = 0; step < 50; ++step) {
    if (const NodeId leader = cluster.FindLeader()) {
      cluster.GetCore(leader).StepTowardMembership(voters, epoch, may_transfer, cluster.GetNow());
    }
    cluster.RunFor(20ms);
  }
}

const pb::Membership& GetLeaderMembership(CoreCluster& cluster) {
  return cluster.GetCore(cluster.FindLeader()).GetMembership();
}

TEST(ReconfigurationTest, LeaderHandsOverBeforeItIsRemoved) {
  CoreCluster cluster(3);
  cluster.Propose(1, "entry");
  cluster.Start(4);
  Reconfigure(cluster, {4, 2, 3}, 1);
  EXPECT_EQ(cluster.FindLeader(), 4);
  EXPECT_THAT(GetLeaderMembership(cluster).voters(), UnorderedElementsAre(2, 3, 4));
  EXPECT_TRUE(cluster.HasCommand(4, "entry"));
}

TEST(ReconfigurationTest, LeaderAddsItsReplacementAndStaysWhileItMayNotTransfer) {
  CoreCluster cluster(3);
  cluster.Start(4);
  Reconfigure(cluster, {4, 2, 3}, 1, /*may_transfer=*/false);
  EXPECT_EQ(cluster.FindLeader(), 1);
  EXPECT_THAT(GetLeaderMembership(cluster).voters(), UnorderedElementsAre(1, 2, 3, 4));
}

TEST(ReconfigurationTest, VoterStaysUntilItsReplacementHasCaughtUp) {
  CoreCluster cluster(3);
  Reconfigure(cluster, {1, 2, 4}, 1);
  EXPECT_THAT(GetLeaderMembership(cluster).voters(), UnorderedElementsAre(1, 2, 3));
  EXPECT_THAT(GetLeaderMembership(cluster).learners(), UnorderedElementsAre(4));

  cluster.Start(5);
  Reconfigure(cluster, {1, 2, 5}, 2);
  EXPECT_THAT(GetLeaderMembership(cluster).voters(), UnorderedElementsAre(1, 2, 5));
  EXPECT_THAT(GetLeaderMembership(cluster).learners(), IsEmpty());
}

TEST(ReconfigurationTest, EarlierGoalIsIgnored) {
  CoreCluster cluster(3);
  cluster.Start(4);
  Reconfigure(cluster, {1, 2, 4}, 2);
  Reconfigure(cluster, {1, 2, 3}, 1);
  EXPECT_THAT(GetLeaderMembership(cluster).voters(), UnorderedElementsAre(1, 2, 4));
  EXPECT_THAT(GetLeaderMembership(cluster).learners(), IsEmpty());
}

TEST(ReconfigurationTest, RemovalNeverCostsTheMajority) {
  CoreCluster cluster(3);
  cluster.Stop(2);
  cluster.RunFor(2 * kQuorumTimeout);
  Reconfigure(cluster, {1, 2}, 1);
  cluster.Propose(1, "entry");
  EXPECT_TRUE(cluster.IsCommitted("entry"));
}

// Node 3 misses its removal. Of the voters that it knows, node 1 then deletes its replica and starts an empty one, and
// node 2 loses its disk. All three would vote for node 3, whose log lacks a committed entry.
TEST(ReconfigurationTest, EmptyReplicasDoNotElectAFormerMember) {
  CoreCluster cluster(3);
  cluster.Partition({3});
  for (NodeId node : {4, 5}) cluster.Start(node);
  Reconfigure(cluster, {1, 2, 4}, 1);
  Reconfigure(cluster, {5, 2, 4}, 2);
  cluster.Propose(5, "entry");
  ASSERT_TRUE(cluster.IsCommitted("entry"));
  const LogPosition floor = cluster.GetCore(5).GetLog().GetLast();

  cluster.Partition({1, 2, 3});
  for (NodeId node : {1, 2}) {
    cluster.GetDisk(node).clear();
    cluster.Start(node);
    cluster.GetCore(node).SetElectionFloor(floor);
  }
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.GetCore(3).IsLeader(); }));
}

void RestartWithAbsentVoter(CoreCluster& cluster, bool has_empty_disks) {
  cluster.Stop(3);
  for (NodeId node : {1, 2}) {
    if (has_empty_disks) cluster.GetDisk(node).clear();
    cluster.Start(node);
    cluster.GetCore(node).SetAbsentVoter(3);
  }
}

TEST(ReconfigurationTest, OnlyTheFirstElectionDoesWithoutAnAbsentVoter) {
  CoreCluster cluster(3);
  const auto has_leader = [&] { return cluster.GetCore(1).IsLeader() || cluster.GetCore(2).IsLeader(); };
  RestartWithAbsentVoter(cluster, /*has_empty_disks=*/true);
  EXPECT_TRUE(cluster.RunUntil(has_leader));
  cluster.RunFor(kQuorumTimeout);

  RestartWithAbsentVoter(cluster, /*has_empty_disks=*/false);
  EXPECT_FALSE(cluster.RunUntil(has_leader));
}

}  // namespace
}  // namespace firn::raft
