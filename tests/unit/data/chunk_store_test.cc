#include "common/checksum.h"
#include "common/coding.h"
#include "data/segment_format.h"
#include "unit/data/data_cluster.h"

namespace firn {
namespace {

using ChunkStoreTest = DataTest;

TEST_F(ChunkStoreTest, AcknowledgedChunksSurvivePowerLossOfAllNodes) {
  WriteCommitted(1, 50, 3000);
  WriteCommitted(51, 2, 2 * kMiB);
  for (sim::Process* node : nodes) node->Restart(sim::UnsyncedFate::kDropped);
  world.RunFor(100ms);
  ExpectAllNodesHold(MakeNumbers(1, 52));
  EXPECT_EQ(GetNodeStatus(*nodes[0]).bytes_used(), 50 * 3000 + 4 * kMiB);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).chunks_repaired(), 0);
}

TEST_F(ChunkStoreTest, LostIndexIsRebuiltFromSegments) {
  WriteCommitted(1, 20, 3000);
  WriteCommitted(21, 1, kMiB);
  nodes[1]->Kill();
  nodes[2]->Kill();
  sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  image.stores.clear();
  RestartWithImage(*nodes[0], image);
  world.RunFor(100ms);
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, 21));
}

TEST_F(ChunkStoreTest, FailedSyncIsNeverAcknowledged) {
  WriteCommitted(1, 1, 1000);
  for (sim::Process* node : nodes) node->GetDisk().GetConditions().sync_error_probability = 1;
  EXPECT_FALSE(Write(2, 1000).ok());
  EXPECT_FALSE(Write(3, kMiB).ok());
  for (sim::Process* node : nodes) node->GetDisk().GetConditions().sync_error_probability = 0;
  world.RunFor(5s);
  WriteCommitted(4, 1, 1000);
  for (sim::Process* node : nodes) node->Restart(sim::UnsyncedFate::kDropped);
  EXPECT_TRUE(IsReadable(1, 1000));
  EXPECT_TRUE(IsReadable(4, 1000));
}

TEST_F(ChunkStoreTest, SpaceReturnsAfterRemoval) {
  WriteCommitted(1, 1000, 10 * kKiB);
  WriteCommitted(2001, 4, 2 * kMiB);
  for (uint64_t number = 1; number <= 1000; ++number) {
    if (number % 10 != 0) shard.Remove(MakeId(number));
  }
  for (uint64_t number = 2001; number <= 2004; ++number) shard.Remove(MakeId(number));
  world.RunFor(6s);
  EXPECT_LT(nodes[0]->GetDisk().GetUsedBytes(), 1010 * kKiB);
  for (sim::Process* node : nodes) node->Restart(sim::UnsyncedFate::kDropped);
  for (uint64_t number = 10; number <= 1000; number += 10) {
    EXPECT_TRUE(IsReadable(number, 10 * kKiB));
    shard.Remove(MakeId(number));
  }
  world.RunFor(6s);
  for (sim::Process* node : nodes) EXPECT_TRUE(node->GetDisk().ListAllFiles().empty());
  EXPECT_EQ(GetNodeStatus(*nodes[0]).bytes_used(), 0);
}

TEST_F(ChunkStoreTest, RemovalIsPacedForABoundedTimeUnlessSpaceIsLow) {
  constexpr uint64_t kChunkCount = 60;
  WriteCommitted(1, kChunkCount, kMiB);
  world.RunFor(5s);
  sim::SimDisk& large_disk = nodes[0]->GetDisk();
  sim::SimDisk& small_disk = nodes[1]->GetDisk();
  large_disk.GetConditions().latency = small_disk.GetConditions().latency = 100ms;
  small_disk.GetConditions().capacity_bytes = 16 * kGiB;
  for (uint64_t number = 1; number <= kChunkCount; ++number) shard.Remove(MakeId(number));
  world.RunFor(12s);
  EXPECT_TRUE(small_disk.ListAllFiles().empty());
  EXPECT_GT(large_disk.ListAllFiles().size(), kChunkCount / 2);
  world.RunFor(23s);
  EXPECT_TRUE(large_disk.ListAllFiles().empty());
}

TEST_F(ChunkStoreTest, ChunkRemovedDuringItsCompactionStaysRemoved) {
  WriteCommitted(1, 10, 10 * kKiB);
  sim::SimDisk& disk = nodes[0]->GetDisk();
  disk.GetConditions().sync_latency = 1s;
  for (uint64_t number = 3; number <= 10; ++number) shard.Remove(MakeId(number));
  ASSERT_TRUE(world.RunUntil([&disk] { return disk.ListAllFiles().size() == 2; }, 10s));
  shard.Remove(MakeId(2));
  world.RunFor(10s);
  EXPECT_EQ(ListIntact(*nodes[0]), MakeNumbers(1, 1));
}

TEST_F(ChunkStoreTest, IndexNamesNoRemovedFileAfterPowerLoss) {
  WriteCommitted(1, 1, kMiB);
  nodes[0]->GetDisk().FindStore("index")->MarkSynced(nodes[0]->GetDisk().FindStore("index")->GetBatchCount());
  shard.Remove(MakeId(1));
  ASSERT_TRUE(world.RunUntil([this] { return nodes[0]->GetDisk().ListAllFiles().empty(); }, 10s));
  world.RunFor(10ms);
  meta.Pause();
  nodes[0]->Restart(sim::UnsyncedFate::kDropped);
  world.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).chunk_count(), 0);
}

TEST_F(ChunkStoreTest, InventoryMarksItsLastPage) {
  WriteCommitted(1, 1500, 10);
  pb::ListStoredChunksRequest request;
  int chunk_count = 0;
  for (const bool is_last_page : {false, true}) {
    const auto page =
        *world.Run(CallNode(world.GetNetwork(), {nodes[0]->GetNodeId()}, methods::kListStoredChunks, request, 1s));
    EXPECT_EQ(page.is_last_page(), is_last_page);
    chunk_count += page.chunks_size();
    *request.mutable_after() = page.chunks().rbegin()->id();
  }
  EXPECT_EQ(chunk_count, 1500);
}

TEST_F(ChunkStoreTest, FullDiskRefusesWritesUntilChunksAreRemoved) {
  for (sim::Process* node : nodes) node->GetDisk().GetConditions().capacity_bytes = 24 * kMiB;
  uint64_t count = 0;
  Status status;
  while ((status = Write(count + 1, 100 * kKiB)).ok()) shard.Commit(MakeId(++count));
  EXPECT_EQ(status.code(), pb::NO_SPACE);
  EXPECT_GT(count, 200);

  // No segment becomes empty, so only compaction can return space.
  for (uint64_t number = 1; number <= count; ++number) {
    if (number % 5 > 1) shard.Remove(MakeId(number));
  }
  world.RunFor(20s);
  WriteCommitted(1000, 100, 100 * kKiB);
  for (uint64_t number = 5; number <= count; number += 5) EXPECT_TRUE(IsReadable(number, 100 * kKiB));
}

TEST_F(ChunkStoreTest, InventoryReportsChunksWhoseFileIsGone) {
  WriteCommitted(1, 2, kMiB);
  world.GetFabric().Partition({nodes[0]}, {nodes[1], nodes[2]});
  sim::SimDisk& disk = nodes[0]->GetDisk();
  ASSERT_TRUE(world.Run(*nodes[0], disk.RemoveFile(disk.ListAllFiles().front())).ok());
  const auto page =
      *world.Run(CallNode(world.GetNetwork(), {nodes[0]->GetNodeId()}, methods::kListStoredChunks, {}, 1s));
  EXPECT_EQ(std::ranges::count(page.chunks(), true, &pb::ListStoredChunksResponse::Chunk::is_bad), 1);
}

TEST(SegmentFormatTest, StopsAtTornTailAndRefusesUnknownVersion) {
  std::string segment;
  for (uint64_t number = 1; number <= 2; ++number) {
    AppendChunkHeader(segment, DataCluster::MakeId(number), MakeChunkRecord("content"));
    segment += "content";
  }
  for (size_t size = 0; size <= segment.size(); ++size) {
    EXPECT_EQ(ParseSegment(segment.substr(0, size))->size(), size / (segment.size() / 2));
  }
  std::string header = segment.substr(0, GetChunkHeaderSize(7) - 4);
  header[7] = 2;
  AppendBigEndian(header, ComputeCrc32c(header));
  EXPECT_EQ(ParseSegment(header + "content").code(), pb::NOT_SUPPORTED);
}

}  // namespace
}  // namespace firn
