#include "cluster/chunk_placement.h"
#include "data/replica_writer.h"
#include "unit/data/data_cluster.h"

namespace firn {
namespace {

using ChunkClientTest = DataTest;

TEST_F(ChunkClientTest, ReadsAnyRangeOfSmallAndLargeChunks) {
  uint64_t number = 0;
  for (const uint64_t size : {uint64_t{1}, 64 * kKiB, 64 * kKiB + 1, kMiB - 1, kMiB, kMaxChunkSize}) {
    ASSERT_TRUE(Write(++number, size).ok());
    const std::string content = MakeContent(number, size);
    EXPECT_TRUE(IsReadable(number, size));
    for (int repeat = 0; repeat < 10; ++repeat) {
      const uint64_t offset = world.GetRandom().GetBelow(size);
      const uint64_t length = world.GetRandom().GetBetween(1, size - offset);
      EXPECT_TRUE(*Read(number, offset, length) == content.substr(offset, length));
    }
    EXPECT_EQ(Read(number, 1, size).code(), pb::INVALID_ARGUMENT);
  }
  ExpectAllNodesHold(MakeNumbers(1, number));
}

TEST_F(ChunkClientTest, AssemblesExtentsAndFillsGapsWithZeros) {
  WriteCommitted(1, 2, 100);
  std::vector<pb::Extent> extents(2);
  for (uint64_t index = 0; index < 2; ++index) {
    extents[index].set_offset(10 + 40 * index);
    extents[index].set_length(20);
    extents[index].set_chunk_offset(7);
    *extents[index].mutable_chunk() = MakeId(index + 1).ToProto();
  }
  const std::string file = std::string(10, '\0') + MakeContent(1, 100).substr(7, 20) + std::string(20, '\0') +
                           MakeContent(2, 100).substr(7, 20) + std::string(10, '\0');
  for (const auto& [offset, length] : {std::pair{0, 80}, {15, 40}, {12, 5}, {32, 5}}) {
    EXPECT_EQ(*world.Run(client->ReadExtents(extents, offset, length, GetNow() + 1s)), file.substr(offset, length));
  }
  *extents[1].mutable_chunk() = MakeId(3).ToProto();
  EXPECT_EQ(world.Run(client->ReadExtents(extents, 0, 80, GetNow() + 1s)).code(), pb::NOT_FOUND);
}

TEST_F(ChunkClientTest, ReadsNearbyExtentsOfAChunkWithOneRequest) {
  constexpr uint64_t kCount = 2000;
  WriteCommitted(1, 2, 8 * kCount);
  const std::array contents = {MakeContent(1, 8 * kCount), MakeContent(2, 8 * kCount)};
  std::vector<pb::Extent> extents(kCount);
  std::string file;
  for (uint64_t index = 0; index < kCount; ++index) {
    extents[index].set_offset(file.size());
    extents[index].set_length(8);
    extents[index].set_chunk_offset(8 * (kCount - 1 - index));
    *extents[index].mutable_chunk() = MakeId(1 + index % 2).ToProto();
    file += contents.at(index % 2).substr(extents[index].chunk_offset(), 8) + std::string(8, '\0');
  }
  const uint64_t message_count = world.GetFabric().GetMessageCount();
  EXPECT_TRUE(*world.Run(client->ReadExtents(extents, 3, file.size() - 3, GetNow() + 1s)) == file.substr(3));
  EXPECT_LT(world.GetFabric().GetMessageCount() - message_count, 50);
}

TEST_F(ChunkClientTest, ConcurrentSmallWritesShareRequestsAndSyncs) {
  const uint64_t message_count = world.GetFabric().GetMessageCount();
  const uint64_t sync_count = nodes[0]->GetDisk().GetSyncCount();
  WriteCommitted(1, 2000, 1000);
  EXPECT_LT(world.GetFabric().GetMessageCount() - message_count, 60);
  EXPECT_LT(nodes[0]->GetDisk().GetSyncCount() - sync_count, 10);
  EXPECT_EQ(nodes[0]->GetDisk().ListAllFiles().size(), 1);
}

TEST_F(ChunkClientTest, TransferReactorSharesTheStoreOfTheFirstReactor) {
  ASSERT_TRUE(Write(1, kMiB).ok());
  client = ChunkClient::Create(world.GetNetwork(), config, /*reactor_key=*/1);
  ASSERT_TRUE(Write(2, kMiB).ok());
  EXPECT_TRUE(IsReadable(1, kMiB));
  EXPECT_TRUE(IsReadable(2, kMiB));
  EXPECT_EQ(Read(3, 0, 1).code(), pb::NOT_FOUND);
  ExpectAllNodesHold(MakeNumbers(1, 2));
}

TEST_F(ChunkClientTest, RepeatedWriteIsCountedOnce) {
  for (int repeat = 0; repeat < 3; ++repeat) ASSERT_TRUE(Write(1, 5000).ok());
  EXPECT_EQ(GetNodeStatus(*nodes[0]).bytes_used(), 5000);
  EXPECT_EQ(GetNodeStatus(*nodes[0]).chunk_count(), 1);
}

TEST_F(ChunkClientTest, PausedNodeDelaysOnlyTheFirstRequests) {
  nodes[0]->Pause();
  const TimePoint start = GetNow();
  for (uint64_t number = 1; number <= 200; ++number) ASSERT_TRUE(Write(number, 1000).ok());
  EXPECT_LT(GetNow() - start, 500ms);

  client = ChunkClient::Create(world.GetNetwork(), config);
  const TimePoint read_start = GetNow();
  for (uint64_t number = 1; number <= 200; ++number) ASSERT_TRUE(IsReadable(number, 1000));
  EXPECT_LT(GetNow() - read_start, 200ms);
  EXPECT_EQ(Read(999, 0, 1).code(), pb::NOT_FOUND);
  EXPECT_LT(GetNow() - read_start, 1s);
}

TEST_F(ChunkClientTest, MemoryForPausedNodeIsBounded) {
  nodes[0]->Pause();
  SuspectList suspects;
  ReplicaWriter writer(world.GetNetwork(), suspects);
  for (uint64_t number = 1; number <= 100; ++number) {
    const ChunkId id = MakeId(number);
    ASSERT_TRUE(
        world
            .Run(writer.Write(id, GetChunkReplicas(MakeInitialMap(config), id), std::string(kMiB, 'x'), GetNow() + 10s))
            .ok());
    ASSERT_LT(writer.GetHeldBytes(nodes[0]->GetNodeId()), 40 * kMiB);
  }
}

TEST_F(ChunkClientTest, WriteNeedsMajorityAndRetriesUntilItHasOne) {
  nodes[0]->Kill();
  nodes[1]->Pause();
  const TimePoint start = GetNow();
  EXPECT_EQ(Write(1, 1000).code(), pb::UNAVAILABLE);
  EXPECT_EQ(GetNow() - start, 10s);

  const auto status = world.Start(StartWrite(2, 1000));
  world.RunFor(2s);
  nodes[0]->Start();
  ASSERT_TRUE(world.RunUntil([&] { return status->has_value(); }, 1s));
  EXPECT_TRUE((*status)->ok());
}

TEST_F(ChunkClientTest, OneNodeWithoutTheChunkIsNotFinal) {
  WriteCommitted(1, 1, 1000);
  nodes[1]->Kill();
  nodes[2]->Kill();
  RestartWithImage(*nodes[0], {});
  EXPECT_EQ(Read(1, 0, 1000).code(), pb::UNAVAILABLE);
  world.RunFor(60s);
  EXPECT_TRUE(shard.lost_chunks.empty());
  nodes[2]->Start();
  EXPECT_TRUE(IsReadable(1, 1000));
}

TEST_F(ChunkClientTest, CapacityIsDividedByTheReplicaCount) {
  for (sim::Process* node : nodes) node->GetDisk().GetConditions().capacity_bytes = 96 * kMiB;
  const ChunkClient::Capacity capacity = *world.Run(client->GetCapacity(GetNow() + 1s));
  EXPECT_EQ(capacity.total_bytes, 96 * kMiB);
  EXPECT_EQ(capacity.available_bytes, 84 * kMiB);
}

}  // namespace
}  // namespace firn
