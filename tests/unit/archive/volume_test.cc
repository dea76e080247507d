#include "archive/volume_format.h"
#include "common/coding.h"
#include "unit/archive/archive_cluster.h"

namespace firn {
namespace {

using VolumeTest = ArchiveTest;

TEST_F(VolumeTest, CopiesOfAllSizesSurvivePowerLoss) {
  Archive({{1, 0}, {2, 1}, {3, 300 * kKiB}, {4, kMaxChunkSize}, {5, 2 * kMaxChunkSize + 1}, {6, 0}});
  EXPECT_EQ(GetObject(5).checksum(), ComputeHash(MakeContent(5, 2 * kMaxChunkSize + 1)));
  for (sim::Process* node : nodes) node->Restart(sim::UnsyncedFate::kDropped);
  world.RunFor(100ms);
  EXPECT_EQ(Confirm(kFirstNode, 5), pb::OK);
  ExpectConsistent();
}

TEST_F(VolumeTest, EachStartUsesNewVolumeEvenAfterRollback) {
  std::set<uint64_t> volumes;
  const sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  for (uint64_t number = 1; number <= 6; ++number) {
    volumes.insert(RunOnMover(WriteCopies(kFirstNode, {{number, 10}}))->front().location.volume());
    if (number == 1) continue;
    RestartWithImage(*nodes[0], number % 2 == 0 ? nodes[0]->GetDisk().TakeImage() : image);
    world.RunFor(1s);
  }
  EXPECT_EQ(volumes.size(), 5);
}

TEST(VolumeSizeTest, FullVolumeTakesNoFurtherObjectAndLargeObjectExtendsIt) {
  ArchiveCluster cluster(ArchiveCluster::MakeConfig(2, kMiB));
  cluster.Archive({{1, 600 * kKiB}, {2, 9 * kMiB}, {3, 600 * kKiB}, {4, 600 * kKiB}, {5, 1}});
  const auto get_volume = [&](uint64_t number) {
    return cluster.GetLocation(ArchiveCluster::kFirstNode, number).volume();
  };
  EXPECT_EQ(get_volume(1), get_volume(2));
  EXPECT_NE(get_volume(2), get_volume(3));
  EXPECT_EQ(get_volume(3), get_volume(4));
  EXPECT_NE(get_volume(4), get_volume(5));
  EXPECT_EQ(cluster.GetNodeStatus(ArchiveCluster::kFirstNode).volume_mounts(), 3);
  cluster.ExpectConsistent();
}

TEST_F(VolumeTest, CorruptedWriteFailsTheReadBack) {
  const auto writer = *RunOnMover(client.OpenWriter(kFirstNode, GetNow()));
  ASSERT_TRUE(RunOnMover(AppendObjects(*writer, MakeObjects(1, 3, kMiB))).ok());
  world.RunFor(1s);
  ASSERT_EQ(CorruptStoredBytes(nodes[0]->GetDisk(), MakeContent(2, 16)), 1);
  const FlushedCopies copies = *RunOnMover(writer->Flush());
  EXPECT_TRUE(copies[0].status.ok());
  EXPECT_EQ(copies[1].status.code(), pb::CORRUPTED);
  EXPECT_TRUE(copies[2].status.ok());
  nodes[0]->Restart();
  world.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 2);
}

TEST_F(VolumeTest, AbandonedCopyDoesNotAffectTheOthers) {
  const auto writer = *RunOnMover(client.OpenWriter(kFirstNode, GetNow()));
  ASSERT_TRUE(RunOnMover(writer->Append(MakeDescriptor(1, 1000), "short")).ok());
  ASSERT_TRUE(RunOnMover(AppendObjects(*writer, {{2, 1000}})).ok());
  const FlushedCopies copies = *RunOnMover(writer->Flush());
  EXPECT_EQ(copies[0].status.code(), pb::CORRUPTED);
  EXPECT_TRUE(copies[1].status.ok());
  ASSERT_TRUE(RunOnMover(AppendObjects(*writer, {{1, 1000}})).ok());
  EXPECT_TRUE(RunOnMover(writer->Flush())->front().status.ok());
}

TEST_F(VolumeTest, CopyIsNeverOverwritten) {
  Archive({{1, 1000}});
  EXPECT_EQ(RunOnMover(WriteCopies(kFirstNode, {{1, 1000}}))->front().location.offset(),
            GetLocation(kFirstNode, 1).offset());
  EXPECT_EQ(RunOnMover(WriteCopies(kFirstNode, {{1, 999}}))->front().status.code(), pb::ALREADY_EXISTS);
  ExpectConsistent();
}

TEST_F(VolumeTest, FailedSyncIsNeverAcknowledged) {
  nodes[0]->GetDisk().GetConditions().sync_error_probability = 1;
  EXPECT_EQ(RunOnMover(WriteCopies(kFirstNode, {{1, 1000}})).code(), pb::IO_ERROR);
  nodes[0]->GetDisk().GetConditions().sync_error_probability = 0;
  nodes[0]->Kill();
  nodes[0]->Start();
  world.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 0);
}

TEST_F(VolumeTest, TornTailIsCutOff) {
  Archive({{1, 1000}});
  const uint64_t used_bytes = nodes[0]->GetDisk().GetUsedBytes();
  const auto writer = *RunOnMover(client.OpenWriter(kFirstNode, GetNow()));
  ASSERT_TRUE(RunOnMover(writer->Append(MakeDescriptor(2, 8 * kMiB), MakeContent(2, kMaxChunkSize))).ok());
  world.RunFor(1s);
  ASSERT_GT(nodes[0]->GetDisk().GetUsedBytes(), kMaxChunkSize);
  nodes[0]->Restart(sim::UnsyncedFate::kKept);
  world.RunFor(1s);
  EXPECT_EQ(nodes[0]->GetDisk().GetUsedBytes(), used_bytes);
  ExpectConsistent();
}

TEST_F(VolumeTest, LostCatalogIsRebuiltFromVolumes) {
  Archive(MakeObjects(1, 50, 10 * kKiB));
  for (sim::Process* node : nodes) {
    sim::DiskImage image = node->GetDisk().TakeImage();
    image.stores.clear();
    RestartWithImage(*node, image);
  }
  world.RunFor(5s);
  ExpectConsistent();
}

TEST_F(VolumeTest, PurgeIsDurableRefusesLateCopyAndFreesEmptyVolumes) {
  const ObjectSizes sizes = MakeObjects(1, 3, 1000);
  Archive(sizes);
  shard.objects.clear();
  Purge(kFirstNode, {{1, 0}, {9, 0}});
  nodes[0]->Restart(sim::UnsyncedFate::kDropped);
  world.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bytes_stored(), 2000);
  EXPECT_EQ(RunOnMover(WriteCopies(kFirstNode, {{9, 10}}))->front().status.code(), pb::STALE);
  for (NodeId node : {kFirstNode, kSecondNode}) Purge(node, sizes);
  world.RunFor(2s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).volume_count(), 0);
  ExpectConsistent();
}

TEST_F(VolumeTest, FullDiskRefusesCopiesUntilPurge) {
  nodes[0]->GetDisk().GetConditions().capacity_bytes = 8 * kMiB;
  ASSERT_TRUE(RunOnMover(WriteCopies(kFirstNode, {{1, 5 * kMiB}})).ok());
  EXPECT_EQ(RunOnMover(WriteCopies(kFirstNode, {{2, 5 * kMiB}})).code(), pb::NO_SPACE);
  Purge(kFirstNode, {{1, 0}});
  world.RunFor(2s);
  EXPECT_TRUE(RunOnMover(WriteCopies(kFirstNode, {{2, 5 * kMiB}}))->front().status.ok());
}

TEST(VolumeFormatTest, HeaderRejectsEveryBitFlipAndUnknownVersion) {
  const std::string header = EncodeCopyHeader(MakeDescriptor(1, 100));
  EXPECT_EQ(DecodeCopyHeader(header)->descriptor.name(), "file1");
  for (size_t bit = 0; bit < 8 * header.size(); ++bit) {
    std::string damaged = header;
    damaged[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    EXPECT_EQ(DecodeCopyHeader(damaged).code(), pb::CORRUPTED);
  }
  std::string newer = header.substr(0, header.size() - 4);
  newer[7] = kSparseCopyFormatVersion + 1;
  AppendBigEndian(newer, ComputeCrc32c(newer));
  EXPECT_EQ(DecodeCopyHeader(newer).code(), pb::NOT_SUPPORTED);
}

}  // namespace
}  // namespace firn
