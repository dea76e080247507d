// Hosts and replicas on simulated machines: promised bounds, checkpoints and the operator's override.
#include <gmock/gmock.h>

#include "raft/core.h"
#include "raft/methods.h"
#include "sim_cluster.h"

namespace firn::raft {
namespace {

void SetSyncLatency(SimCluster& cluster, Duration latency) {
  for (NodeId node : {1, 2, 3}) cluster.GetNode(node).GetDisk().GetConditions().sync_latency = latency;
}

TEST(ReplicaTest, ColdStartElectsPreferredVotersAndFailoverIsFast) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SimCluster cluster({.seed = seed, .group_count = 3});
    ASSERT_TRUE(cluster.WaitUntilHealthy(300ms));
    for (GroupId group : {1, 2, 3}) EXPECT_EQ(cluster.FindLeader(group), group);
    ASSERT_TRUE(cluster.Commit(1, 10));
    cluster.GetNode(1).Crash();
    ASSERT_TRUE(cluster.WaitUntilHealthy(kMaxElectionTimeout + 50ms)) << "seed " << seed;

    for (NodeId node : {1, 2, 3}) cluster.GetNode(node).Restart();
    cluster.GetWorld().RunFor(500ms);
    for (GroupId group : {1, 2, 3}) EXPECT_EQ(cluster.FindLeader(group), group) << "seed " << seed;
  }
}

TEST(ReplicaTest, SlowDisksCauseNoElectionAndAllowFailover) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimCluster cluster({.seed = seed, .segment_size = 256 * kKiB, .retained_bytes = kMiB});
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    SetSyncLatency(cluster, 700ms);
    for (int step = 0; step < 1000; ++step) {
      cluster.Propose(1 + step % 2);
      cluster.GetWorld().RunFor(10ms);
      ASSERT_EQ(cluster.FindLeader(1), 1);
    }
    cluster.GetNode(1).Crash();
    ASSERT_TRUE(cluster.Commit(1, 1, 5s)) << "seed " << seed;
    ASSERT_TRUE(cluster.WaitUntilHealthy(3s)) << "seed " << seed;
    EXPECT_EQ(cluster.GetHistory(1).leaders_by_term.size(), 2);
  }
}

TEST(ReplicaTest, StallOfWholeMachineCausesNoElection) {
  SimCluster cluster;
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  for (Duration stall = 100ms; stall < 3s; stall += 70ms) {
    for (NodeId node : {1, 2, 3}) cluster.GetNode(node).Pause();
    cluster.GetWorld().RunFor(stall);
    for (NodeId node : {3, 2, 1}) {
      cluster.GetNode(node).Resume();
      cluster.GetWorld().RunFor(5ms);
    }
    cluster.GetWorld().RunFor(200ms);
  }
  EXPECT_EQ(cluster.GetHistory(1).leaders_by_term.size(), 1);
}

TEST(ReplicaTest, IdleGroupsShareHeartbeatsAndDoNotSync) {
  SimCluster cluster({.group_count = 24});
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  cluster.GetWorld().RunFor(1s);
  const uint64_t message_count = cluster.GetWorld().GetFabric().GetMessageCount();
  const uint64_t sync_count = cluster.GetNode(1).GetDisk().GetSyncCount();
  cluster.GetWorld().RunFor(10 * kHeartbeatInterval);
  // Per interval: 3 nodes with 2 reactors send a request to each of 2 peers, and get a response.
  EXPECT_LE(cluster.GetWorld().GetFabric().GetMessageCount() - message_count, 10 * 3 * 2 * 2 * 2);
  EXPECT_EQ(cluster.GetNode(1).GetDisk().GetSyncCount(), sync_count);
}

TEST(ReplicaTest, ShortOutageNeedsNoCheckpointAndLongOutageDoes) {
  SimCluster cluster({.group_count = 1});
  for (const auto& [command_count, checkpoint_count] : {std::pair(100, 0), std::pair(2000, 1)}) {
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    cluster.GetNode(3).Crash();
    ASSERT_TRUE(cluster.Commit(1, command_count));
    cluster.GetNode(3).Start();
    ASSERT_TRUE(cluster.WaitUntilHealthy() && cluster.WaitUntilConverged());
    EXPECT_EQ(cluster.GetHistory(1).checkpoint_count, checkpoint_count);
  }
}

TEST(ReplicaTest, ReplicaThatWaitsForACheckpointIsNotReportedAsCurrent) {
  SimCluster cluster({.group_count = 1});
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  sim::Fabric& fabric = cluster.GetWorld().GetFabric();
  fabric.Isolate(cluster.GetNode(3));
  ASSERT_TRUE(cluster.Commit(1, 2000));
  for (const bool allows_checkpoint : {false, true}) {
    fabric.SetFilter([allows_checkpoint](const sim::Message& message) {
      return allows_checkpoint || message.method != methods::kInstallCheckpointPage.id;
    });
    fabric.Heal();
    cluster.GetWorld().RunFor(20s);
    ASSERT_TRUE(cluster.CallReplica(
        3, 1, [&](Replica& replica) { EXPECT_EQ(replica.GetStatus().is_current(), allows_checkpoint); }));
  }
}

// The store's applied index is far behind the log after a crash, and the others have discarded the entries in between.
TEST(ReplicaTest, FormerLeaderWithUncommittedEntriesNeedsNoCheckpoint) {
  SimCluster cluster({.group_count = 1, .segment_size = kMiB});
  ASSERT_TRUE(cluster.WaitUntilHealthy() && cluster.Commit(1, 100) && cluster.WaitUntilConverged());
  cluster.GetWorld().RunFor(500ms);
  sim::Process& leader = cluster.GetNode(1);
  cluster.GetWorld().GetFabric().Isolate(leader);
  cluster.Propose(1);
  cluster.GetWorld().RunFor(50ms);
  const sim::DiskImage image = leader.GetDisk().TakeImage();
  leader.Crash();
  leader.GetDisk().RestoreImage(image);
  cluster.GetWorld().GetFabric().Heal();
  ASSERT_TRUE(cluster.Commit(1, 10));
  // The second successor probes beyond the first uncommitted entry.
  const NodeId successor = cluster.FindLeader(1);
  cluster.CallReplica(successor, 1,
                      [&](Replica& replica) { EXPECT_TRUE(replica.TransferLeadership(successor == 2 ? 3 : 2).ok()); });
  ASSERT_TRUE(cluster.Commit(1, 10));
  leader.Start();
  ASSERT_TRUE(cluster.WaitUntilHealthy() && cluster.WaitUntilConverged());
  EXPECT_EQ(cluster.GetHistory(1).checkpoint_count, 0);
}

TEST(ReplicaTest, FormerLeaderThatLostUnsyncedEntriesNeedsNoCheckpoint) {
  SimCluster cluster({.group_count = 1, .segment_size = kMiB});
  ASSERT_TRUE(cluster.WaitUntilHealthy() && cluster.Commit(1, 10) && cluster.WaitUntilConverged());
  sim::Process& leader = cluster.GetNode(1);
  const Duration sync_latency = std::exchange(leader.GetDisk().GetConditions().sync_latency, 10s);
  for (int count = 0; count < 30; ++count) {
    cluster.Propose(1);
    cluster.GetWorld().RunFor(10ms);
  }
  leader.Crash();
  leader.GetDisk().GetConditions().sync_latency = sync_latency;
  ASSERT_TRUE(cluster.Commit(1, 10));
  leader.Start();
  ASSERT_TRUE(cluster.WaitUntilHealthy() && cluster.WaitUntilConverged());
  EXPECT_EQ(cluster.GetHistory(1).checkpoint_count, 0);
}

TEST(ReplicaTest, CheckpointInstallationSurvivesCrashAtAnyPage) {
  for (int crash_page = 1; crash_page <= 8; ++crash_page) {
    SimCluster cluster({.seed = static_cast<uint64_t>(crash_page), .group_count = 1});
    ASSERT_TRUE(cluster.Commit(1, 500));
    int page_count = 0;
    cluster.GetWorld().GetFabric().SetFilter([&](const sim::Message& message) {
      page_count += message.method == methods::kInstallCheckpointPage.id && message.response_status != nullptr ? 1 : 0;
      return true;
    });
    cluster.GetNode(3).Crash();
    cluster.GetNode(3).GetDisk().Wipe();
    cluster.GetNode(3).Start();
    ASSERT_TRUE(cluster.GetWorld().RunUntil([&] { return page_count == crash_page; }, 1s));
    cluster.GetNode(3).Restart();
    EXPECT_TRUE(cluster.Commit(1, 100) && cluster.WaitUntilHealthy() && cluster.WaitUntilConverged());
  }
}

// Node 1 alone holds an applied entry, so the override loses it, and node 1 must later drop it too.
TEST(ReplicaTest, OverrideContinuesWithoutLostVoter) {
  SimCluster cluster({.group_count = 1});
  sim::World& world = cluster.GetWorld();
  ASSERT_TRUE(cluster.Commit(1, 10) && cluster.WaitUntilConverged());
  const GroupHistory history = cluster.GetHistory(1);
  const sim::DiskImage image = cluster.GetNode(2).GetDisk().TakeImage();
  cluster.GetNode(3).Crash();
  ASSERT_TRUE(cluster.Commit(1, 500));
  for (NodeId node : {1, 2}) cluster.GetNode(node).Crash();
  cluster.GetNode(2).GetDisk().RestoreImage(image);
  for (NodeId node : {2, 3}) cluster.GetNode(node).Start();
  ASSERT_FALSE(cluster.WaitUntilHealthy());
  EXPECT_THAT(cluster.DescribeReplicas(), testing::HasSubstr("force an election"));

  cluster.GetHistory(1) = history;
  pb::ForceElectionRequest request;
  request.set_group(1);
  request.add_lost_voters(1);
  const auto force_election = [&](sim::Process& caller, NodeId node) {
    return world.Run(caller, CallNode(caller.GetNetwork(), {node, 1}, methods::kForceElection, request, 1s)).code();
  };
  EXPECT_EQ(force_election(world.GetMainProcess(), 2), pb::NOT_PERMITTED);
  sim::Process& administrator = world.AddProcess({.name = "administrator", .role = kMetaRole});
  for (NodeId node : {2, 3}) EXPECT_EQ(force_election(administrator, node), pb::OK);
  ASSERT_TRUE(cluster.Commit(1, 10));

  cluster.GetNode(1).Start();
  EXPECT_TRUE(cluster.WaitUntilHealthy() && cluster.WaitUntilConverged());
}

TEST(ReplicaTest, WaitForReadLeaseEndsAtDeadlineOrWithLeadership) {
  SimCluster cluster({.group_count = 1});
  sim::World& world = cluster.GetWorld();
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  const auto wait_for_lease = [&](Duration timeout) {
    Replica* replica = nullptr;
    cluster.CallReplica(1, 1, [&](Replica& target) { replica = &target; });
    return world.Run(cluster.GetNode(1), replica->WaitForReadLease(world.GetNow() + timeout), /*reactor=*/1).code();
  };
  EXPECT_EQ(wait_for_lease(0s), pb::OK);
  world.GetFabric().Isolate(cluster.GetNode(1));
  world.RunFor(kMinElectionTimeout);
  EXPECT_EQ(wait_for_lease(100ms), pb::UNAVAILABLE);
  EXPECT_EQ(wait_for_lease(10s), pb::NOT_LEADER);
}

}  // namespace
}  // namespace firn::raft
