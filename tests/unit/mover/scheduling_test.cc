// Bounds on mounts and waiting, in virtual time.
#include <algorithm>
#include <random>

#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 16 * kKiB;
constexpr size_t kFileCount = 2000;

class SchedulingTest : public HsmClusterTest {
 protected:
  SchedulingTest() {
    config.archive_drive_count = 4;
    config.archive_bandwidth = 256 * kKiB;
    config.archive_volume_size = 2 * kMiB;
    StartCluster();
  }
};

TEST_F(SchedulingTest, BulkRestoreMountsEachVolumeAboutOnceAndKeepsTheDrivesBusy) {
  // Small requests for all shards, so that each volume has files of every shard.
  const Files files = CreateFiles(kFileCount, kFileSize);
  for (auto begin = files.begin(); begin != files.end(); begin += 20) ArchiveAndRelease(Files(begin, begin + 20));
  UnloadDrives();
  const uint64_t volume_count = SumArchiveStatistic(&pb::ArchiveNodeStatus::volume_count) / archive_nodes.size();

  const TimePoint start_time = world.GetNow();
  ASSERT_EQ(RunRequest(pb::HSM_RESTORE, files), pb::OK);
  const Duration duration = world.GetNow() - start_time;
  const Duration transfer_time(SumArchiveStatistic(&pb::ArchiveNodeStatus::transfer_time_ns));
  const Duration limit = (transfer_time + volume_count * config.archive_mount_latency) / config.archive_drive_count;
  EXPECT_LE(SumArchiveStatistic(&pb::ArchiveNodeStatus::volume_mounts), volume_count + config.archive_drive_count);
  EXPECT_EQ(SumArchiveStatistic(&pb::ArchiveNodeStatus::bytes_read), kFileCount * kFileSize);
  EXPECT_GE(static_cast<double>(limit.count()) / static_cast<double>(duration.count()), 0.9);
  ExpectOriginalContent(files, kFileSize);
}

TEST_F(HsmClusterTest, SweepSurvivesRequestsThatArriveBelowItsBufferedClaims) {
  config.archive_drive_count = 2;
  config.archive_mount_latency = 0s;
  config.archive_full_seek_time = 0s;
  StartCluster();
  Files files = CreateReleasedFiles(3000, 1);
  std::ranges::shuffle(files, std::minstd_rand(1));
  std::vector<Outcome> outcomes;
  for (auto begin = files.begin(); begin != files.end(); begin += 300) {
    outcomes.push_back(StartRequest(pb::HSM_RESTORE, Files(begin, begin + 300)));
  }
  for (const Outcome& outcome : outcomes) EXPECT_EQ(WaitForOutcome(outcome, 1s), pb::OK);
}

TEST_F(SchedulingTest, BlockedReaderWaitsForOneVolumeChange) {
  const Files files = CreateReleasedFiles(kFileCount, kFileSize);
  UnloadDrives();
  const Outcome outcome = StartRequest(pb::HSM_RESTORE, files);
  int blocked_read_count = 0;
  for (size_t index = kFileCount - 1; index > kFileCount / 2; index -= 199) {
    world.RunFor(config.archive_mount_latency);
    blocked_read_count += GetAttributes(files[index].fid()).is_released() ? 1 : 0;
    const TimePoint start_time = world.GetNow();
    EXPECT_TRUE(*world.Run(ReadFile(files[index].fid())) == MakeContent(files[index].fid(), kFileSize));
    EXPECT_LT(ToMilliseconds(world.GetNow() - start_time),
              ToMilliseconds(config.archive_mount_latency + config.archive_full_seek_time + 500ms));
  }
  EXPECT_GE(blocked_read_count, 3);
  EXPECT_EQ(WaitForOutcome(outcome), pb::OK);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::restores_completed), kFileCount);
}

TEST_F(HsmClusterTest, BulkRestoreThatAReaderHasJoinedIsNotPreempted) {
  constexpr uint64_t kLargeFileSize = 8 * kMiB;
  config.archive_drive_count = 2;
  config.archive_bandwidth = 256 * kKiB;
  config.archive_volume_size = 2 * kMiB;
  StartCluster();
  std::vector<Files> requests(3);
  for (Files& files : requests) files = CreateReleasedFiles(1, kLargeFileSize);
  UnloadDrives();
  const Outcome first = StartRequest(pb::HSM_RESTORE, requests[0]);
  const Outcome second = StartRequest(pb::HSM_RESTORE, requests[1]);
  world.RunFor(15s);
  const auto read_after = [](Duration delay, Task<Result<std::string>> read) -> Task<bool> {
    co_await Sleep(delay);
    co_return (co_await read).ok();
  };
  std::vector<Task<bool>> reads;
  reads.push_back(read_after(0s, ReadFile(requests[0][0].fid())));
  reads.push_back(read_after(0s, ReadFile(requests[1][0].fid())));
  reads.push_back(read_after(3s, ReadFile(requests[2][0].fid())));
  EXPECT_EQ(std::ranges::count(world.Run(WhenAll(std::move(reads))), true), 3);
  EXPECT_EQ(WaitForOutcome(first), pb::OK);
  EXPECT_EQ(WaitForOutcome(second), pb::OK);
  EXPECT_EQ(SumArchiveStatistic(&pb::ArchiveNodeStatus::bytes_read), 3 * kLargeFileSize);
}

TEST_F(SchedulingTest, BlockedReaderPreemptsArchives) {
  const Files released_files = CreateReleasedFiles(1, kFileSize);
  UnloadDrives();
  const Outcome outcome = StartRequest(pb::HSM_ARCHIVE, CreateFiles(kFileCount, kFileSize));
  world.RunFor(5s);
  const TimePoint start_time = world.GetNow();
  EXPECT_TRUE(world.Run(ReadFile(released_files[0].fid())).ok());
  EXPECT_LT(ToMilliseconds(world.GetNow() - start_time), ToMilliseconds(2 * config.archive_mount_latency));
  EXPECT_FALSE(outcome->has_value());
  EXPECT_EQ(WaitForOutcome(outcome), pb::OK);
}

}  // namespace
}  // namespace firn::mover
