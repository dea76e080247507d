#include <gmock/gmock.h>

#include "common/checksum.h"
#include "common/coding.h"
#include "raft/log.h"
#include "raft/wal_format.h"
#include "sim_cluster.h"

namespace firn::raft {
namespace {

// A segment with one frame for each of the entries 1 to `entry_count`.
std::string MakeSegment(SegmentHeader header, uint64_t entry_count) {
  std::string content = EncodeSegmentHeader(header);
  for (uint64_t index = 0; index < entry_count; ++index) {
    pb::WalRecord record;
    record.set_term(1);
    record.set_previous_index(index);
    record.set_previous_term(index == 0 ? 0 : 1);
    record.add_entries()->set_term(1);
    AppendFrame(content, 0, header.salt, EncodeRecord(record));
  }
  return content;
}

uint64_t CountRecoveredEntries(std::string_view content) {
  Result<DecodedSegment> segment = DecodeSegment(content);
  DurableState state;
  for (pb::WalRecord& record : segment->records) state.Replay(std::move(record));
  return state.log.GetLastIndex();
}

TEST(WalFormatTest, TornOrCorruptFrameEndsTheLogBeforeIt) {
  const SegmentHeader header{1, 0x1122334455667788};
  const std::string content = MakeSegment(header, 4);
  EXPECT_EQ(CountRecoveredEntries(content), 4);
  uint64_t intact_count = 0;
  for (size_t offset = 0; offset < content.size(); ++offset) {
    if (offset == MakeSegment(header, intact_count + 1).size()) ++intact_count;
    EXPECT_EQ(CountRecoveredEntries(content.substr(0, offset)), intact_count);
    std::string corrupt_content = content;
    corrupt_content[offset] ^= 1;
    EXPECT_EQ(CountRecoveredEntries(corrupt_content), intact_count);
  }
}

TEST(WalFormatTest, FramesOfEarlierUseAreIgnored) {
  std::string content = MakeSegment({1, 111}, 5);
  const std::string new_content = MakeSegment({9, 999}, 2);
  content.replace(0, new_content.size(), new_content);
  EXPECT_EQ(CountRecoveredEntries(content), 2);
}

TEST(WalFormatTest, UnknownVersionIsRefused) {
  std::string header = EncodeSegmentHeader({1, 1}).substr(0, kSegmentHeaderSize - sizeof(uint32_t));
  header[11] = 7;
  AppendBigEndian(header, ComputeCrc32c(header));
  EXPECT_THAT(DecodeSegment(header).status().message(), testing::HasSubstr("version 7"));
}

TEST(WalTest, DiskUseIsBoundedWithIdleGroupAndDeadFollower) {
  const SimClusterOptions options;
  SimCluster cluster(options);
  ASSERT_TRUE(cluster.WaitUntilHealthy() && cluster.Commit(2));
  cluster.GetNode(3).Crash();
  ASSERT_TRUE(cluster.Commit(1, 5000, 60s));
  EXPECT_LE(cluster.GetNode(1).GetDisk().GetUsedBytes(), (options.segment_limit + 4) * options.segment_size);

  for (NodeId node : {1, 2, 3}) cluster.GetNode(node).Restart();
  EXPECT_TRUE(cluster.Commit(1) && cluster.Commit(2) && cluster.WaitUntilConverged());
}

TEST(WalTest, SurplusSegmentsAreRemoved) {
  SimCluster cluster({.node_count = 1, .voter_count = 1, .group_count = 1, .segment_limit = 20});
  sim::Process& node = cluster.GetNode(1);
  ASSERT_TRUE(cluster.Commit(1, 2000));
  ASSERT_GT(node.GetDisk().ListAllFiles().size(), 15);
  node.GetEnvironment().config.wal_segment_limit = 2;
  ASSERT_TRUE(cluster.Commit(1, 500));
  EXPECT_LE(node.GetDisk().ListAllFiles().size(), 8);
  node.Restart();
  EXPECT_TRUE(cluster.Commit(1));
}

// Recovery replays the spares too. After a gap, a replica's records could outlive the record of its deletion.
TEST(WalTest, CrashWhileSurplusSegmentsAreRemovedLeavesNoGapInTheSequences) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const SimClusterOptions options{
        .seed = seed, .node_count = 1, .voter_count = 1, .group_count = 1, .segment_limit = 40};
    SimCluster cluster(options);
    sim::Process& node = cluster.GetNode(1);
    sim::SimDisk& disk = node.GetDisk();
    const auto fill_segments_until = [&](FunctionRef<bool()> is_done) {
      for (int count = 0; count < 1000 && !is_done(); ++count) {
        cluster.Propose(1, options.segment_size / 2);
        cluster.GetWorld().RunFor(1ms);
      }
      return is_done();
    };
    ASSERT_TRUE(fill_segments_until([&] { return disk.ListAllFiles().size() >= 30; }));
    node.GetEnvironment().config.wal_segment_limit = 2;
    ASSERT_TRUE(fill_segments_until([&] { return disk.ListAllFiles().size() < 26; }));
    cluster.GetWorld().RunFor(cluster.GetWorld().GetRandom().GetDuration(0s, 2ms));

    node.Crash();

    std::set<uint64_t> sequences;
    for (const std::string& path : disk.ListAllFiles())
      sequences.insert(DecodeSegment(disk.FindFile(path)->GetVisible().Read(0, kSegmentHeaderSize))->header.sequence);
    sequences.erase(0);
    ASSERT_EQ(*sequences.rbegin() - *sequences.begin() + 1, sequences.size()) << "seed " << seed;
  }
}

TEST(WalTest, FullDiskKeepsWorkingByRecycling) {
  SimCluster cluster({.segment_limit = 100});
  ASSERT_TRUE(cluster.Commit(2));
  cluster.GetWorld().RunFor(1s);
  for (NodeId node : {1, 2, 3}) {
    sim::SimDisk& disk = cluster.GetNode(node).GetDisk();
    disk.GetConditions().capacity_bytes = disk.GetUsedBytes();
  }
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(cluster.Commit(1, 2000, 6s));
    for (NodeId node : {1, 2, 3}) cluster.GetNode(node).Restart();
  }
  EXPECT_TRUE(cluster.WaitUntilConverged());
}

// libraft's 0cac59c, 857e17e and 23ed201.
TEST(WalTest, FailedSyncAbortsWithoutAcknowledgement) {
  SimCluster cluster({.node_count = 1, .voter_count = 1, .group_count = 1});
  ASSERT_TRUE(cluster.Commit(1) && cluster.WaitUntilConverged());
  cluster.GetWorld().RunFor(1s);
  sim::Process& node = cluster.GetNode(1);
  node.GetDisk().GetConditions().sync_error_probability = 1;
  EXPECT_FALSE(cluster.Commit(1, 1, 1s));
  EXPECT_EQ(node.GetAbortCount(), 1);

  // The frame of the failed sync is readable but not on the medium, and later entries follow it.
  node.GetDisk().GetConditions() = {};
  node.Start();
  ASSERT_TRUE(cluster.Commit(1, 5));
  node.Restart(sim::UnsyncedFate::kDropped);
  EXPECT_TRUE(cluster.Commit(1));
}

TEST(WalTest, GroupsOfAllReactorsShareSyncs) {
  SimCluster cluster({.node_count = 1, .voter_count = 1, .group_count = 8, .segment_size = kMiB});
  cluster.GetWorld().RunFor(1s);
  const uint64_t sync_count = cluster.GetNode(1).GetDisk().GetSyncCount();
  for (GroupId index = 0; index < 80; ++index) cluster.Propose(1 + index % 8);
  cluster.GetWorld().RunFor(1s);
  for (GroupId group = 1; group <= 8; ++group) EXPECT_EQ(cluster.GetHistory(group).steps.size(), 10);
  EXPECT_LE(cluster.GetNode(1).GetDisk().GetSyncCount() - sync_count, 2);
}

}  // namespace
}  // namespace firn::raft
