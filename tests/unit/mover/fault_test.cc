// Restores while movers, archive nodes, data nodes and metadata servers fail.
#include <gmock/gmock.h>

#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 16 * kKiB;
constexpr size_t kFileCount = 300;
constexpr Duration kRestoreDuration = 10s;  // An upper bound without faults.

class FaultTest : public HsmClusterTest {
 protected:
  explicit FaultTest(uint64_t seed = 1) : HsmClusterTest(seed) {
    config.purge_delay = 1s;
    config.archive_bandwidth = 256 * kKiB;
    StartCluster();
    files = CreateReleasedFiles(kFileCount, kFileSize);
  }

  Outcome StartRestoreAndRun() {
    Outcome outcome = StartRequest(pb::HSM_RESTORE, files);
    world.RunFor(1s);
    EXPECT_GT(SumCounter(&pb::ShardCounters::temporary_files), 0);
    return outcome;
  }

  void ExpectRestored(const Outcome& outcome, Duration timeout) {
    ASSERT_EQ(WaitForOutcome(outcome, timeout), pb::OK);
    EXPECT_EQ(SumCounter(&pb::ShardCounters::restores_completed), kFileCount);
    EXPECT_EQ(SumCounter(&pb::ShardCounters::temporary_files), 0);
    ExpectOriginalContent(files, kFileSize);
  }

  static void CorruptCopy(sim::Process& node, Fid fid) {
    const std::string content = MakeContent(fid, kFileSize);
    int corrupted_count = 0;
    for (const std::string& path : node.GetDisk().ListAllFiles()) {
      const sim::PagedBytes& bytes = node.GetDisk().FindFile(path)->GetVisible();
      const size_t offset = bytes.Read(0, bytes.GetSize()).find(content);
      if (offset == std::string::npos) continue;
      node.GetDisk().FlipBit(path, offset + kFileSize / 2);
      ++corrupted_count;
    }
    ASSERT_EQ(corrupted_count, 1);
  }

  Files files;
};

TEST_F(FaultTest, WorkOfACrashedMoverIsReassigned) {
  const Outcome outcome = StartRestoreAndRun();
  movers[0]->Crash();
  ExpectRestored(outcome, kRestoreDuration + 8s);
}

TEST_F(FaultTest, MoverThatResumesAfterItsClaimsExpiredChangesNothing) {
  const Outcome outcome = StartRestoreAndRun();
  movers[0]->Pause();
  world.RunFor(8s);
  movers[0]->Resume();
  ExpectRestored(outcome, kRestoreDuration);
}

TEST_F(FaultTest, PausedArchiveNodeAndDataNodeDoNotStallRestores) {
  const Outcome outcome = StartRestoreAndRun();
  archive_nodes[0]->Pause();
  data_nodes[0]->Pause();
  ExpectRestored(outcome, 2 * kRestoreDuration);
}

TEST_F(FaultTest, RestoresOutlastALongPauseOfTheArchive) {
  const Outcome outcome = StartRestoreAndRun();
  for (sim::Process* node : archive_nodes) node->Pause();
  world.RunFor(20min);
  EXPECT_FALSE(outcome->has_value());
  for (sim::Process* node : archive_nodes) node->Resume();
  ExpectRestored(outcome, kRestoreDuration);
}

TEST_F(FaultTest, RestoresContinueUnderANewScheduler) {
  const Outcome outcome = StartRestoreAndRun();
  meta_nodes[0]->Crash();
  ExpectRestored(outcome, kRestoreDuration + 10s);
}

TEST_F(FaultTest, WipedArchiveNodeDoesNotFailRestores) {
  archive_nodes[0]->Crash();
  archive_nodes[0]->GetDisk().Wipe();
  archive_nodes[0]->Start();
  ExpectRestored(StartRequest(pb::HSM_RESTORE, files), 1min);
}

TEST_F(FaultTest, ReadFallsBackToTheOtherCopyAndFailsIfBothAreBad) {
  CorruptCopy(*archive_nodes[0], files[0].fid());
  CorruptCopy(*archive_nodes[1], files[1].fid());
  for (sim::Process* node : archive_nodes) CorruptCopy(*node, files[2].fid());
  for (int index : {0, 1})
    EXPECT_TRUE(*world.Run(ReadFile(files[index].fid())) == MakeContent(files[index].fid(), kFileSize));
  EXPECT_EQ(world.Run(ReadFile(files[2].fid())).code(), pb::IO_ERROR);
  EXPECT_TRUE(GetAttributes(files[2].fid()).is_released());
}

TEST_F(FaultTest, ArchiveAndReleaseNeedBothNodes) {
  const Files new_files = CreateFiles(1, kFileSize);
  archive_nodes[1]->Kill();
  const Outcome outcome = StartRequest(pb::HSM_ARCHIVE, new_files);
  EXPECT_EQ(WaitForOutcome(outcome, 1min), pb::TIMED_OUT);
  archive_nodes[1]->Start();
  ASSERT_EQ(WaitForOutcome(outcome, 10s), pb::OK);
  archive_nodes[1]->Kill();
  EXPECT_EQ(RunRequest(pb::HSM_RELEASE, new_files), pb::UNAVAILABLE);
}

TEST_F(FaultTest, ReleaseBeforeRebuildOfLostCopyIsRetryable) {
  const Files new_files = CreateFiles(1, kFileSize);
  ASSERT_EQ(RunRequest(pb::HSM_ARCHIVE, new_files), pb::OK);
  archive_nodes[1]->Crash();
  archive_nodes[1]->GetDisk().Wipe();
  archive_nodes[1]->Start();
  ErrorCode error = pb::UNAVAILABLE;
  for (int attempt = 0; attempt < 1000 && error == pb::UNAVAILABLE; ++attempt) {
    world.RunFor(100ms);
    error = RunRequest(pb::HSM_RELEASE, new_files);
  }
  EXPECT_EQ(error, pb::OK);
}

TEST_F(FaultTest, ResidentFileThatLostBothCopiesCanBeArchivedAgain) {
  const Files new_files = CreateFiles(1, kFileSize);
  ASSERT_EQ(RunRequest(pb::HSM_ARCHIVE, new_files), pb::OK);
  for (sim::Process* node : archive_nodes) node->Crash();
  for (sim::Process* node : archive_nodes) {
    node->GetDisk().Wipe();
    node->Start();
  }
  world.RunFor(5s);
  EXPECT_EQ(RunRequest(pb::HSM_RELEASE, new_files), pb::NOT_ARCHIVED);
  EXPECT_FALSE(GetAttributes(new_files[0].fid()).is_archived());
  ArchiveAndRelease(new_files);
  EXPECT_TRUE(*world.Run(ReadFile(new_files[0].fid())) == MakeContent(new_files[0].fid(), kFileSize));
}

class RandomFaultTest : public FaultTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomFaultTest() : FaultTest(GetParam()) {}

  void InterruptRandomNode() {
    sim::Process& node = world.GetNode(config.nodes[GetRandom() % config.nodes.size()].id);
    const bool is_pause = GetRandom() % 2 == 0;
    is_pause ? node.Pause() : node.Crash();
    world.RunFor(GetRandomDuration(0s, 8s));
    is_pause ? node.Resume() : node.Start();
    // A restarted metadata server must catch up before the next one may fail.
    world.RunFor(node.GetRole() == kMetaRole ? 3s : 0s);
  }
};

TEST_P(RandomFaultTest, EachRestoreEndsExactlyOnceWhileFilesAreDeleted) {
  const Outcome outcome = StartRequest(pb::HSM_RESTORE, files);
  world.GetFabric().GetConditions() = {
      .loss_probability = 0.01, .duplication_probability = 0.01, .delay_probability = 0.01};
  for (int round = 0; round < 6; ++round) {
    for (int count = 0; count < 10; ++count) {
      const auto file = files.begin() + static_cast<int>(GetRandom() % files.size());
      ASSERT_TRUE(world.Run(client->Unlink(caller, file->parent(), file->name())).ok());
      files.erase(file);
    }
    InterruptRandomNode();
  }
  world.GetFabric().GetConditions() = {};
  EXPECT_THAT(WaitForOutcome(outcome, 30s), testing::AnyOf(pb::OK, pb::STALE));
  ExpectOriginalContent(files, kFileSize);
  world.RunFor(15s);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::restores_completed) + SumCounter(&pb::ShardCounters::restores_cancelled),
            kFileCount);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::temporary_files), 0);
  EXPECT_EQ(SumArchiveStatistic(&pb::ArchiveNodeStatus::copy_count), 2 * files.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace firn::mover
