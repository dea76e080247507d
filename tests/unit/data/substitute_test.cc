// Writes and reads while two of a chunk's replicas are down.
#include "cluster/chunk_placement.h"
#include "unit/data/data_cluster.h"

namespace firn {
namespace {

constexpr uint64_t kChunkCount = 60;
constexpr size_t kSize = 1000;

size_t CountCopies(DataCluster& cluster, uint64_t number) {
  return std::ranges::count_if(cluster.nodes, [&](sim::Process* node) {
    return node->IsRunning() && !node->IsPaused() && cluster.ListIntact(*node).contains(number);
  });
}

void ExpectProperPlacement(DataCluster& cluster, uint64_t chunk_count) {
  for (sim::Process* node : cluster.nodes) {
    std::set<uint64_t> expected = MakeNumbers(1, chunk_count);
    std::erase_if(expected, [&](uint64_t number) {
      return !Contains(GetChunkReplicas(MakeInitialMap(cluster.config), DataCluster::MakeId(number)),
                       node->GetNodeId());
    });
    EXPECT_EQ(cluster.ListIntact(*node), expected) << node->GetName();
  }
}

Task<Duration> MeasureWrite(DataCluster& cluster, uint64_t number, Duration start_delay) {
  co_await Sleep(start_delay);
  const TimePoint start_time = GetNow();
  EXPECT_TRUE((co_await cluster.StartWrite(number, kSize)).ok());
  co_return GetNow() - start_time;
}

TEST(SubstituteTest, TwoNodesThatAreDownDelayOnlyTheFirstWrites) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    DataCluster cluster(seed, DataCluster::MakeConfig(4 + seed % 3));
    const bool is_paused = seed % 2 == 0;
    for (sim::Process* node : {cluster.nodes[0], cluster.nodes[1]}) is_paused ? node->Pause() : node->Crash();
    const TimePoint start_time = GetNow();
    for (uint64_t number = 1; number <= kChunkCount; ++number) cluster.WriteCommitted(number, 1, kSize);
    EXPECT_LT(GetNow() - start_time, 2s);
    for (uint64_t number = 1; number <= kChunkCount; ++number) {
      EXPECT_GE(CountCopies(cluster, number), 2);
      EXPECT_TRUE(cluster.IsReadable(number, kSize));
    }

    cluster.world.RunFor(30s);
    for (sim::Process* node : {cluster.nodes[0], cluster.nodes[1]}) is_paused ? node->Resume() : node->Start();
    cluster.world.RunFor(20s);
    ExpectProperPlacement(cluster, kChunkCount);
    EXPECT_TRUE(cluster.shard.lost_chunks.empty());
  }
}

// The transport closes a silent connection. Each later request then fails when its own wait for a new one ends.
TEST(SubstituteTest, FailedConnectionsDoNotPostponeTheSubstitutes) {
  DataCluster cluster(1, DataCluster::MakeConfig(5));
  for (sim::Process* node : {cluster.nodes[0], cluster.nodes[1]}) {
    node->Own(std::make_unique<RpcServer>(node->GetNetwork()))
        .Register(methods::kWriteChunks, [](const CallContext&, auto&) -> Task<Result<pb::Empty>> {
          co_await Sleep(2500ms);
          co_return pb::UNREACHABLE;
        });
  }
  std::vector<Task<Duration>> writes;
  for (uint64_t number = 1; number <= kChunkCount; ++number)
    writes.push_back(MeasureWrite(cluster, number, static_cast<int64_t>(number) * 600ms));
  const std::vector<Duration> durations = cluster.world.Run(WhenAll(std::move(writes)));
  EXPECT_LT(ToMilliseconds(std::ranges::max(durations)), 1500);
}

TEST(SubstituteTest, OneNodeThatIsDownNeedsNoSubstitute) {
  DataCluster cluster(1, DataCluster::MakeConfig(6));
  cluster.GetReplica(1, 0).Pause();
  cluster.WriteCommitted(1, 1, kSize);
  cluster.world.RunFor(10s);
  EXPECT_EQ(CountCopies(cluster, 1), 2);
}

TEST(SubstituteTest, ChunkSurvivesTheLossOfItsOnlyProperCopyAndRestartsOfTheSubstitutes) {
  DataCluster cluster(1, DataCluster::MakeConfig(4));
  for (const size_t rank : {0, 1}) cluster.GetReplica(1, rank).Crash();
  cluster.WriteCommitted(1, 1, kSize);
  for (sim::Process* node : cluster.nodes) {
    if (node->IsRunning()) node->Crash();
  }
  cluster.GetReplica(1, 2).GetDisk().Wipe();

  // No proper replica has the chunk, which is neither absent nor lost.
  for (const size_t rank : {0, 1, 2}) cluster.GetReplica(1, rank).Start();
  cluster.world.RunFor(30s);
  EXPECT_TRUE(cluster.shard.lost_chunks.empty());

  for (sim::Process* node : cluster.nodes) {
    if (!node->IsRunning()) node->Start();
  }
  cluster.world.RunFor(100ms);
  EXPECT_TRUE(cluster.IsReadable(1, kSize));
  cluster.world.RunFor(30s);
  ExpectProperPlacement(cluster, 1);
}

TEST(SubstituteTest, WriteIsNotAcknowledgedInOneFailureDomain) {
  ClusterConfig config = DataCluster::MakeConfig(6);
  for (NodeConfig& node : config.nodes) node.domain = fmt::format("rack-{}", node.id % 3);
  DataCluster cluster(1, config);
  for (sim::Process* node : cluster.nodes) {
    if (node->GetNodeId() % 3 != 0) node->Crash();
  }
  for (uint64_t number = 1; number <= 10; ++number) EXPECT_EQ(cluster.Write(number, kSize).code(), pb::UNAVAILABLE);
}

TEST(SubstituteTest, TwoNodesInDifferentDomainsMayBeDown) {
  ClusterConfig config = DataCluster::MakeConfig(6);
  for (NodeConfig& node : config.nodes) node.domain = fmt::format("rack-{}", node.id % 3);
  DataCluster cluster(1, config);
  for (sim::Process* node : {cluster.nodes[0], cluster.nodes[1]}) node->Crash();
  const TimePoint start_time = GetNow();
  cluster.WriteCommitted(1, kChunkCount, kSize);
  EXPECT_LT(GetNow() - start_time, 2s);
}

TEST(SubstituteTest, ReadOfRemovedChunkReturnsInTimeToFetchTheLayoutAgain) {
  DataCluster cluster(1, DataCluster::MakeConfig(5));
  for (sim::Process* node : {cluster.nodes[0], cluster.nodes[1]}) node->Pause();
  const TimePoint start_time = GetNow();
  EXPECT_EQ(cluster.Read(1, 0, 1).code(), pb::UNAVAILABLE);
  EXPECT_LT(GetNow() - start_time, 3s);
}

}  // namespace
}  // namespace firn
