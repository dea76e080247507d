#include "meta/coordinator/space_allocator.h"

#include <gtest/gtest.h>

namespace firn::meta::hsm {
namespace {

constexpr uint32_t kShardCount = 2;

class SpaceAllocatorTest : public testing::Test {
 protected:
  SpaceAllocatorTest() {
    config.fast_tier_capacity = 1000;
    for (ShardId shard : {1, 2}) reports[shard].set_shard(shard);
  }

  void AddCandidates(ShardId shard, std::initializer_list<uint64_t> use_times_ms, uint64_t byte_count) {
    for (const uint64_t use_time_ms : use_times_ms) {
      pb::SpaceReport::Candidate& candidate = *reports[shard].add_candidates();
      candidate.set_use_time_ms(use_time_ms);
      candidate.set_byte_count(byte_count);
    }
    reports[shard].set_is_reclaiming(true);
    reports[shard].set_can_free_space(use_times_ms.size() > 0);
  }

  void SetBacklog(ShardId shard, uint64_t reader_bytes, uint64_t bulk_bytes, uint64_t next_size) {
    pb::SpaceReport::Backlog& backlog = *reports[shard].mutable_backlog();
    backlog.set_reader_bytes(reader_bytes);
    backlog.set_bulk_bytes(bulk_bytes);
    backlog.set_next_size(next_size);
  }

  // Both shards report twice, so that each directive reflects both reports.
  void ExchangeReports() {
    for (ShardId shard : {1, 2, 1, 2}) {
      Result<pb::SpaceDirective> directive = allocator.HandleReport(reports[shard], kShardCount, now);
      if (directive.ok()) directives[shard] = *directive;
    }
  }

  ClusterConfig config;
  TimePoint now;
  SpaceAllocator allocator{config, now};
  std::map<ShardId, pb::SpaceReport> reports;
  std::map<ShardId, pb::SpaceDirective> directives;
};

TEST_F(SpaceAllocatorTest, WaitsForTheFirstReportsOnlyUntilTheirTimeout) {
  EXPECT_EQ(allocator.HandleReport(reports[1], kShardCount, now).code(), pb::UNAVAILABLE);
  EXPECT_TRUE(allocator.HandleReport(reports[1], kShardCount, now + SpaceAllocator::kReportTimeout).ok());
}

TEST_F(SpaceAllocatorTest, WriteLimitsCoverWholeCommitsWithinTheCapacity) {
  for (ShardId shard : {1, 2}) reports[shard].add_waiting_write_sizes(600);
  reports[1].add_waiting_write_sizes(100);
  ExchangeReports();
  EXPECT_GE(directives[2].write_limit(), 600);
  EXPECT_GE(directives[1].write_limit(), 100);
  EXPECT_LE(directives[1].write_limit() + directives[2].write_limit(), 1000);

  // A limit counts until its shard has confirmed a lower one.
  reports[2].clear_waiting_write_sizes();
  reports[2].set_write_limit(600);
  ExchangeReports();
  EXPECT_LE(directives[1].write_limit(), 400);
  reports[2].set_write_limit(directives[2].write_limit());
  ExchangeReports();
  ExchangeReports();
  EXPECT_GE(directives[1].write_limit(), 700);
}

TEST_F(SpaceAllocatorTest, SmallFilesAreReleasedOnlyWhileLargeOnesCannotReachTheHighWatermark) {
  for (ShardId shard : {1, 2}) AddCandidates(shard, {}, 0);
  reports[1].set_used_bytes(900);
  reports[1].set_expected_freeable_bytes(50);
  ExchangeReports();
  EXPECT_FALSE(directives[1].releases_small_files());
  reports[1].set_expected_freeable_bytes(49);
  ExchangeReports();
  EXPECT_TRUE(directives[1].releases_small_files());
  reports[1].set_used_bytes(850);
  ExchangeReports();
  EXPECT_FALSE(directives[1].releases_small_files());
}

TEST_F(SpaceAllocatorTest, CutoffCoversTheOldestFilesOfAllShardsDownToTheLowWatermark) {
  reports[1].set_used_bytes(600);
  reports[2].set_used_bytes(300);
  AddCandidates(1, {10, 30, 50}, 70);
  AddCandidates(2, {20, 40}, 70);
  ExchangeReports();
  EXPECT_EQ(directives[1].release_cutoff_ms(), 30);

  reports[2].mutable_candidates()->RemoveLast();
  reports[2].set_has_more_candidates(true);
  ExchangeReports();
  EXPECT_EQ(directives[1].release_cutoff_ms(), 20);

  reports[1].set_used_bytes(450);
  ExchangeReports();
  EXPECT_TRUE(directives[1].is_reclaiming());
  EXPECT_FALSE(directives[1].is_above_high_watermark());
  reports[1].set_used_bytes(400);
  ExchangeReports();
  EXPECT_FALSE(directives[1].is_reclaiming());
}

TEST_F(SpaceAllocatorTest, BulkRestoresShareTheSpaceBelowTheHighWatermarkAndReadersGetTheRest) {
  SetBacklog(1, 0, 5000, 100);
  SetBacklog(2, 0, 5000, 100);
  ExchangeReports();
  EXPECT_EQ(directives[1].used_bytes_limit() + directives[2].used_bytes_limit(), 850);

  for (ShardId shard : {1, 2}) reports[shard].set_used_bytes(directives[shard].used_bytes_limit());
  SetBacklog(2, 120, 5000, 120);
  ExchangeReports();
  EXPECT_EQ(directives[1].used_bytes_limit(), reports[1].used_bytes());
  EXPECT_EQ(directives[2].used_bytes_limit(), reports[2].used_bytes() + 120);
}

TEST_F(SpaceAllocatorTest, RestoreIsRefusedOnlyAfterNoShardCouldFreeSpaceForTheWholeDelay) {
  reports[1].set_used_bytes(900);
  SetBacklog(2, 200, 0, 200);
  AddCandidates(1, {}, 0);
  AddCandidates(2, {}, 0);
  ExchangeReports();
  now += SpaceAllocator::kExhaustionDelay / 2;
  ExchangeReports();
  EXPECT_EQ(directives[2].max_restore_size(), 1000);
  now += SpaceAllocator::kExhaustionDelay / 2;
  ExchangeReports();
  EXPECT_EQ(directives[2].max_restore_size(), 100);

  now += SpaceAllocator::kReportTimeout;
  EXPECT_EQ(allocator.HandleReport(reports[2], kShardCount, now)->max_restore_size(), 1000) << "shard 1 is silent";
}

TEST(WriteRateLimitTest, FallsWithTheFreeSpaceAboveTheHighWatermark) {
  const ClusterConfig config;
  constexpr uint64_t kPercent = 1000 * kGiB;
  const uint64_t archive_rate = config.archive_bandwidth * config.archive_drive_count / 2;
  EXPECT_EQ(GetWriteRateLimit(config, 100 * kPercent, 84 * kPercent, 1), 0);
  EXPECT_EQ(GetWriteRateLimit(config, 100 * kPercent, 85 * kPercent, 4), archive_rate / 4);
  EXPECT_NEAR(GetWriteRateLimit(config, 100 * kPercent, 95 * kPercent, 1), archive_rate / 3.0, 1);
  EXPECT_EQ(GetWriteRateLimit(config, 100 * kPercent, 101 * kPercent, 1), kMinWriteRate);
}

}  // namespace
}  // namespace firn::meta::hsm
