#include "meta/coordinator/drive_scheduler.h"

#include <gmock/gmock.h>

#include "sim/runtime/world.h"

namespace firn::meta::hsm {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kFirstNode = 1;
constexpr NodeId kSecondNode = 2;
constexpr NodeId kMover = 3;
constexpr uint64_t kMirrorOffset = 1000;  // Volume N of the first node has the same objects as N + 1000 of the second.

// Two archive nodes with two drives each, and one mover that runs whatever it is assigned.
class DriveSchedulerTest : public testing::Test {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = sim::MakeClusterConfig({.meta_count = 0, .data_count = 0, .mover_count = 1});
    config.archive_drive_count = 4;
    return config;
  }

  pb::Demand& AddRestores(uint64_t volume, uint32_t uid = 0) {
    pb::Demand& demand = *report.add_demands();
    demand.set_uid(uid);
    for (NodeId node : {kFirstNode, kSecondNode}) {
      demand.add_volumes()->set_node(node);
      demand.mutable_volumes()->rbegin()->set_id(node == kFirstNode ? volume : volume + kMirrorOffset);
    }
    return demand;
  }

  void OccupyAllDrives() {
    for (uint64_t volume = 1; volume <= 6; ++volume) AddRestores(volume);
    Schedule();
    ASSERT_THAT(poll.assignments(), SizeIs(4));
  }

  void Schedule() {
    report.set_shard(kFirstShard);
    scheduler.HandleReport(report, now);
    poll.set_sequence(poll.sequence() + 1);
    scheduler.HandlePoll(kMover, poll, now);
    scheduler.Schedule(now, next_id);
    *poll.mutable_assignments() = scheduler.GetAssignments(kMover).assignments();
    poll.set_highest_assignment_id(next_id - 1);
  }

  // Ends the assignments in `state`, and returns their number.
  int EndAssignments(pb::AssignmentState state) {
    auto& assignments = *poll.mutable_assignments();
    const auto ended = std::ranges::remove(assignments, state, &pb::Assignment::state);
    const auto count = static_cast<int>(ended.size());
    assignments.erase(ended.begin(), ended.end());
    Schedule();
    return count;
  }

  std::multiset<uint64_t> ListVolumes() const {
    std::multiset<uint64_t> volumes;
    for (const auto& assignment : poll.assignments()) volumes.insert(assignment.restore_volume() % kMirrorOffset);
    return volumes;
  }

  DriveScheduler scheduler{MakeConfig()};
  pb::DemandReport report;
  pb::PollAssignmentsRequest poll;
  uint64_t next_id = 1;
  TimePoint now;
};

TEST_F(DriveSchedulerTest, IdsExceedThoseThatAMoverHasSeenInAnotherHistory) {
  constexpr uint64_t kSeenId = (uint64_t{4} << DriveScheduler::kAssignmentSequenceBits) + 14;
  poll.set_highest_assignment_id(kSeenId);
  AddRestores(1);
  Schedule();
  ASSERT_THAT(poll.assignments(), SizeIs(1));
  EXPECT_GT(poll.assignments(0).id(), kSeenId);
}

TEST_F(DriveSchedulerTest, FillsTheDrivesOfBothNodesWithDifferentVolumes) {
  OccupyAllDrives();
  EXPECT_EQ(ListVolumes(), (std::multiset<uint64_t>{1, 2, 3, 4}));
}

TEST_F(DriveSchedulerTest, MountsTheSecondCopyOnlyIfThatSavesTime) {
  AddRestores(1).set_byte_count(kMiB);
  AddRestores(2).set_byte_count(100 * kGiB);
  Schedule();
  EXPECT_EQ(ListVolumes(), (std::multiset<uint64_t>{1, 2}));
  for (pb::Demand& demand : *report.mutable_demands()) demand.set_age_ms(1000);
  Schedule();
  EXPECT_EQ(ListVolumes(), (std::multiset<uint64_t>{1, 2, 2}));
}

TEST_F(DriveSchedulerTest, PrefersAMountedVolume) {
  scheduler.HandleNodeStatus(kSecondNode, true, {1 + kMirrorOffset});
  AddRestores(1);
  Schedule();
  EXPECT_EQ(poll.assignments(0).restore_volume(), 1 + kMirrorOffset);
}

TEST_F(DriveSchedulerTest, BlockedReaderPreemptsExactlyOneDrive) {
  OccupyAllDrives();
  AddRestores(50).set_has_blocked_reader(true);
  Schedule();
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 1);
  EXPECT_EQ(ListVolumes().count(50), 1);
}

TEST_F(DriveSchedulerTest, BlockedReadersPreemptOnlyTheirShareAndUsersTakeTurns) {
  OccupyAllDrives();
  now += 1s;
  for (uint64_t volume = 50; volume < 55; ++volume) {
    pb::Demand& demand = AddRestores(volume, volume < 54 ? 1000 : 2000);
    demand.set_has_blocked_reader(true);
    demand.set_age_ms(100 - volume);
  }
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 2);
  EXPECT_THAT(ListVolumes(), testing::IsSupersetOf({50, 54}));
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 0);
  now += 7s;
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 2);
  EXPECT_THAT(ListVolumes(), testing::IsSupersetOf({51, 52}));
}

TEST_F(DriveSchedulerTest, BlockedReaderOnAVolumeInUsePreemptsNothing) {
  OccupyAllDrives();
  AddRestores(1).set_has_blocked_reader(true);
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 0);
}

TEST_F(DriveSchedulerTest, UsersShareTheDrives) {
  for (uint64_t volume = 1; volume <= 8; ++volume) AddRestores(volume, volume <= 6 ? 1000 : 2000);
  Schedule();
  EXPECT_EQ(ListVolumes(), (std::multiset<uint64_t>{1, 2, 7, 8}));
}

TEST_F(DriveSchedulerTest, ArchivesWaitForRestoresButDoNotStarve) {
  OccupyAllDrives();
  report.add_demands();
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 0);
  now += 1min;
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 2);
  EXPECT_EQ(poll.assignments().rbegin()->archive_shard(), kFirstShard);
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_DRAINING), 0);
}

TEST_F(DriveSchedulerTest, ShortArchiveGetsFurtherDrivesOnlyIfTheyNeedNoMount) {
  pb::Demand& demand = *report.add_demands();
  demand.set_byte_count(1 * kGiB);
  demand.set_age_ms(1000);
  ClusterConfig config = MakeConfig();
  config.archive_mount_latency = 2s;
  config.archive_bandwidth = 1 * kGiB;
  for (const auto& [kind, assignment_count] :
       {std::pair(ArchiveBackendConfig::Kind::kSimulated, 1), std::pair(ArchiveBackendConfig::Kind::kS3, 2)}) {
    for (NodeConfig& node : config.nodes) node.archive.kind = kind;
    DriveScheduler configured_scheduler(config);
    report.set_shard(kFirstShard);
    configured_scheduler.HandleReport(report, now);
    poll.set_sequence(1);
    configured_scheduler.HandlePoll(kMover, poll, now);
    configured_scheduler.Schedule(now, next_id);
    EXPECT_THAT(configured_scheduler.GetAssignments(kMover).assignments(), SizeIs(assignment_count));
  }
}

TEST_F(DriveSchedulerTest, UnreachableNodeLosesItsVolumesToTheOther) {
  AddRestores(1);
  AddRestores(2);
  Schedule();
  scheduler.HandleNodeStatus(kFirstNode, false, {});
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_ABORTED), 1);
  EXPECT_EQ(ListVolumes(), (std::multiset<uint64_t>{1, 2}));
  for (const pb::Assignment& assignment : poll.assignments()) EXPECT_EQ(assignment.nodes(0), kSecondNode);
}

TEST_F(DriveSchedulerTest, UnreachableNodeKeepsTheRestoresThatMayHaveDelayedItsStatus) {
  AddRestores(1);
  AddRestores(2);
  Schedule();
  scheduler.HandleNodeStatus(kFirstNode, false, {}, now + 1ms);
  Schedule();
  EXPECT_EQ(EndAssignments(pb::ASSIGNMENT_ABORTED), 0);
  EXPECT_EQ(ListVolumes(), (std::multiset<uint64_t>{1, 2}));
}

TEST_F(DriveSchedulerTest, NewSchedulerAdoptsRunningAssignments) {
  OccupyAllDrives();
  DriveScheduler successor(MakeConfig());
  successor.HandleReport(report, now);
  successor.HandlePoll(kMover, poll, now);
  const uint64_t first_new_id = next_id;
  successor.Schedule(now, next_id);
  EXPECT_EQ(next_id, first_new_id);
  EXPECT_THAT(successor.GetAssignments(kMover).assignments(), SizeIs(4));
}

TEST_F(DriveSchedulerTest, SilentMoverLosesItsAssignments) {
  OccupyAllDrives();
  scheduler.Schedule(now + DriveScheduler::kSilenceTimeout + 1ms, next_id);
  EXPECT_THAT(scheduler.GetAssignments(kMover).assignments(), IsEmpty());
}

}  // namespace
}  // namespace firn::meta::hsm
