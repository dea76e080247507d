#include <gmock/gmock.h>

#include "common/disk_reserve.h"
#include "data/disk_methods.h"
#include "unit/data/data_cluster.h"

namespace firn {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using Request = pb::ChangeDiskRequest;

constexpr size_t kChunkSize = 20 * kKiB;
constexpr uint64_t kChunkCount = 120;

std::string GetPath(int index) { return fmt::format("/disk{}", index); }

ClusterConfig MakeDiskConfig(int disk_count, FeatureLevel level = kDataDisksLevel) {
  ClusterConfig config = DataCluster::MakeConfig(3);
  config.feature_level = level;
  config.replacement_delay = 1min;
  for (NodeConfig& node : config.nodes) {
    for (int index = 0; node.role == kDataRole && index < disk_count; ++index) node.disks.push_back(GetPath(index));
  }
  return config;
}

struct DiskCluster : DataCluster {
  explicit DiskCluster(ClusterConfig cluster_config = MakeDiskConfig(4)) : DataCluster(1, std::move(cluster_config)) {}

  // One at a time, so that they spread over the disks.
  void WriteEach(uint64_t first, uint64_t count, size_t size = kChunkSize) {
    for (uint64_t number = first; number < first + count; ++number) WriteCommitted(number, 1, size);
  }

  sim::SimDisk& GetDisk(int index, int node = 0) { return nodes[node]->GetDataDisk(GetPath(index)); }

  std::map<std::string, pb::DiskStatus> ListDisks(int node = 0) {
    std::map<std::string, pb::DiskStatus> disks;
    const auto list = *world.Run(CallNode(world.GetNetwork(), {nodes[node]->GetNodeId()}, methods::kListDisks, {}, 1s));
    for (const pb::DiskStatus& disk : list.disks()) disks[disk.path()] = disk;
    return disks;
  }
  pb::DiskStatus GetDiskStatus(int index, int node = 0) { return ListDisks(node).at(GetPath(index)); }

  Status ChangeDisk(Request::Action action, const std::string& path, bool is_forced = false, int node = 0) {
    Request request;
    request.set_action(action);
    request.set_path(path);
    request.set_is_forced(is_forced);
    return world.Run(meta, CallNode(meta.GetNetwork(), {nodes[node]->GetNodeId()}, methods::kChangeDisk, request, 20s))
        .status();
  }

  Status ReadFromNode(uint64_t number, int node = 0) {
    pb::ReadChunkRequest request;
    *request.mutable_id() = MakeId(number).ToProto();
    return world.Run(CallNode(world.GetNetwork(), {nodes[node]->GetNodeId()}, methods::kReadChunk, request, 1s))
        .status();
  }

  // Whether the node denies that it has an intact copy, which a restore of the metadata takes for a loss.
  bool DeniesChunk(uint64_t number, int node = 0) {
    pb::FindChunksRequest request;
    *request.add_ids() = MakeId(number).ToProto();
    const auto response =
        world.Run(meta, CallNode(meta.GetNetwork(), {nodes[node]->GetNodeId()}, methods::kFindChunks, request, 1s));
    return response.ok() && !response->is_intact(0);
  }

  // Leaves an empty mount point, and returns what the disk had.
  static sim::DiskImage Unmount(sim::SimDisk& disk) {
    sim::DiskImage image = disk.TakeImage();
    disk.Wipe();
    return image;
  }

  double ComputeFullestToMeanRatio(int node = 0) {
    double fullest = 0;
    double used_bytes = 0;
    double capacity = 0;
    for (const auto& [path, disk] : ListDisks(node)) {
      const auto disk_capacity = static_cast<double>(disk.total_bytes() - ComputeDiskReserve(disk.total_bytes()));
      fullest = std::max(fullest, static_cast<double>(disk.bytes_used()) / disk_capacity);
      used_bytes += static_cast<double>(disk.bytes_used());
      capacity += disk_capacity;
    }
    return fullest / (used_bytes / capacity);
  }
};

class DiskSetTest : public testing::Test, public DiskCluster {
 protected:
  DiskSetTest() {
    WriteEach(1, kChunkCount);
    world.RunFor(5s);
  }

  void ExpectRepairedWithout(int index, uint64_t chunk_count = kChunkCount) {
    EXPECT_EQ(GetDiskStatus(index).state(), "failed");
    EXPECT_EQ(GetDiskStatus(index).chunk_count(), 0);
    const pb::DataNodeStatus status = GetNodeStatus(*nodes[0]);
    EXPECT_EQ(status.failed_disk_count(), 1);
    EXPECT_FALSE(status.is_failing_writes() || status.is_reconciling() || status.pending_repairs() > 0);
    ExpectAllNodesHold(MakeNumbers(1, chunk_count));
    EXPECT_THAT(shard.lost_chunks, IsEmpty());
  }
};

TEST(DiskBalanceTest, SixtyUnequalDisksFillAlike) {
  DiskCluster cluster(MakeDiskConfig(60));
  for (int index = 0; index < 60; ++index)
    cluster.GetDisk(index).GetConditions().capacity_bytes = (1 + index % 5) * kMiB;
  cluster.world.RunFor(2s);
  for (uint64_t first = 1; first < 2400; first += 2) cluster.WriteCommitted(first, 2, 4000 + first % 7 * 1000);
  EXPECT_LT(cluster.ComputeFullestToMeanRatio(), 1.1);
  EXPECT_THAT(cluster.nodes[0]->GetDisk().ListAllFiles(), IsEmpty());
}

TEST(DiskBalanceTest, AddedDiskTakesOnlyItsShare) {
  DiskCluster cluster;
  for (int index = 0; index < 5; ++index) cluster.GetDisk(index).GetConditions().capacity_bytes = 8 * kMiB;
  cluster.world.RunFor(2s);
  cluster.WriteEach(1, 500);
  ASSERT_TRUE(cluster.ChangeDisk(Request::ADD, GetPath(4)).ok());
  cluster.world.RunFor(1min);
  EXPECT_LT(cluster.ComputeFullestToMeanRatio(), 1.1);
  EXPECT_LE(cluster.GetDiskStatus(4).chunk_count(), 110);
  const uint64_t sync_count = cluster.GetDisk(4).GetSyncCount();
  cluster.world.RunFor(5min);
  EXPECT_EQ(cluster.GetDisk(4).GetSyncCount(), sync_count);
  cluster.ExpectAllNodesHold(MakeNumbers(1, 500));
}

TEST(DiskBalanceTest, NodeIsFullOnlyWhenAllItsDisksAre) {
  DiskCluster cluster;
  for (int node = 0; node < 3; ++node) {
    for (int index = 0; index < 4; ++index) cluster.GetDisk(index, node).GetConditions().capacity_bytes = kMiB << index;
  }
  uint64_t count = 0;
  Status status;
  while ((status = cluster.Write(count + 1, kChunkSize)).ok()) cluster.shard.Commit(DataCluster::MakeId(++count));
  EXPECT_EQ(status.code(), pb::NO_SPACE);
  EXPECT_GT(count * kChunkSize, 15 * kMiB * 85 / 100);
  EXPECT_EQ(cluster.GetNodeStatus(*cluster.nodes[0]).failed_disk_count(), 0);
}

TEST(DiskUpgradeTest, DataDirectoryKeepsItsChunksUntilTheyHaveMoved) {
  DiskCluster cluster(MakeDiskConfig(0));
  cluster.WriteEach(1, 50);
  cluster.WriteEach(51, 2, kMaxChunkSize);
  cluster.nodes[0]->Crash();
  cluster.nodes[0]->GetEnvironment().config = MakeDiskConfig(2);
  cluster.nodes[1]->Pause();
  cluster.nodes[2]->Pause();
  cluster.nodes[0]->Start();
  for (int step = 0; step < 100; ++step) {
    cluster.world.RunFor(100ms);
    ASSERT_TRUE(cluster.ReadFromNode(1 + step % 52).ok());
  }
  EXPECT_EQ(cluster.ListDisks().size(), 2);
  EXPECT_EQ(cluster.ListIntact(*cluster.nodes[0]), MakeNumbers(1, 52));
  EXPECT_THAT(cluster.nodes[0]->GetDisk().ListAllFiles(), IsEmpty());
}

TEST(DiskUpgradeTest, LowerLevelStoresNothingThatAnEarlierProgramCannotRead) {
  DiskCluster cluster(MakeDiskConfig(2, kDataDisksLevel - 1));
  cluster.WriteEach(1, 10);
  EXPECT_THAT(cluster.GetDiskStatus(0).error(), HasSubstr("firn upgrade finalize"));
  EXPECT_EQ(cluster.ChangeDisk(Request::ADD, "/other").code(), pb::NOT_SUPPORTED);
  EXPECT_EQ(cluster.ListDisks().at(".").chunk_count(), 10);
  EXPECT_EQ(cluster.GetDisk(0).TakeImage().directories.size(), 1);
  cluster.nodes[0]->GetDisk().FindStore("index")->Scan("d", "e", [](std::string_view, std::string_view) {
    ADD_FAILURE() << "the index has a record of a disk";
    return false;
  });
}

TEST_F(DiskSetTest, DiskThatFailsWritesIsRepairedElsewhereAndUsedAgainOnceItWorks) {
  GetDisk(1).GetConditions().sync_error_probability = 1;
  WriteEach(kChunkCount + 1, 20);
  world.RunFor(20s);
  ExpectRepairedWithout(1, kChunkCount + 20);
  GetDisk(1).GetConditions().sync_error_probability = 0;
  world.RunFor(5s);
  WriteEach(1000, 10);
  EXPECT_EQ(GetDiskStatus(1).chunk_count(), 10);
}

TEST_F(DiskSetTest, ReadOnlyDiskIsCopiedIfNoOtherNodeAnswers) {
  nodes[1]->Pause();
  GetDisk(1).GetConditions().sync_error_probability = 1;
  WriteEach(kChunkCount + 1, 20);
  nodes[2]->Pause();
  world.RunFor(1min);
  EXPECT_EQ(GetDiskStatus(1).state(), "failed");
  EXPECT_EQ(GetDiskStatus(1).chunk_count(), 0);
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount + 20));
}

TEST_F(DiskSetTest, ChunkOnAReadOnlyDiskIsNotDeniedWhileTheOtherDisksAreFull) {
  GetDisk(1).GetConditions().sync_error_probability = 1;
  WriteEach(kChunkCount + 1, 20);
  for (const int index : {0, 2, 3}) GetDisk(index).GetConditions().capacity_bytes = GetDisk(index).GetUsedBytes();
  world.RunFor(20s);
  ASSERT_EQ(GetDiskStatus(1).state(), "failed");
  ASSERT_GT(GetDiskStatus(1).chunk_count(), 0);
  ASSERT_TRUE(DeniesChunk(9999));
  for (uint64_t number = 1; number <= kChunkCount; ++number) ASSERT_FALSE(DeniesChunk(number)) << number;
}

TEST_F(DiskSetTest, DiskThatReturnsAndFailsAgainDuringADrainIsRepairedAgain) {
  WriteEach(kChunkCount + 1, 3 * kChunkCount);
  const sim::DiskImage image = Unmount(GetDisk(1));
  world.RunFor(10s);
  ASSERT_EQ(GetDiskStatus(1).chunk_count(), 0);
  GetDisk(0).GetConditions().latency = 400ms;
  ASSERT_TRUE(ChangeDisk(Request::DRAIN, GetPath(0)).ok());
  GetDisk(1).RestoreImage(image);
  world.RunFor(4s);
  ASSERT_GT(GetDiskStatus(1).chunk_count(), 0);
  Unmount(GetDisk(1));
  world.RunFor(2s);
  ASSERT_EQ(GetDiskStatus(0).state(), "draining");
  world.RunFor(1min);
  ExpectRepairedWithout(1, 4 * kChunkCount);
}

TEST_F(DiskSetTest, DiskThatFailsOnlyReadsIsRepairedElsewhereButOneWithABadChunkStays) {
  int corrupted_count = 0;
  for (int index = 0; index < 4; ++index)
    corrupted_count += CorruptStoredBytes(GetDisk(index), MakeContent(1, kChunkSize));
  ASSERT_EQ(corrupted_count, 1);
  world.RunFor(2min);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).chunks_repaired(), 1);
  GetDisk(1).GetConditions().read_error_probability = 1;
  world.RunFor(2min);
  ExpectRepairedWithout(1);
}

TEST_F(DiskSetTest, HangingDiskDelaysNoOtherAndIsRepairedElsewhere) {
  GetDisk(2).GetConditions().latency = 10min;
  world.RunFor(2s);
  nodes[1]->Pause();
  const TimePoint start = world.GetNow();
  WriteEach(kChunkCount + 1, 20);
  EXPECT_LT(world.GetNow() - start, 1s);
  nodes[1]->Resume();
  world.RunFor(30s);
  EXPECT_THAT(GetDiskStatus(2).error(), HasSubstr("has not returned"));
  ExpectRepairedWithout(2, kChunkCount + 20);
  nodes[0]->Restart();
  world.RunFor(7s);
  EXPECT_TRUE(ReadFromNode(1).ok());
}

TEST_F(DiskSetTest, PauseOfTheProcessDisconnectsNoDisk) {
  GetDisk(0).GetConditions().latency = 400ms;
  for (int count = 0; count < 10; ++count) {
    world.RunFor(700ms);
    nodes[0]->Pause();
    world.RunFor(1min);
    nodes[0]->Resume();
  }
  EXPECT_EQ(GetNodeStatus(*nodes[0]).chunks_repaired(), 0);
}

TEST_F(DiskSetTest, EmptyMountPointIsNeverWrittenAndKeepsItsWeightForReplacementDelay) {
  const uint64_t capacity = GetNodeStatus(*nodes[0]).capacity_bytes();
  const sim::DiskImage image = Unmount(GetDisk(0));
  WriteEach(kChunkCount + 1, 4, 2 * kMiB);
  nodes[0]->Restart();
  world.RunFor(20s);
  EXPECT_THAT(GetDiskStatus(0).error(), HasSubstr("is empty"));
  ExpectRepairedWithout(0, kChunkCount + 4);
  EXPECT_EQ(GetDisk(0).TakeImage().directories.size(), 1);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).capacity_bytes(), capacity);
  EXPECT_EQ(ReadFromNode(9999).code(), pb::IO_ERROR);
  world.RunFor(config.replacement_delay + 10s);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).capacity_bytes(), capacity / 4 * 3);
  EXPECT_EQ(ReadFromNode(9999).code(), pb::NOT_FOUND);

  GetDisk(0).RestoreImage(image);
  world.RunFor(10s);
  EXPECT_EQ(GetDiskStatus(0).state(), "active");
  EXPECT_THAT(GetDisk(0).ListAllFiles(), IsEmpty());
}

TEST_F(DiskSetTest, RestartDoesNotCountAnOverdueDiskAgain) {
  const uint64_t capacity = GetNodeStatus(*nodes[0]).capacity_bytes();
  const sim::DiskImage image = Unmount(GetDisk(0));
  world.RunFor(config.replacement_delay + 1min);
  nodes[0]->Restart();
  world.RunFor(5s);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).capacity_bytes(), capacity / 4 * 3);
  GetDisk(0).RestoreImage(image);
  world.RunFor(5s);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).capacity_bytes(), capacity);
}

TEST_F(DiskSetTest, ChunksOnAbsentDisksAreLostOnlyOnceTheOperatorGivesThemUp) {
  std::vector<sim::DiskImage> images;
  for (int node = 0; node < 3; ++node) {
    for (int index = 0; index < 3; ++index) images.push_back(Unmount(GetDisk(index, node)));
  }
  nodes[0]->Restart();
  world.RunFor(config.replacement_delay + 10s);
  EXPECT_THAT(shard.lost_chunks, IsEmpty());
  EXPECT_GT(GetNodeStatus(*nodes[1]).pending_repairs(), 0);
  EXPECT_EQ(ChangeDisk(Request::REMOVE, GetPath(0)).code(), pb::BUSY);
  for (int node = 0; node < 3; ++node) {
    for (int index = 0; index < 3; ++index) ASSERT_TRUE(ChangeDisk(Request::REMOVE, GetPath(index), true, node).ok());
  }
  world.RunFor(30s);
  EXPECT_THAT(shard.lost_chunks, testing::Not(IsEmpty()));

  for (int index = 0; index < 3; ++index) {
    GetDisk(index).RestoreImage(images[index]);
    ASSERT_TRUE(ChangeDisk(Request::ADD, GetPath(index)).ok());
  }
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount));
}

TEST_F(DiskSetTest, OldDiskGetsWhatItLacksAndLosesWhatWasRemoved) {
  WriteEach(1000, 8, 2 * kMiB);
  const sim::DiskImage image = GetDisk(3).TakeImage();
  for (uint64_t number = 1000; number < 1008; ++number) shard.Remove(MakeId(number));
  WriteEach(kChunkCount + 1, 40);
  world.RunFor(10s);
  Unmount(GetDisk(3));
  nodes[1]->Pause();
  nodes[2]->Pause();
  world.RunFor(3s);
  GetDisk(3).RestoreImage(image);
  world.RunFor(3s);
  EXPECT_GT(GetDiskStatus(3).bad_chunks_found(), 0);
  nodes[1]->Resume();
  nodes[2]->Resume();
  world.RunFor(config.purge_delay + 1min);
  ExpectAllNodesHold(MakeNumbers(1, kChunkCount + 40));
  EXPECT_LT(GetDisk(3).GetUsedBytes(), 2 * kMiB);
}

TEST_F(DiskSetTest, DisksOfOneNodeMayChangePlaces) {
  nodes[0]->Crash();
  sim::DiskImage first = Unmount(GetDisk(0));
  GetDisk(0).RestoreImage(Unmount(GetDisk(1)));
  GetDisk(1).RestoreImage(std::move(first));
  nodes[0]->Start();
  world.RunFor(10s);
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount));
  EXPECT_EQ(GetNodeStatus(*nodes[0]).chunks_repaired(), 0);

  GetDisk(2).RestoreImage(Unmount(GetDisk(3)));
  world.RunFor(10s);
  ExpectRepairedWithout(3);
  EXPECT_EQ(GetDisk(3).TakeImage().directories.size(), 1);
}

TEST_F(DiskSetTest, DiskOfAnotherNodeIsLeftUntouched) {
  GetDisk(1).RestoreImage(GetDisk(1, /*node=*/2).TakeImage());
  const std::vector<std::string> files = GetDisk(1).ListAllFiles();
  const uint64_t used_bytes = GetDisk(1).GetUsedBytes();
  WriteEach(kChunkCount + 1, 8, 2 * kMiB);
  world.RunFor(20s);
  EXPECT_THAT(GetDiskStatus(1).error(), HasSubstr("another disk"));
  ExpectRepairedWithout(1, kChunkCount + 8);
  EXPECT_THAT(ChangeDisk(Request::REPLACE, GetPath(1)).message(), HasSubstr("must be empty"));
  EXPECT_EQ(GetDisk(1).ListAllFiles(), files);
  EXPECT_EQ(GetDisk(1).GetUsedBytes(), used_bytes);

  GetDisk(1).Wipe();
  ASSERT_TRUE(ChangeDisk(Request::REPLACE, GetPath(1)).ok());
  EXPECT_EQ(GetDiskStatus(1).state(), "active");
  EXPECT_THAT(ChangeDisk(Request::REPLACE, GetPath(1)).message(), HasSubstr("still has the present disk"));
}

TEST_F(DiskSetTest, IndexIsRebuiltFromTheDisks) {
  const sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  WriteEach(kChunkCount + 1, 20);
  nodes[1]->Pause();
  nodes[2]->Pause();
  for (const sim::DiskImage& replacement : {image, sim::DiskImage()}) {
    nodes[0]->Crash();
    nodes[0]->GetDisk().RestoreImage(replacement);
    nodes[0]->Start();
    world.RunFor(1s);
    EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount + 20));
  }
}

TEST_F(DiskSetTest, EmptyMountPointIsNotFormattedAfterTheLossOfTheIndex) {
  nodes[1]->Pause();
  nodes[2]->Pause();
  nodes[0]->Crash();
  nodes[0]->GetDisk().Wipe();
  const sim::DiskImage image = Unmount(GetDisk(2));
  for (int count = 0; count < 2; ++count) {
    nodes[0]->Restart();
    world.RunFor(5s);
    EXPECT_THAT(GetDiskStatus(2).error(), HasSubstr("is empty"));
    for (uint64_t number = 1; number <= kChunkCount; ++number) ASSERT_NE(ReadFromNode(number).code(), pb::NOT_FOUND);
    EXPECT_THAT(ChangeDisk(Request::REMOVE, GetPath(2)).message(), HasSubstr("--force"));
  }
  GetDisk(2).RestoreImage(image);
  world.RunFor(2s);
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount));
}

TEST_F(DiskSetTest, EmptyMountPointIsNotFormattedAfterACrashDuringTheRebuildOfTheIndex) {
  const sim::DiskImage image = Unmount(GetDisk(2));
  nodes[1]->Pause();
  nodes[2]->Pause();
  GetDisk(0).GetConditions().latency = 100ms;
  for (Duration delay = 100ms; delay < 2s; delay += 100ms) {
    nodes[0]->Crash();
    nodes[0]->GetDisk().Wipe();
    nodes[0]->Start();
    world.RunFor(delay);
    nodes[0]->Restart();
    world.RunFor(10s);
    ASSERT_EQ(GetDisk(2).TakeImage().directories.size(), 1) << ToMilliseconds(delay);
  }
  GetDisk(2).RestoreImage(image);
  world.RunFor(2s);
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount));
}

TEST_F(DiskSetTest, ReplaceAttachesTheDisksThatWereAllUnmountedAtTheLossOfTheIndex) {
  nodes[1]->Pause();
  nodes[2]->Pause();
  nodes[0]->Crash();
  nodes[0]->GetDisk().Wipe();
  std::vector<sim::DiskImage> images;
  images.reserve(4);
  for (int index = 0; index < 4; ++index) images.push_back(Unmount(GetDisk(index)));
  nodes[0]->Start();
  world.RunFor(5s);
  for (int index = 0; index < 4; ++index) GetDisk(index).RestoreImage(images[index]);
  world.RunFor(5s);
  for (int index = 0; index < 4; ++index) {
    EXPECT_THAT(GetDiskStatus(index).error(), HasSubstr("firn disk replace"));
    ASSERT_TRUE(ChangeDisk(Request::REPLACE, GetPath(index)).ok());
  }
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount));
}

TEST_F(DiskSetTest, DrainSurvivesPowerLossesAndNeedsNoOtherNode) {
  WriteEach(kChunkCount + 1, 8, 2 * kMiB);
  nodes[1]->Pause();
  nodes[2]->Pause();
  EXPECT_EQ(ChangeDisk(Request::REMOVE, GetPath(0), /*is_forced=*/true).code(), pb::BUSY);
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(ChangeDisk(Request::DRAIN, GetPath(index)).ok());
  EXPECT_THAT(ChangeDisk(Request::DRAIN, GetPath(3)).message(), HasSubstr("last active disk"));
  for (int count = 0; count < 30; ++count) {
    nodes[0]->Restart();
    world.RunFor(count * 1ms);
  }
  world.RunFor(10s);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(GetDiskStatus(index).state(), "drained");
    EXPECT_THAT(GetDisk(index).ListAllFiles(), IsEmpty());
    ASSERT_TRUE(ChangeDisk(Request::REMOVE, GetPath(index)).ok());
  }
  EXPECT_EQ(ListDisks().size(), 1);
  GetDisk(0).Wipe();
  nodes[0]->Restart();
  world.RunFor(2s);
  EXPECT_THAT(GetDiskStatus(0).error(), HasSubstr("was removed"));
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, kChunkCount + 8));
}

}  // namespace
}  // namespace firn
