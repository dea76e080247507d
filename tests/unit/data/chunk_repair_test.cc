#include "cluster/chunk_placement.h"
#include "data/copy_chunk.h"
#include "unit/data/data_cluster.h"

namespace firn {
namespace {

using ChunkRepairTest = DataTest;

TEST_F(ChunkRepairTest, UncommittedChunkIsFencedOnlyAfterFifteenSeconds) {
  for (uint64_t number = 1; number <= 3; ++number) ASSERT_TRUE(Write(number, 1000).ok());
  shard.unfenceable_chunks.insert(MakeId(3));
  world.RunFor(14s);
  EXPECT_TRUE(shard.Commit(MakeId(1)));
  world.RunFor(3s);
  ExpectAllNodesHold({1, 3});
  shard.unfenceable_chunks.clear();
  world.RunFor(17s);
  ExpectAllNodesHold({1});
}

TEST_F(ChunkRepairTest, NothingIsDeletedWithoutTheShard) {
  ASSERT_TRUE(Write(1, 1000).ok());
  meta.Pause();
  nodes[0]->Restart();
  world.RunFor(10min);
  ExpectAllNodesHold({1});
}

TEST_F(ChunkRepairTest, WriteThatArrivesAfterTheRemovalIsCollected) {
  WriteCommitted(1, 1, 1000);
  shard.Remove(MakeId(1));
  world.RunFor(1s);
  ASSERT_TRUE(Write(1, 1000).ok());
  world.RunFor(17s);
  ExpectAllNodesHold({});
}

TEST_F(ChunkRepairTest, NodeFetchesChunksThatItMissed) {
  world.GetFabric().Block(world.GetMainProcess(), *nodes[0]);
  WriteCommitted(1, 300, 1000);
  world.GetFabric().Heal();
  client.reset();
  world.RunFor(3s);
  ExpectAllNodesHold(MakeNumbers(1, 300));
}

TEST_F(ChunkRepairTest, WipedAndRolledBackNodesCatchUp) {
  WriteCommitted(1, 300, 1000);
  world.RunFor(5s);
  const sim::DiskImage image = nodes[1]->GetDisk().TakeImage();
  WriteCommitted(301, 3, 2 * kMiB);
  for (uint64_t number = 1; number <= 100; ++number) shard.Remove(MakeId(number));
  RestartWithImage(*nodes[0], {});
  RestartWithImage(*nodes[1], image);
  world.RunFor(5s);
  ExpectAllNodesHold(MakeNumbers(101, 203));
  EXPECT_TRUE(shard.lost_chunks.empty());
}

TEST_F(ChunkRepairTest, TrimmedEventsCauseInventoryComparison) {
  WriteCommitted(1, 2, 1000);
  world.RunFor(1s);
  world.GetFabric().Isolate(*nodes[0]);
  WriteCommitted(3, 1, 1000);
  shard.Remove(MakeId(1));
  world.RunFor(20s);
  shard.TrimEvents();
  world.GetFabric().Heal();
  world.RunFor(10s);
  EXPECT_EQ(ListIntact(*nodes[0]), (std::set<uint64_t>{1, 2, 3}));
  EXPECT_EQ(GetNodeStatus(*nodes[0]).quarantined_chunks(), 1);
  world.RunFor(config.purge_delay * 5 / 4);
  ExpectAllNodesHold({2, 3});
}

class DivergedLeaderTest : public testing::Test, public DataCluster {
 protected:
  void ExpectQuarantinedCount(uint64_t count) {
    for (sim::Process* node : nodes) EXPECT_EQ(GetNodeStatus(*node).quarantined_chunks(), count) << node->GetName();
  }
};

TEST_F(DivergedLeaderTest, InventoryQuarantinesAChunkUntilAnotherLeaderNamesIt) {
  WriteCommitted(1, 2, 1000);
  world.RunFor(5s);
  shard.ChangeLeader({MakeId(1)});
  for (sim::Process* node : nodes) node->Restart();
  world.RunFor(1min);
  ExpectAllNodesHold({1, 2});
  ExpectQuarantinedCount(1);
  shard.ChangeLeader({});
  world.RunFor(10s);
  ExpectQuarantinedCount(0);
  world.RunFor(2 * config.purge_delay);
  ExpectAllNodesHold({1, 2});
}

TEST_F(DivergedLeaderTest, WithheldRemovalIsFoundAfterTheDispute) {
  WriteCommitted(1, 4, 1000);
  world.RunFor(5s);
  const auto remove_during_dispute = [this](uint64_t number) {
    shard.withholds_removals = true;
    shard.Remove(MakeId(number));
    world.RunFor(5s);
    shard.withholds_removals = false;
  };
  remove_during_dispute(1);
  ExpectQuarantinedCount(0);
  shard.ChangeLeader({});
  world.RunFor(10s);
  ExpectQuarantinedCount(1);

  remove_during_dispute(2);
  shard.Remove(MakeId(3));
  world.RunFor(10s);
  ExpectQuarantinedCount(2);
  world.RunFor(2 * config.purge_delay);
  ExpectAllNodesHold({4});
}

TEST_F(DivergedLeaderTest, RepairedCopyIsQuarantined) {
  WriteCommitted(1, 1, 1000);
  world.RunFor(5s);
  RestartWithImage(*nodes[0], {});
  world.RunFor(5s);
  shard.ChangeLeader({MakeId(1)});
  world.RunFor(1min);
  ExpectAllNodesHold({1});
  EXPECT_EQ(GetNodeStatus(*nodes[0]).quarantined_chunks(), 1);
}

TEST_F(DivergedLeaderTest, VerdictDoesNotOvertakeTheEventOfACommit) {
  ASSERT_TRUE(Write(1, 1000).ok());
  for (sim::Process* node : nodes) world.GetFabric().Block(*node, meta);
  ASSERT_TRUE(shard.Commit(MakeId(1)));
  shard.ChangeLeader({MakeId(1)});
  world.RunFor(20s);
  world.GetFabric().Heal();
  world.RunFor(1min);
  ExpectAllNodesHold({1});
}

TEST_F(DivergedLeaderTest, AbandonedAndRemovedChunksNeedNoQuarantine) {
  ASSERT_TRUE(Write(1, 1000).ok());
  WriteCommitted(2, 1, 1000);
  shard.Remove(MakeId(2));
  world.RunFor(20s);
  ExpectAllNodesHold({});
}

TEST_F(ChunkRepairTest, ReadRepairsBadCopies) {
  WriteCommitted(1, 1, 200 * kKiB);
  const std::string bytes = MakeContent(1, 200 * kKiB).substr(150 * kKiB, 16);
  for (size_t rank = 0; rank < 2; ++rank) ASSERT_EQ(CorruptStoredBytes(GetReplica(1, rank).GetDisk(), bytes), 1);
  EXPECT_TRUE(IsReadable(1, 200 * kKiB));
  world.RunFor(1s);
  for (size_t rank = 0; rank < 2; ++rank) EXPECT_EQ(GetNodeStatus(GetReplica(1, rank)).chunks_repaired(), 1);
  ExpectAllNodesHold({1});
}

TEST_F(ChunkRepairTest, LateReadOfABadCopyDoesNotMarkItsRepair) {
  WriteCommitted(1, 1, 1000);
  sim::Process& node = GetReplica(1, 0);
  ASSERT_EQ(CorruptStoredBytes(node.GetDisk(), MakeContent(1, 1000).substr(500, 16)), 1);
  node.GetDisk().GetConditions().latency = 200ms;
  pb::ReadChunkRequest request;
  *request.mutable_id() = MakeId(1).ToProto();
  for (int index = 0; index < 300; ++index) {
    world.Start(world.GetMainProcess(),
                CallNode(world.GetNetwork(), {node.GetNodeId()}, methods::kReadChunk, request, 1s));
    world.RunFor(10ms);
  }
  world.RunFor(2s);
  EXPECT_EQ(GetNodeStatus(node).bad_chunks_found(), 1);
  ExpectAllNodesHold({1});
}

TEST_F(ChunkRepairTest, WriteThatArrivesAfterTheCommitLeavesNoPendingRepair) {
  ASSERT_TRUE(shard.Commit(MakeId(1)));
  world.RunFor(200ms);
  for (sim::Process* node : nodes) ASSERT_EQ(GetNodeStatus(*node).pending_repairs(), 1);
  ASSERT_TRUE(Write(1, 1000).ok());
  world.RunFor(200ms);
  for (sim::Process* node : nodes) EXPECT_EQ(GetNodeStatus(*node).pending_repairs(), 0);
}

TEST_F(ChunkRepairTest, ScrubbingRepairsCopyThatNobodyReads) {
  WriteCommitted(1, 50, 10 * kKiB);
  ASSERT_EQ(CorruptStoredBytes(nodes[2]->GetDisk(), MakeContent(40, 16)), 1);
  world.RunFor(30s);
  EXPECT_EQ(GetNodeStatus(*nodes[2]).chunks_repaired(), 1);
  ExpectAllNodesHold(MakeNumbers(1, 50));
}

TEST_F(ChunkRepairTest, ScrubberReadsTheMedium) {
  WriteCommitted(1, 1, 10 * kKiB);
  nodes[2]->GetDisk().GetConditions().is_medium_unreadable = true;
  world.RunFor(30s);
  EXPECT_EQ(GetNodeStatus(*nodes[2]).bad_chunks_found(), 1);
}

TEST_F(ChunkRepairTest, ChunkIsReportedLostOnlyWhenEveryReplicaHasAnswered) {
  WriteCommitted(1, 2, 1000);
  for (sim::Process* node : nodes) ASSERT_EQ(CorruptStoredBytes(node->GetDisk(), MakeContent(1, 16)), 1);
  nodes[0]->Pause();
  EXPECT_EQ(Read(1, 0, 1000).code(), pb::UNAVAILABLE);
  world.RunFor(60s);
  EXPECT_TRUE(shard.lost_chunks.empty());
  nodes[0]->Resume();
  EXPECT_EQ(Read(1, 0, 1000).code(), pb::CORRUPTED);
  world.RunFor(10s);
  EXPECT_EQ(shard.lost_chunks, std::set{MakeId(1)});
}

// Writes, commits and removes chunks until `end_time`, and checks each read of a committed one.
Task<> RunWorkload(DataCluster& cluster, uint64_t first_number, TimePoint end_time, std::map<uint64_t, size_t>& sizes,
                   std::set<uint64_t>& removed_numbers) {
  sim::Random& random = cluster.world.GetRandom();
  for (uint64_t number = first_number; GetNow() < end_time; ++number) {
    const size_t size = random.Draw(0.02) ? kMiB : random.GetBetween(1, 70 * kKiB);
    const bool is_stored = (co_await cluster.StartWrite(number, size)).ok();
    if (is_stored && random.Draw(0.9) && cluster.shard.Commit(DataCluster::MakeId(number))) sizes[number] = size;
    co_await Sleep(random.GetDuration(0ms, 600ms));
    if (sizes.empty()) continue;
    const auto [chosen, chosen_size] = random.Choose(sizes);
    const auto data = co_await cluster.client->ReadChunk(DataCluster::MakeId(chosen), 0, chosen_size, GetNow() + 5s);
    EXPECT_TRUE(!data.ok() || *data == MakeContent(chosen, chosen_size));
    if (random.Draw(0.6) && sizes.erase(chosen) > 0) {
      cluster.shard.Remove(DataCluster::MakeId(chosen));
      removed_numbers.insert(chosen);
    }
  }
}

void InjectFault(DataCluster& cluster, const std::vector<sim::DiskImage>& images) {
  sim::Random& random = cluster.world.GetRandom();
  const size_t index = random.GetBelow(cluster.nodes.size());
  sim::Process& node = *cluster.nodes[index];
  switch (random.GetBelow(5)) {
    case 0:
      for (sim::Process* each : cluster.nodes) each->Restart();
      break;
    case 1:
      node.Kill();
      node.Start();
      break;
    case 2:
      node.Pause();
      cluster.world.RunFor(random.GetDuration(0s, 5s));
      node.Resume();
      break;
    case 3:
      node.GetDisk().GetConditions().sync_error_probability = 0.3;
      cluster.world.RunFor(3s);
      node.GetDisk().GetConditions().sync_error_probability = 0;
      if (!node.IsRunning()) node.Start();
      break;
    default:
      // Only one node ever loses acknowledged data, so a majority write always leaves a copy.
      RestartWithImage(*cluster.nodes[0], random.Choose(images));
  }
}

TEST(ChunkFaultTest, PowerLossDuringTheFirstRepairsKeepsTheEventPosition) {
  DataCluster cluster;
  cluster.WriteCommitted(1, 50, kKiB);
  RestartWithImage(*cluster.nodes[0], {});
  cluster.world.RunFor(500ms);
  ASSERT_EQ(cluster.ListIntact(*cluster.nodes[0]).size(), 50);
  const sim::DiskImage image = cluster.nodes[0]->GetDisk().TakeImage();
  for (uint64_t number = 1; number <= 50; ++number) cluster.shard.Remove(DataCluster::MakeId(number));
  RestartWithImage(*cluster.nodes[0], image);
  cluster.world.RunFor(10s);
  EXPECT_EQ(cluster.GetNodeStatus(*cluster.nodes[0]).chunk_count(), 0);
}

TEST_F(ChunkRepairTest, CopyChunksAreSpreadOverAllNodes) {
  const pb::ClusterMap map = MakeInitialMap(sim::MakeClusterConfig({.data_count = 8}));
  std::set<NodeId> replicas;
  for (int count = 0; count < 100; ++count) {
    CopyChunkBuilder builder;
    builder.AddRange(count, "bytes");
    const ChunkId id{.fid = MakeFid(kFirstShard, 1), .nonce = builder.TakeChunk({}).nonce};
    for (const NodeId node : GetChunkReplicas(map, id)) replicas.insert(node);
  }
  EXPECT_EQ(replicas.size(), 8);
}

TEST(ChunkFaultTest, ClusterConvergesAfterRandomFaults) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    DataCluster cluster(seed);
    cluster.world.GetFabric().GetConditions() = {
        .loss_probability = 0.01, .duplication_probability = 0.02, .delay_probability = 0.05};
    const TimePoint end_time = GetNow() + 40s;
    std::map<uint64_t, size_t> sizes;
    std::set<uint64_t> removed_numbers;
    for (uint64_t index = 1; index <= 8; ++index)
      cluster.world.Start(RunWorkload(cluster, index << 20, end_time, sizes, removed_numbers));
    std::vector<sim::DiskImage> images(1);
    while (GetNow() < end_time) {
      cluster.world.RunFor(cluster.world.GetRandom().GetDuration(100ms, 5s));
      images.push_back(cluster.nodes[0]->GetDisk().TakeImage());
      InjectFault(cluster, images);
    }
    cluster.world.GetFabric().GetConditions() = {};
    cluster.world.RunFor(35s);

    std::set<uint64_t> expected_numbers;
    uint64_t expected_bytes = 0;
    for (const auto& [number, size] : sizes) {
      expected_numbers.insert(number);
      expected_bytes += size;
    }
    ASSERT_GT(sizes.size(), 20);
    // No quarantine has ended yet. It has the writes that a restart has left undecided, so few removed chunks.
    for (sim::Process* node : cluster.nodes) {
      std::set<uint64_t> numbers = cluster.ListIntact(*node);
      for (const uint64_t number : expected_numbers) EXPECT_EQ(numbers.erase(number), 1) << number;
      EXPECT_EQ(cluster.GetNodeStatus(*node).quarantined_chunks(), numbers.size());
      const auto is_removed = [&](uint64_t number) { return removed_numbers.contains(number); };
      EXPECT_LT(10 * std::ranges::count_if(numbers, is_removed), std::ssize(removed_numbers));
    }
    cluster.world.RunFor(cluster.config.purge_delay * 5 / 4);
    cluster.ExpectAllNodesHold(expected_numbers);
    EXPECT_TRUE(cluster.shard.lost_chunks.empty());
    for (sim::Process* node : cluster.nodes) {
      EXPECT_EQ(cluster.GetNodeStatus(*node).bytes_used(), expected_bytes);
      EXPECT_LT(node->GetDisk().GetUsedBytes(), 2 * (expected_bytes + 128 * sizes.size()));
    }
  }
}

}  // namespace
}  // namespace firn
