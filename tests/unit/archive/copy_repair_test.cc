#include "unit/archive/archive_cluster.h"

namespace firn {
namespace {

using CopyRepairTest = ArchiveTest;

TEST_F(CopyRepairTest, ReadOfBadCopyFailsAndTriggersItsRepair) {
  Archive({{1, 1000}, {2, 9 * kMiB}});
  for (uint64_t number : {1, 2}) {
    ASSERT_EQ(CorruptStoredBytes(nodes[0]->GetDisk(), MakeContent(number, 16)), 1);
    EXPECT_EQ(Read(kFirstNode, {number}), pb::CORRUPTED);
    EXPECT_EQ(Confirm(kFirstNode, number), pb::CORRUPTED);
  }
  world.RunFor(10s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copies_repaired(), 2);
  ExpectConsistent();
}

TEST_F(CopyRepairTest, ScrubbingRepairsCopyThatNobodyReads) {
  Archive(MakeObjects(1, 20, 1000));
  ASSERT_EQ(CorruptStoredBytes(nodes[1]->GetDisk(), MakeContent(7, 16)), 1);
  ASSERT_EQ(CorruptStoredBytes(nodes[1]->GetDisk(), "file12"), 1);
  world.RunFor(70s);
  EXPECT_EQ(GetNodeStatus(kSecondNode).copies_repaired(), 2);
  ExpectConsistent();
}

TEST_F(CopyRepairTest, ReadBackAndScrubberReadTheMedium) {
  Archive({{1, 1000}});
  nodes[0]->GetDisk().GetConditions().is_medium_unreadable = true;
  EXPECT_EQ(RunOnMover(WriteCopies(kFirstNode, {{2, 1000}}))->front().status.code(), pb::CORRUPTED);
  world.RunFor(70s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bad_copies_found(), 1);
}

TEST_F(CopyRepairTest, TwoBadCopiesAreNeitherReturnedNorRebuiltForever) {
  Archive({{1, 1000}});
  for (sim::Process* node : nodes) ASSERT_EQ(CorruptStoredBytes(node->GetDisk(), MakeContent(1, 16)), 1);
  EXPECT_EQ(Read(kFirstNode, {1}), pb::CORRUPTED);
  world.RunFor(5min);
  for (NodeId node : {kFirstNode, kSecondNode}) {
    EXPECT_EQ(Confirm(node, 1), pb::CORRUPTED);
    EXPECT_EQ(Read(node, {1}), pb::CORRUPTED);
    EXPECT_LE(GetNodeStatus(node).bytes_read(), 2000);
  }
}

TEST_F(CopyRepairTest, ConfirmationNoticesRemovedVolumeFile) {
  Archive(MakeObjects(1, 3, 1000));
  sim::SimDisk& disk = nodes[0]->GetDisk();
  ASSERT_TRUE(world.Run(*nodes[0], disk.RemoveFile(disk.ListAllFiles().front())).ok());
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::CORRUPTED);
  world.RunFor(20s);
  ExpectConsistent();
}

TEST_F(CopyRepairTest, ReadErrorsOnBothNodesLoseNoCopy) {
  Archive({{1, 1000}});
  for (sim::Process* node : nodes) node->GetDisk().GetConditions().is_medium_unreadable = true;
  world.RunFor(2min);
  for (NodeId node : {kFirstNode, kSecondNode}) {
    EXPECT_EQ(Confirm(node, 1), pb::UNAVAILABLE);
    EXPECT_EQ(GetNodeStatus(node).lost_copies(), 0);
  }
  for (sim::Process* node : nodes) node->GetDisk().GetConditions().is_medium_unreadable = false;
  world.RunFor(20s);
  for (NodeId node : {kFirstNode, kSecondNode}) EXPECT_EQ(GetNodeStatus(node).unreadable_volume_count(), 0);
  ExpectConsistent();
}

TEST_F(CopyRepairTest, RemovedVolumeIsNoticedWithoutTheShard) {
  Archive(MakeObjects(1, 3, 1000));
  world.RunFor(10s);
  meta.Pause();
  nodes[1]->Pause();
  world.RunFor(1min);  // The inventory waits for the shard from now on.
  sim::SimDisk& disk = nodes[0]->GetDisk();
  ASSERT_TRUE(world.Run(*nodes[0], disk.RemoveFile(disk.ListAllFiles().front())).ok());
  world.RunFor(6s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bad_copies_found(), 3);
}

TEST_F(CopyRepairTest, WipedNodeIsRebuiltOnceItsPeerAnswers) {
  Archive(MakeObjects(1, 500, 10 * kKiB));
  Archive({{501, 9 * kMiB}, {502, 0}});
  nodes[1]->Pause();
  RestartWithImage(*nodes[0], {});
  world.RunFor(60s);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::NOT_FOUND);
  nodes[1]->Resume();
  world.RunFor(20s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).volume_mounts(), 1);
  ExpectConsistent();
}

TEST_F(CopyRepairTest, RolledBackNodeDropsGarbageKeepsPendingCopiesAndRebuilds) {
  Archive(MakeObjects(1, 2, 1000));
  ASSERT_TRUE(RunOnMover(WriteCopies(kFirstNode, {{9, 1000}})).ok());
  const sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  Archive({{3, 1000}});
  shard.objects.erase(MakeObjectId(1).fid);
  shard.garbage.insert(MakeObjectId(1).fid);
  for (NodeId node : {kFirstNode, kSecondNode}) Purge(node, {{1, 0}});
  RestartWithImage(*nodes[0], image);
  world.RunFor(10s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 3);
  shard.garbage.insert(MakeObjectId(9).fid);
  world.RunFor(30s);
  ExpectConsistent();
}

TEST(MutualRepairTest, NodesWithOneDriveRebuildFromEachOther) {
  ArchiveCluster cluster(ArchiveCluster::MakeConfig(1));
  cluster.Archive(MakeObjects(1, 2, 1000));
  for (uint64_t index = 0; index < 2; ++index) {
    ASSERT_EQ(CorruptStoredBytes(cluster.nodes[index]->GetDisk(), MakeContent(index + 1, 16)), 1);
    cluster.world.Start(cluster.mover, cluster.ReadCopies(cluster.nodes[index]->GetNodeId(), {index + 1}));
  }
  cluster.world.RunFor(10s);
  cluster.ExpectConsistent();
}

TEST(ParallelRebuildTest, LargeCopyDelaysNoOtherVolumeAndOneDriveStaysFree) {
  constexpr uint64_t kSmallCopyCount = 40;
  ClusterConfig config = ArchiveCluster::MakeConfig(4, kMiB);
  config.archive_bandwidth = kMiB;
  config.archive_mount_latency = config.archive_full_seek_time = 100ms;
  ArchiveCluster cluster(config);
  cluster.Archive({{1, 30 * kMiB}});
  cluster.Archive(MakeObjects(2, kSmallCopyCount, 256 * kKiB));
  RestartWithImage(*cluster.nodes[0], {});
  // One drive would need 20 s to write and read back the small copies, and 60 s for the large one.
  for (int second = 0; second < 18; ++second) {
    cluster.world.RunFor(1s);
    const pb::ArchiveNodeStatus status = cluster.GetNodeStatus(ArchiveCluster::kFirstNode);
    EXPECT_GE(std::ranges::count(status.drives(), pb::DriveStatus::FREE, &pb::DriveStatus::state), 1);
  }
  EXPECT_EQ(cluster.GetNodeStatus(ArchiveCluster::kFirstNode).copies_repaired(), kSmallCopyCount);
  cluster.world.RunFor(70s);
  cluster.ExpectConsistent();
}

TEST_F(CopyRepairTest, SourceVolumeIsFreeDuringReadBack) {
  Archive({{1, 60 * kMiB}});
  RestartWithImage(*nodes[0], {});
  world.RunFor(8s);  // The mounts end after 2.5 s, and each pass over the copy takes 3.75 s.
  EXPECT_EQ(GetNodeStatus(kFirstNode).pending_repairs(), 1);
  EXPECT_TRUE(RunOnMover(client.OpenReader(kSecondNode, GetLocation(kSecondNode, 1).volume(), GetNow())).ok());
}

Task<> RunWorkload(ArchiveCluster& cluster, uint64_t next_number, TimePoint end_time) {
  sim::Random& random = cluster.world.GetRandom();
  while (GetNow() < end_time) {
    ObjectSizes sizes;
    for (uint64_t count = random.GetBetween(1, 10); count > 0; --count) {
      sizes[next_number++] = random.Draw(0.02) ? 5 * kMiB : random.GetBelow(300 * kKiB);
    }
    if ((co_await cluster.ArchiveObjects(sizes)).ok()) {
      // Under faults a read may fail. ReadCopies checks that it never returns wrong bytes.
      std::ignore =
          co_await cluster.ReadCopies(ArchiveCluster::kFirstNode + random.GetBelow(2), {sizes.begin()->first});
    } else {
      for (const auto& [number, size] : sizes) cluster.shard.garbage.insert(MakeObjectId(number).fid);
      co_await Sleep(100ms);
    }
  }
}

void InjectFault(ArchiveCluster& cluster, const std::vector<sim::DiskImage>& images) {
  sim::Random& random = cluster.world.GetRandom();
  sim::Process& process = *random.ChooseOneOf({cluster.nodes[0], cluster.nodes[1], &cluster.mover});
  switch (random.GetBelow(4)) {
    case 0:
      for (sim::Process* node : cluster.nodes) node->Restart();
      break;
    case 1:
      process.Pause();
      cluster.world.RunFor(random.GetDuration(0s, 6s));
      process.Resume();
      break;
    case 2:
      cluster.nodes[1]->Kill();
      cluster.nodes[1]->Start();
      break;
    default:
      RestartWithImage(*cluster.nodes[0], random.Choose(images));
  }
}

TEST(CopyFaultTest, ClusterConvergesAfterRandomFaults) {
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    SCOPED_TRACE(seed);
    ClusterConfig config = ArchiveCluster::MakeConfig(1 + seed % 3, 4 * kMiB);
    config.archive_mount_latency = 300ms;
    config.archive_full_seek_time = 100ms;
    ArchiveCluster cluster(config, seed);
    cluster.world.GetFabric().GetConditions() = {
        .loss_probability = 0.005, .duplication_probability = 0.05, .delay_probability = 0.1};
    const TimePoint end_time = GetNow() + 40s;
    for (uint64_t index = 1; index <= 3; ++index)
      cluster.world.Start(cluster.mover, RunWorkload(cluster, index << 20, end_time));
    std::vector<sim::DiskImage> images(1);
    while (GetNow() < end_time) {
      cluster.world.RunFor(cluster.world.GetRandom().GetDuration(100ms, 12s));
      images.push_back(cluster.nodes[0]->GetDisk().TakeImage());
      InjectFault(cluster, images);
    }
    cluster.world.GetFabric().GetConditions() = {};
    cluster.world.RunFor(150s);
    ASSERT_GT(cluster.shard.objects.size(), 10);
    cluster.ExpectConsistent();
  }
}

}  // namespace
}  // namespace firn
