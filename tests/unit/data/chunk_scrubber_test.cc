#include "unit/data/data_cluster.h"

namespace firn {
namespace {

// With the cost of a disk operation for each chunk, 32 MiB/s would need over 4 s for them.
constexpr uint64_t kChunkCount = 4096;
constexpr uint64_t kChunkSize = 100;
constexpr uint64_t kStoredBytes = kChunkCount * kChunkSize;

struct ScrubbedCluster : DataCluster {
  explicit ScrubbedCluster(Duration period) : DataCluster(1, MakeScrubConfig(period)) {
    WriteCommitted(1, kChunkCount, kChunkSize);
  }

  static ClusterConfig MakeScrubConfig(Duration period) {
    ClusterConfig config = MakeConfig(3);
    config.data_scrub_period = period;
    return config;
  }

  uint64_t GetScrubbedBytes() { return GetNodeStatus(*nodes[0]).bytes_scrubbed(); }
  uint64_t GetLag() { return GetNodeStatus(*nodes[0]).scrub_lag_s(); }
};

TEST(ChunkScrubberTest, ShortPeriodRaisesTheRate) {
  ScrubbedCluster cluster(2s);
  const uint64_t initial_bytes = cluster.GetScrubbedBytes();
  for (int count = 0; count < 20; ++count) {
    cluster.world.RunFor(1s);
    EXPECT_EQ(cluster.GetLag(), 0);
  }
  EXPECT_GE(cluster.GetScrubbedBytes() - initial_bytes, 10 * kStoredBytes);
  EXPECT_LE(cluster.GetScrubbedBytes() - initial_bytes, 14 * kStoredBytes);
}

TEST(ChunkScrubberTest, RestartContinuesThePass) {
  ScrubbedCluster cluster(24h);
  while (cluster.GetScrubbedBytes() < 3 * kStoredBytes / 4) cluster.world.RunFor(50ms);
  ASSERT_LT(cluster.GetScrubbedBytes(), kStoredBytes);
  cluster.nodes[0]->Crash();
  cluster.nodes[0]->Start();
  cluster.world.RunFor(30s);  // The pause after the rest of the pass has not ended.
  EXPECT_GT(cluster.GetScrubbedBytes(), 0);
  EXPECT_LE(cluster.GetScrubbedBytes(), 3 * kStoredBytes / 4);
}

TEST(ChunkScrubberTest, DowntimeIsReportedAsLagUntilThePassHasCaughtUp) {
  ScrubbedCluster cluster(100s);
  EXPECT_EQ(cluster.GetLag(), 0);
  cluster.nodes[0]->Crash();
  cluster.world.RunFor(200s);
  cluster.nodes[0]->Start();
  cluster.world.RunFor(1s);
  EXPECT_GE(cluster.GetLag(), 190);
  cluster.world.RunFor(7s);
  EXPECT_EQ(cluster.GetLag(), 0);
  EXPECT_EQ(cluster.GetScrubbedBytes(), kStoredBytes);
}

TEST(ChunkScrubberTest, DiskThatIsTooSlowForThePeriodIsReported) {
  ScrubbedCluster cluster(10s);
  cluster.nodes[0]->GetDisk().GetConditions().latency = 50ms;
  cluster.world.RunFor(60s);
  EXPECT_GT(cluster.GetLag(), 30);
  EXPECT_EQ(cluster.GetNodeStatus(*cluster.nodes[1]).scrub_lag_s(), 0);
}

}  // namespace
}  // namespace firn
