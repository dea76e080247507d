#include <numeric>

#include "archive/archive_methods.h"
#include "unit/archive/archive_cluster.h"

namespace firn {
namespace {

class DriveTest : public ArchiveTest {
 protected:
  void UnmountVolumes() {
    nodes[0]->Restart();
    world.RunFor(1s);
  }

  double MeasureReadSeconds(std::vector<uint64_t> numbers) {
    const TimePoint start = GetNow();
    EXPECT_EQ(Read(kFirstNode, std::move(numbers)), pb::OK);
    return std::chrono::duration<double>(GetNow() - start).count();
  }
};

TEST_F(DriveTest, WriteTakesMountTransferSeekAndReadBack) {
  const TimePoint start = GetNow();
  ASSERT_TRUE(RunOnMover(WriteCopies(kFirstNode, MakeObjects(1, 2, 16 * kMiB))).ok());
  EXPECT_GE(GetNow() - start, 2s + 2s + 500ms + 2s);
  EXPECT_LT(GetNow() - start, 6550ms);
}

TEST_F(DriveTest, ReadTakesMountSeekAndTransferAndVolumeStaysMounted) {
  Archive(MakeObjects(1, 3, 16 * kMiB));
  UnmountVolumes();
  EXPECT_NEAR(MeasureReadSeconds({1, 2, 3}), 2 + 3.005, 0.005);
  EXPECT_NEAR(MeasureReadSeconds({1}), 0.75 + 1, 0.005);
  EXPECT_NEAR(MeasureReadSeconds({3}), 0.25 + 1, 0.005);
  const pb::ArchiveNodeStatus status = GetNodeStatus(kFirstNode);
  EXPECT_EQ(status.volume_mounts(), 1);
  EXPECT_EQ(status.bytes_read(), 80 * kMiB);
  EXPECT_EQ(status.bytes_stored(), 48 * kMiB);
  EXPECT_EQ(status.drives(0).volume(), GetLocation(kFirstNode, 1).volume());
}

TEST_F(DriveTest, SmallObjectsStreamAtTheBandwidthOverSlowNetwork) {
  Archive(MakeObjects(1, 4000, 4 * kKiB));
  UnmountVolumes();
  world.GetFabric().GetConditions().min_latency = world.GetFabric().GetConditions().max_latency = 2ms;
  std::vector<uint64_t> numbers(4000);
  std::iota(numbers.begin(), numbers.end(), 1);
  EXPECT_NEAR(MeasureReadSeconds(numbers), 2 + 1, 0.02);
}

TEST_F(DriveTest, MirrorWriterGetsTheVolumeOfTheSameSize) {
  // Two volumes of different sizes on each node, created in opposite orders.
  for (const NodeId node : {kFirstNode, kSecondNode}) {
    std::vector<std::unique_ptr<VolumeWriter>> writers;
    for (const uint64_t number : {1, 2}) {
      writers.push_back(*RunOnMover(client.OpenWriter(node, GetNow())));
      const uint64_t size = node == kFirstNode ? 100 * number : 100 * (3 - number);
      ASSERT_TRUE(RunOnMover(AppendObjects(*writers.back(), MakeObjects(number, 1, size))).ok());
      ASSERT_TRUE(RunOnMover(writers.back()->Flush()).ok());
    }
  }
  world.RunFor(1s);
  const auto first = *RunOnMover(client.OpenWriter(kFirstNode, GetNow()));
  EXPECT_GT(first->GetStartOffset(), 0);
  EXPECT_EQ((*RunOnMover(client.OpenMirrorWriter(kSecondNode, *first)))->GetStartOffset(), first->GetStartOffset());
}

TEST_F(DriveTest, DrivesAreLimitedAndVolumeIsInOneDrive) {
  Archive(MakeObjects(1, 1, 100));
  const uint64_t volume = GetLocation(kFirstNode, 1).volume();
  auto reader = *RunOnMover(client.OpenReader(kFirstNode, volume, GetNow()));
  EXPECT_EQ(RunOnMover(client.OpenReader(kFirstNode, volume, GetNow() + 5s)).code(), pb::BUSY);
  const auto writer = *RunOnMover(client.OpenWriter(kFirstNode, GetNow()));
  EXPECT_EQ(RunOnMover(client.OpenWriter(kFirstNode, GetNow())).code(), pb::BUSY);
  EXPECT_EQ(RunOnMover(client.OpenReader(kFirstNode, volume + 100, GetNow())).code(), pb::NOT_FOUND);
  const pb::ArchiveNodeStatus status = GetNodeStatus(kFirstNode);
  EXPECT_EQ(status.drives(0).state(), pb::DriveStatus::READING);
  EXPECT_EQ(status.drives(1).state(), pb::DriveStatus::APPENDING);
  EXPECT_NE(status.drives(1).volume(), volume);

  const auto first = world.Start(mover, client.OpenWriter(kFirstNode, GetNow() + 60s));
  world.RunFor(500ms);
  const auto second = world.Start(mover, client.OpenWriter(kFirstNode, GetNow() + 10s));
  world.RunFor(5s);
  reader.reset();
  world.RunFor(20s);
  EXPECT_TRUE(first->value().ok());
  EXPECT_EQ(second->value().code(), pb::BUSY);
}

TEST_F(DriveTest, LeaseOfPausedMoverLapses) {
  const auto writer = *RunOnMover(client.OpenWriter(kFirstNode, GetNow()));
  ASSERT_TRUE(RunOnMover(AppendObjects(*writer, MakeObjects(1, 1, 2 * kMiB))).ok());
  world.RunFor(60s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).drives(0).state(), pb::DriveStatus::APPENDING);
  mover.Pause();
  world.RunFor(3200ms);
  const auto observer = ArchiveClient::Create(world.GetNetwork(), config);
  EXPECT_EQ(world.Run(observer->GetNodeStatus(kFirstNode, 1s))->drives(0).state(), pb::DriveStatus::FREE);
  mover.Resume();
  EXPECT_EQ(RunOnMover(writer->Flush()).code(), pb::SESSION_EXPIRED);
  world.RunFor(2s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 0);
  EXPECT_TRUE(nodes[0]->GetDisk().ListAllFiles().empty());
}

TEST_F(DriveTest, ReaderNoticesPausedNodeWithinSeconds) {
  Archive(MakeObjects(1, 1, 32 * kMiB));
  const auto status = world.Start(mover, ReadCopies(kFirstNode, {1}));
  world.RunFor(1s);
  nodes[0]->Pause();
  ASSERT_TRUE(world.RunUntil([&] { return status->has_value(); }, 5s));
  EXPECT_EQ((*status)->code(), pb::TIMED_OUT);
}

TEST_F(DriveTest, SkippedCopyEndsWithCanceled) {
  Archive({{1, 40 * kMiB}, {2, 100}});
  const auto reader = *RunOnMover(client.OpenReader(kFirstNode, GetLocation(kFirstNode, 1).volume(), GetNow()));
  mover.Invoke([&] { reader->Enqueue({GetCopy(kFirstNode, 1), GetCopy(kFirstNode, 2)}); });
  reader->Skip(MakeObjectId(1));
  std::vector<ErrorCode> codes;
  while (codes.size() < 2) {
    const std::vector<CopyPiece> pieces = *RunOnMover(reader->ReadNext());
    for (const CopyPiece& piece : pieces) {
      if (piece.is_last) codes.push_back(piece.status.code());
    }
  }
  EXPECT_EQ(codes, (std::vector{pb::CANCELED, pb::OK}));
  EXPECT_LT(GetNodeStatus(kFirstNode).bytes_read(), 25 * kMiB);
}

TEST(SlowDriveTest, LostResponseIsRequestedAgainWithinSeconds) {
  ClusterConfig config = ArchiveCluster::MakeConfig();
  config.archive_bandwidth = 256 * kKiB;
  ArchiveCluster cluster(config);
  cluster.Archive({{1, 10 * kKiB}});
  int response_count = 0;
  cluster.world.GetFabric().SetFilter([&response_count](const sim::Message& message) {
    return message.method != methods::kReadCopies.id || message.response_status == nullptr || ++response_count > 1;
  });
  const TimePoint start = GetNow();
  EXPECT_EQ(cluster.Read(ArchiveCluster::kFirstNode, {1}), pb::OK);
  EXPECT_LT(GetNow() - start, 6s);
  EXPECT_EQ(response_count, 2);
  cluster.world.GetFabric().SetFilter(nullptr);
}

TEST(ScrubbingTest, YieldsItsDriveAtOnce) {
  ArchiveCluster cluster(ArchiveCluster::MakeConfig(1));
  cluster.Archive(MakeObjects(1, 1, 32 * kMiB));
  const NodeId node = ArchiveCluster::kFirstNode;
  for (int count = 0; cluster.GetNodeStatus(node).drives(0).state() != pb::DriveStatus::BACKGROUND; ++count) {
    ASSERT_LT(count, 500);
    cluster.world.RunFor(200ms);
  }
  EXPECT_TRUE(cluster.RunOnMover(cluster.client.OpenWriter(node, GetNow())).ok());
  cluster.world.RunFor(40s);
  EXPECT_EQ(cluster.GetNodeStatus(node).bytes_scrubbed(), 32 * kMiB);
  EXPECT_EQ(cluster.GetNodeStatus(node).bad_copies_found(), 0);
}

// A volume takes 3 s with its mount, so the usual pauses would stretch a pass to 8 minutes.
TEST(ScrubbingTest, KeepsItsPeriodAndReportsDowntimeAsLag) {
  ClusterConfig config = ArchiveCluster::MakeConfig(2, /*volume_size=*/kMiB);
  config.archive_scrub_period = 100s;
  ArchiveCluster cluster(config);
  cluster.Archive(MakeObjects(1, 8, kMiB));
  const NodeId node = ArchiveCluster::kFirstNode;
  ASSERT_GE(cluster.GetNodeStatus(node).volume_count(), 8);
  cluster.world.RunFor(100s);
  const uint64_t initial_bytes = cluster.GetNodeStatus(node).bytes_scrubbed();
  for (int count = 0; count < 30; ++count) {
    cluster.world.RunFor(10s);
    EXPECT_EQ(cluster.GetNodeStatus(node).scrub_lag_s(), 0);
  }
  EXPECT_GE(cluster.GetNodeStatus(node).bytes_scrubbed() - initial_bytes, 3 * 8 * kMiB);

  cluster.nodes[0]->Crash();
  cluster.world.RunFor(300s);
  cluster.nodes[0]->Start();
  cluster.world.RunFor(1s);
  EXPECT_GE(cluster.GetNodeStatus(node).scrub_lag_s(), 200);
  cluster.world.RunFor(40s);
  EXPECT_EQ(cluster.GetNodeStatus(node).scrub_lag_s(), 0);
}

}  // namespace
}  // namespace firn
