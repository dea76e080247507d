// A bulk restore beside readers of random released files, in virtual time. Each test prints its figures.
#include <algorithm>
#include <cmath>
#include <iostream>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kReaderCount = 16;

// The parameter is the mount latency. Reading a whole volume takes as long as 12 mounts, and a full seek as half a
// mount.
class DriveLoadTest : public HsmClusterTest, public testing::WithParamInterface<Duration> {
 protected:
  DriveLoadTest() {
    config.archive_mount_latency = GetParam();
    config.archive_full_seek_time = GetParam() / 2;
    config.archive_volume_size = 8 * kMiB;
    config.archive_bandwidth = config.archive_volume_size * 1000 / ToMilliseconds(12 * GetParam());
    config.prefetch_file_count = 0;
    StartCluster();
  }

  // Files of four sizes from 16 to 128 KiB.
  Files CreateTree(uint64_t volume_count) {
    Files files;
    for (uint64_t size = 16 * kKiB; size <= 128 * kKiB; size *= 2) {
      const size_t count = volume_count * config.archive_volume_size / 4 / size;
      std::ranges::copy(CreateFiles(count, size), std::back_inserter(files));
    }
    return ArchiveAndReleaseTree(std::move(files));
  }

  // As the main benchmark draws them: the largest of 2,000 files often takes one drive half as long as the whole
  // restore.
  Files CreateLogNormalTree(uint64_t volume_count) {
    std::lognormal_distribution<double> distribution(0, 2);
    std::vector<double> weights(2000);
    for (double& weight : weights) weight = distribution(random_);
    const double scale =
        static_cast<double>(volume_count * config.archive_volume_size) / std::reduce(weights.begin(), weights.end());
    std::map<uint64_t, size_t> counts;  // Sizes are rounded to a few values, each created in one call.
    for (const double weight : weights)
      ++counts[static_cast<uint64_t>(std::exp2(std::round(4 * std::log2(weight * scale + 1)) / 4))];
    Files files;
    for (const auto& [size, count] : counts) std::ranges::copy(CreateFiles(count, size), std::back_inserter(files));
    return ArchiveAndReleaseTree(std::move(files));
  }

  Files ArchiveAndReleaseTree(Files files) {
    std::ranges::shuffle(files, random_);
    // Archives are ordered by this hint.
    for (pb::HsmFile& file : files) file.set_parent(kRootFid + random_() % 100);
    EXPECT_EQ(WaitForOutcome(StartRequest(pb::HSM_ARCHIVE, files), kTimeout), pb::OK);
    EXPECT_EQ(RunRequest(pb::HSM_RELEASE, files), pb::OK);
    return files;
  }

  // Returns the share of the archive's limit that the restore of `tree` reaches.
  double RestoreBesideReaders(const Files& tree, const Files& read_files, int reader_count) {
    std::set<uint64_t> volumes;
    uint64_t byte_count = 0;
    for (const pb::HsmFile& file : tree) {
      const pb::Attributes attributes = GetAttributes(file.fid());
      volumes.insert(attributes.archive_volume());
      byte_count += attributes.size();
    }
    UnloadDrives();
    const TimePoint start_time = world.GetNow();
    // A command requests one directory after another.
    for (auto begin = tree.begin(); tree.end() - begin > 100; begin += 100) {
      StartRequest(pb::HSM_RESTORE, Files(begin, begin + 100));
      world.RunFor(5ms);
    }
    const Outcome outcome = StartRequest(pb::HSM_RESTORE, tree);
    TaskScope readers;
    for (int index = 0; index < reader_count; ++index) readers.Spawn(ReadRandomFiles(read_files, outcome));
    EXPECT_EQ(WaitForOutcome(outcome, kTimeout), pb::OK);
    const Seconds duration = world.GetNow() - start_time;
    const uint64_t mount_count = SumArchiveStatistic(&pb::ArchiveNodeStatus::volume_mounts);
    EXPECT_TRUE(world.RunUntil([&] { return readers.GetTaskCount() == 0; }, kTimeout));

    const Seconds mount_time = config.archive_mount_latency;
    const Seconds transfer_time(static_cast<double>(byte_count) / static_cast<double>(config.archive_bandwidth));
    const Seconds limit = (transfer_time + volumes.size() * mount_time) / config.archive_drive_count;
    const double max_wait = waits_.empty() ? 0 : std::ranges::max(waits_);
    const double mean_wait =
        std::reduce(waits_.begin(), waits_.end()) / std::max(1.0, static_cast<double>(waits_.size()));
    std::cout << fmt::format(
        "{} volumes in {:.0f} s: {:.1f}% of the limit, {} mounts; {} blocked reads waited {:.0f} s on average and "
        "{:.0f} s at most\n",
        volumes.size(), duration.count(), 100 * limit / duration, mount_count, waits_.size(), mean_wait, max_wait);
    // The bound of docs/design/restores.md, for a share of two drives.
    const Seconds turn_time = 2 * (mount_time + 500ms) + config.archive_full_seek_time;
    EXPECT_LE(max_wait, ((reader_count / 2 + 1) * turn_time).count());
    EXPECT_GE(waits_.size(), reader_count);
    return limit / duration;
  }

 private:
  static constexpr Duration kTimeout = 24h;

  Task<> ReadRandomFiles(const Files& files, Outcome outcome) {
    while (!outcome->has_value()) {
      const Fid fid = files[random_() % files.size()].fid();
      const pb::Attributes attributes = (co_await client->GetAttributes(caller, fid))->attributes;
      const TimePoint start_time = GetNow();
      if (attributes.is_released()) {
        EXPECT_TRUE(*co_await ReadFile(fid) == MakeContent(fid, attributes.size()));
        waits_.push_back(Seconds(GetNow() - start_time).count());
      }
      co_await SleepUntil(start_time + config.archive_mount_latency / 20);
    }
  }

  std::minstd_rand random_{15838};
  std::vector<double> waits_;  // In seconds.
};

TEST_P(DriveLoadTest, BulkRestoreAlone) { EXPECT_GE(RestoreBesideReaders(CreateTree(17), {}, 0), 0.9); }

TEST_P(DriveLoadTest, BulkRestoreWithAFewHugeFiles) {
  EXPECT_GE(RestoreBesideReaders(CreateLogNormalTree(16), {}, 0), 0.85);
}

TEST_P(DriveLoadTest, ReadersOfTheSameFiles) {
  const Files tree = CreateTree(17);
  EXPECT_GE(RestoreBesideReaders(tree, tree, kReaderCount), 0.7);
}

// The readers keep their two drives throughout, so 75% is the most that remains.
TEST_P(DriveLoadTest, ReadersOfOtherVolumes) {
  const Files tree = CreateTree(17);
  UnloadDrives();  // The next archives get new volumes.
  EXPECT_GE(RestoreBesideReaders(tree, CreateTree(16), kReaderCount), 0.65);
}

INSTANTIATE_TEST_SUITE_P(Default, DriveLoadTest, testing::Values(2s));
// Takes minutes. Run it with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Tape, DriveLoadTest, testing::Values(60s));

}  // namespace
}  // namespace firn::mover
