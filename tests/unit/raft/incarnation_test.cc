// A restarted replica counts toward no quorum until it has caught up.
#include <gmock/gmock.h>

#include "core_cluster.h"

namespace firn::raft {
namespace {

using Packet = CoreCluster::Packet;
using testing::HasSubstr;

// The second scenario that was reproduced against libraft.
TEST(IncarnationTest, OldDiskCannotElectLeaderWithoutAcknowledgedEntry) {
  CoreCluster cluster(3);
  const CoreCluster::Records old_disk = cluster.GetDisk(2);
  cluster.Partition({3});
  cluster.Propose(1, "acknowledged");
  ASSERT_TRUE(cluster.IsCommitted("acknowledged"));

  cluster.Stop(1);
  cluster.GetDisk(2) = old_disk;
  cluster.Start(2);
  cluster.Heal();
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.FindLeader(), 0);
  EXPECT_THAT(cluster.GetCore(3).GetWaitReason(cluster.GetNow()), HasSubstr("start node 1"));

  cluster.Start(1);
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.HasCommand(3, "acknowledged"); }, 1s));
}

TEST(IncarnationTest, DeposedLeaderCannotConfirmReplica) {
  CoreCluster cluster(3);
  cluster.Partition({1});
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() != 1; }));
  ASSERT_TRUE(cluster.GetCore(1).IsLeader());

  cluster.GetDisk(2).clear();
  cluster.Start(2);
  cluster.Partition({3});
  cluster.Propose(1, "stale");
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.GetCore(2).IsCurrent(); }));
  EXPECT_FALSE(cluster.IsCommitted("stale"));
}

TEST(IncarnationTest, AcknowledgementOfEarlierIncarnationIsDiscarded) {
  CoreCluster cluster(5);
  cluster.Partition({1, 2});
  cluster.Propose(1, "entry");
  cluster.GetDisk(2).clear();
  cluster.SetDiskStalled(2, true);
  cluster.Start(2);
  cluster.RunFor(kHeartbeatInterval);

  cluster.Partition({1, 2, 3});
  cluster.RunFor(kHeartbeatInterval);
  ASSERT_TRUE(cluster.HasCommand(3, "entry"));
  EXPECT_FALSE(cluster.IsCommitted("entry"));
}

TEST(IncarnationTest, DelayedResponseOfEarlierIncarnationGivesNoCommit) {
  CoreCluster cluster(3);
  cluster.HoldPackets([](const Packet& packet) { return packet.destination != 2; });
  cluster.Propose(1, "entry");
  const Packet acknowledgement = cluster.GetHeldPackets().back();
  ASSERT_EQ(acknowledgement.message.append_response().durable_index(), 2);

  cluster.GetDisk(2).clear();
  cluster.SetDiskStalled(2, true);
  cluster.Start(2);
  cluster.Partition({3});
  cluster.RunFor(kHeartbeatInterval);
  cluster.Deliver(acknowledgement);
  EXPECT_FALSE(cluster.IsCommitted("entry"));
}

// Node 3 votes for node 2, forgets the vote, and becomes current in the old term. Node 4 then completes the quorum.
TEST(IncarnationTest, ForgottenVoteDoesNotElect) {
  CoreCluster cluster(5);
  const CoreCluster::Records old_disk = cluster.GetDisk(3);
  const auto is_vote = [](const Packet& packet) { return packet.message.has_vote_request(); };
  cluster.HoldPackets(
      [&](const Packet& packet) { return packet.sender == 2 && packet.destination != 3 && is_vote(packet); });
  Packet timeout_now{1, 2};
  timeout_now.message.set_term(1);
  timeout_now.message.mutable_timeout_now();
  cluster.Deliver(timeout_now);
  cluster.ExchangeMessages();
  ASSERT_EQ(cluster.GetCore(3).GetTerm(), 2);
  const Packet request = *std::ranges::find(cluster.GetHeldPackets(), 4, &Packet::destination);

  cluster.StopTimers(2);
  cluster.GetDisk(3) = old_disk;
  cluster.Start(3);
  cluster.Partition({2});
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetCore(3).IsCurrent(); }));
  ASSERT_EQ(cluster.GetCore(3).GetTerm(), 1);

  cluster.Partition({2, 4});
  cluster.Deliver(request);
  cluster.RunFor(2 * kHeartbeatInterval);
  ASSERT_EQ(cluster.GetCore(4).GetTerm(), 2);
  EXPECT_FALSE(cluster.GetCore(2).IsLeader());
}

TEST(IncarnationTest, ElectionWaitsUntilVotersHaveStoredTheTerm) {
  CoreCluster cluster(3);
  cluster.Stop(1);
  for (NodeId node : {2, 3}) cluster.SetDiskStalled(node, true);
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.FindLeader() != 0; }));
  for (NodeId node : {2, 3}) cluster.SetDiskStalled(node, false);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() != 0; }, 10ms));
  EXPECT_EQ(cluster.GetCore(2).GetTerm(), 2);
}

TEST(IncarnationTest, RolledBackLeaderDoesNotReuseItsTerm) {
  CoreCluster cluster(3);
  const uint64_t term = cluster.GetCore(1).GetTerm();
  cluster.GetDisk(1).clear();
  for (NodeId node : {1, 2, 3}) cluster.Start(node);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() != 0; }, 1s));
  EXPECT_GT(cluster.GetCore(cluster.FindLeader()).GetTerm(), term);
}

TEST(IncarnationTest, OverlappingRestartsDoNotConfirmEachOther) {
  CoreCluster cluster(3);
  const uint64_t term = cluster.GetCore(1).GetTerm();
  cluster.Start(2);
  cluster.Start(3);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetCore(2).IsCurrent() || cluster.GetCore(3).IsCurrent(); }, 1s));
  EXPECT_GT(cluster.GetCore(2).GetTerm(), term);
}

TEST(IncarnationTest, FiveVotersServeThroughTwoRestarts) {
  CoreCluster cluster(5);
  for (NodeId node : {2, 3}) {
    cluster.GetDisk(node).clear();
    cluster.Start(node);
  }
  cluster.Propose(1, "entry");
  EXPECT_TRUE(cluster.IsCommitted("entry"));
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.GetCore(2).IsCurrent() && cluster.GetCore(3).IsCurrent(); }));
  EXPECT_EQ(cluster.GetCore(1).GetTerm(), 1);
}

TEST(IncarnationTest, MostCompleteLogWinsAfterPowerCutAndPreferredVoterThenLeads) {
  CoreCluster cluster(3);
  cluster.Partition({3});
  cluster.Propose(1, "acknowledged");
  cluster.Heal();
  cluster.GetDisk(1).clear();
  for (NodeId node : {1, 2, 3}) cluster.Start(node);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() == 1; }, 500ms));
  EXPECT_TRUE(cluster.HasCommand(1, "acknowledged"));
}

TEST(IncarnationTest, PreferredVoterDoesNotReclaimLeadershipAfterFailover) {
  CoreCluster cluster(3);
  cluster.Stop(1);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() != 0; }, kMaxElectionTimeout));
  const NodeId leader = cluster.FindLeader();
  cluster.Start(1);
  cluster.RunFor(10s);
  EXPECT_TRUE(cluster.GetCore(1).IsCurrent());
  EXPECT_EQ(cluster.FindLeader(), leader);
}

TEST(IncarnationTest, OverrideRefusesMinorityAndUnknownNode) {
  CoreCluster cluster(3);
  EXPECT_EQ(cluster.GetCore(1).ForceElection({2, 3}, cluster.GetNow()).code(), pb::INVALID_ARGUMENT);
  EXPECT_EQ(cluster.GetCore(1).ForceElection({9}, cluster.GetNow()).code(), pb::INVALID_ARGUMENT);
}

}  // namespace
}  // namespace firn::raft
