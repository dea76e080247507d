#include <gtest/gtest.h>

#include "core_cluster.h"

namespace firn::raft {
namespace {

using Packet = CoreCluster::Packet;

TEST(CoreTest, SingleVoterCommitsAndRestartsAlone) {
  CoreCluster cluster(1);
  cluster.Propose(1, "entry");
  EXPECT_TRUE(cluster.IsCommitted("entry"));
  cluster.Start(1);
  cluster.RunFor(10ms);
  EXPECT_TRUE(cluster.GetCore(1).HasReadLease(cluster.GetNow()));
  EXPECT_TRUE(cluster.HasCommand(1, "entry"));
}

TEST(CoreTest, CommitTakesOneRequestAndOneResponsePerFollower) {
  CoreCluster cluster(3);
  int message_count = 0;
  cluster.HoldPackets([&](const Packet&) { return ++message_count < 0; });
  ASSERT_TRUE(cluster.GetCore(1).Propose("first").ok());
  cluster.Propose(1, "second");
  EXPECT_TRUE(cluster.IsCommitted("second"));
  EXPECT_EQ(message_count, 4);
}

TEST(CoreTest, HeartbeatReportsOnlyDurableEntriesAndReplacesALostAcknowledgement) {
  CoreCluster cluster(3);
  cluster.Stop(3);
  cluster.SetDiskStalled(2, true);
  cluster.Propose(1, "entry");
  Core& follower = cluster.GetCore(2);
  EXPECT_TRUE(follower.IsWaitingForDisk());
  const std::optional<OutgoingMessage> acknowledgement = follower.TakeAcknowledgement();
  ASSERT_TRUE(acknowledgement);
  EXPECT_EQ(acknowledgement->message.append_response().durable_index(), follower.GetLog().GetLastIndex());
  EXPECT_FALSE(follower.IsWaitingForDisk());
  cluster.RunFor(2 * kHeartbeatInterval);
  EXPECT_FALSE(cluster.IsCommitted("entry"));
  cluster.SetDiskStalled(2, false);
  cluster.RunFor(kHeartbeatInterval);
  EXPECT_TRUE(cluster.IsCommitted("entry"));
}

TEST(CoreTest, LeaderWaitsForItsDiskOnlyIfThatWouldCommit) {
  CoreCluster cluster(3);
  for (const NodeId node : {1, 2, 3}) cluster.SetDiskStalled(node, true);
  cluster.Propose(1, "entry");
  for (const NodeId node : {2, 3}) {
    EXPECT_EQ(cluster.GetCore(1).IsWaitingForDisk(), node == 3);
    cluster.SetDiskStalled(node, false);
    cluster.ExchangeMessages();
  }
  EXPECT_FALSE(cluster.GetCore(1).IsWaitingForDisk());
}

TEST(CoreTest, IsolatedFollowerDoesNotDisturbLeader) {
  CoreCluster cluster(3);
  cluster.HoldPackets([](const Packet& packet) { return packet.sender == 1 && packet.destination == 3; });
  cluster.RunFor(5s);
  cluster.Heal();
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.FindLeader(), 1);
  EXPECT_EQ(cluster.GetCore(3).GetTerm(), 1);
}

TEST(CoreTest, LeaderThatCannotReceiveIsReplaced) {
  CoreCluster cluster(3);
  cluster.HoldPackets([](const Packet& packet) { return packet.destination == 1; });
  cluster.RunFor(kReadLeaseDuration + 1ms);
  EXPECT_FALSE(cluster.GetCore(1).HasReadLease(cluster.GetNow()));
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() > 1; }, kQuorumTimeout + kMaxElectionTimeout));
}

TEST(CoreTest, LeaderWithStuckDiskCommitsAndThenHandsOver) {
  CoreCluster cluster(3);
  cluster.SetDiskStalled(1, true);
  cluster.Propose(1, "entry");
  EXPECT_TRUE(cluster.IsCommitted("entry"));
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.FindLeader() > 1; }, kStuckDiskTimeout + 2 * kHeartbeatInterval));
}

TEST(CoreTest, StuckFollowerBoundsUnacknowledgedBytes) {
  CoreCluster cluster(3);
  cluster.SetDiskStalled(3, true);
  for (int count = 0; count < 100; ++count) cluster.Propose(1, std::string(100 * kKiB, 'x'));
  EXPECT_LT(cluster.GetCore(3).GetLog().GetBytesAfter(0), 5 * kMiB);
  cluster.SetDiskStalled(3, false);
  cluster.ExchangeMessages();
  EXPECT_EQ(cluster.GetCore(3).GetLog().GetLast(), cluster.GetCore(1).GetLog().GetLast());
}

TEST(CoreTest, ProposalsAreRefusedWhenTooMuchIsUncommitted) {
  CoreCluster cluster(3);
  for (uint64_t size = 0; size < kMaxUncommittedBytes; size += kMiB) {
    ASSERT_TRUE(cluster.GetCore(1).Propose(std::string(kMiB, 'x')).ok());
  }
  EXPECT_EQ(cluster.GetCore(1).Propose("entry").code(), pb::UNAVAILABLE);
}

TEST(CoreTest, TransferIsImmediateAndEndsIfTargetIsUnreachable) {
  CoreCluster cluster(3);
  ASSERT_TRUE(cluster.GetCore(1).TransferLeadership(3, cluster.GetNow()).ok());
  EXPECT_EQ(cluster.GetCore(1).Propose("entry").code(), pb::NOT_LEADER);
  cluster.ExchangeMessages();
  ASSERT_TRUE(cluster.GetCore(3).HasReadLease(cluster.GetNow()));

  cluster.Partition({1});
  cluster.Propose(3, "first");
  ASSERT_TRUE(cluster.GetCore(3).TransferLeadership(1, cluster.GetNow()).ok());
  cluster.RunFor(1100ms);
  cluster.Propose(3, "second");
  EXPECT_TRUE(cluster.IsCommitted("second"));
}

TEST(CoreTest, LearnerCountsOnlyAfterPromotion) {
  CoreCluster cluster(3);
  Core& leader = cluster.GetCore(1);
  EXPECT_EQ(leader.ChangeMembership(4, MemberRole::kVoter).code(), pb::UNAVAILABLE);
  EXPECT_EQ(leader.ChangeMembership(1, MemberRole::kNone).code(), pb::INVALID_ARGUMENT);
  ASSERT_TRUE(leader.ChangeMembership(4, MemberRole::kLearner).ok());
  EXPECT_EQ(leader.ChangeMembership(5, MemberRole::kLearner).code(), pb::UNAVAILABLE);
  cluster.Start(4);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetCore(4).IsCurrent(); }));

  cluster.Partition({1, 4});
  cluster.Propose(1, "before");
  EXPECT_FALSE(cluster.IsCommitted("before"));
  cluster.Heal();
  for (const auto& [node, role] : {std::pair(4, MemberRole::kVoter), std::pair(2, MemberRole::kNone)}) {
    cluster.RunFor(kHeartbeatInterval);
    ASSERT_TRUE(leader.ChangeMembership(node, role).ok());
  }
  cluster.Partition({1, 4});
  cluster.Propose(1, "after");
  EXPECT_TRUE(cluster.IsCommitted("after"));
}

}  // namespace
}  // namespace firn::raft
