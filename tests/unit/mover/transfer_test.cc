// Archives, restores and purges without faults.
#include <set>

#include "common/permissions.h"
#include "proto/archive.pb.h"
#include "proto/data.pb.h"
#include "proto/hsm.pb.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

class TransferTest : public HsmClusterTest {
 protected:
  TransferTest() {
    config.purge_delay = 1min;
    config.archive_bandwidth = 4 * kMiB;
    StartCluster();
  }

  uint64_t CountCopies() { return SumArchiveStatistic(&pb::ArchiveNodeStatus::copy_count); }
};

TEST_F(TransferTest, RestoresFilesAroundTheChunkSize) {
  for (uint64_t size : {uint64_t{0}, uint64_t{1}, kMaxChunkSize, 2 * kMaxChunkSize + 1}) {
    const Files files = CreateReleasedFiles(1, size);
    EXPECT_TRUE(GetAttributes(files[0].fid()).is_released());
    ASSERT_EQ(RunRequest(pb::HSM_RESTORE, files), pb::OK);
    ExpectOriginalContent(files, size);
  }
  EXPECT_EQ(SumCounter(&pb::ShardCounters::restores_completed), 4);
  EXPECT_EQ(CountCopies(), 8);
}

TEST_F(TransferTest, SmallChunksOfABulkRestoreShareRequests) {
  constexpr size_t kFileCount = 200;
  constexpr uint64_t kFileSize = 16 * kKiB;
  const Files files = CreateReleasedFiles(kFileCount, kFileSize);
  size_t request_count = 0;
  size_t chunk_count = 0;
  world.GetFabric().SetFilter([&](const sim::Message& message) {
    if (const auto* request = dynamic_cast<const pb::WriteChunksRequest*>(message.body)) {
      ++request_count;
      chunk_count += request->chunks_size();
    }
    return true;
  });
  ASSERT_EQ(RunRequest(pb::HSM_RESTORE, files), pb::OK);
  world.GetFabric().SetFilter({});
  EXPECT_GE(chunk_count, kFileCount * data_nodes.size());
  // One drive reads 25 files in each interval.
  EXPECT_LE(request_count, chunk_count / 16);
  ExpectOriginalContent(files, kFileSize);
}

TEST_F(TransferTest, ChunkOfABlockedReaderDoesNotWaitForABatch) {
  constexpr uint64_t kFileSize = 16 * kKiB;
  // One file at a time, so that no other file is restored meanwhile.
  for (int round = 0; round < 5; ++round) {
    const Fid fid = CreateReleasedFiles(1, kFileSize).front().fid();
    TimePoint read_time;
    std::optional<Duration> write_delay;
    world.GetFabric().SetFilter([&](const sim::Message& message) {
      if (dynamic_cast<const pb::ReadCopiesResponse*>(message.body) != nullptr) read_time = GetNow();
      if (dynamic_cast<const pb::WriteChunksRequest*>(message.body) != nullptr && !write_delay) {
        write_delay = GetNow() - read_time;
      }
      return true;
    });
    EXPECT_TRUE(*world.Run(ReadFile(fid)) == MakeContent(fid, kFileSize));
    world.GetFabric().SetFilter({});
    EXPECT_LT(write_delay.value_or(Duration::max()), 10ms);
  }
}

TEST_F(TransferTest, WrittenZerosAreRestoredAsChunks) {
  const Files files = CreateFiles(1, 1);
  WriteFile(files[0].fid(), 1, std::string(3 * kMaxChunkSize - 1, '\0') + "end");
  const std::string expected = *world.Run(ReadFile(files[0].fid()));
  ArchiveAndRelease(files);
  std::set<uint64_t> chunk_indexes;
  world.GetFabric().SetFilter([&chunk_indexes](const sim::Message& message) {
    if (const auto* list = dynamic_cast<const pb::CompletionList*>(message.body)) {
      for (const auto& run : list->completions(0).restored().runs()) {
        for (uint64_t index = 0; index < run.count(); ++index) chunk_indexes.insert(run.first_index() + index);
      }
    }
    return true;
  });
  EXPECT_TRUE(*world.Run(ReadFile(files[0].fid())) == expected);
  world.GetFabric().SetFilter({});
  EXPECT_EQ(chunk_indexes, (std::set<uint64_t>{0, 1, 2, 3}));
}

TEST_F(TransferTest, ArchivesALayoutThatNeedsSeveralRanges) {
  const Files files = CreateFiles(1, 0);
  const FileHandle handle = world.Run(client->Open(caller, files[0].fid(), kWriteAccess))->handle;
  std::string expected;
  for (int index = 0; index < 500; ++index) {
    expected.resize(index * 10'000);
    ASSERT_TRUE(world.Run(client->Write(handle, expected.size(), std::to_string(index))).ok());
    expected += std::to_string(index);
  }
  ASSERT_TRUE(world.Run(client->Close(handle)).ok());
  ArchiveAndRelease(files);
  EXPECT_TRUE(*world.Run(ReadFile(files[0].fid())) == expected);
}

TEST_F(TransferTest, ArchivesAPartlyReleasedFileAndPurgesTheOldVersionLate) {
  const Files files = CreateReleasedFiles(1, 1000);
  WriteFile(files[0].fid(), 10, "changed");
  ArchiveAndRelease(files);
  EXPECT_EQ(*world.Run(ReadFile(files[0].fid())), MakeContent(files[0].fid(), 1000).replace(10, 7, "changed"));
  world.RunFor(config.purge_delay / 2);
  EXPECT_EQ(CountCopies(), 4);
  world.RunFor(config.purge_delay);
  EXPECT_EQ(CountCopies(), 2);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::archive_objects), 1);
}

TEST_F(TransferTest, WriteDuringAnArchiveIsInTheCopy) {
  const Files files = CreateFiles(1, 1000);
  const Outcome outcome = StartRequest(pb::HSM_ARCHIVE, files);
  world.RunFor(config.archive_mount_latency / 2);
  ASSERT_EQ(SumCounter(&pb::ShardCounters::actions_running), 1);
  WriteFile(files[0].fid(), 0, "changed");
  ASSERT_EQ(WaitForOutcome(outcome), pb::OK);
  ASSERT_EQ(RunRequest(pb::HSM_RELEASE, files), pb::OK);
  EXPECT_TRUE(world.Run(ReadFile(files[0].fid()))->starts_with("changed"));
  world.RunFor(5s);
  EXPECT_EQ(CountCopies(), 2);
}

TEST_F(TransferTest, CancelStopsTheTransfer) {
  constexpr uint64_t kSize = 12 * kMaxChunkSize;
  const Files files = CreateReleasedFiles(1, kSize);
  const Outcome outcome = StartRequest(pb::HSM_RESTORE, files);
  world.RunFor(1s);
  ASSERT_EQ(RunRequest(pb::HSM_CANCEL, files), pb::OK);
  EXPECT_EQ(WaitForOutcome(outcome, 100ms), pb::CANCELED);
  world.RunFor(1min);
  EXPECT_LT(SumArchiveStatistic(&pb::ArchiveNodeStatus::bytes_read), kSize / 2);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::temporary_files), 0);
}

TEST_F(TransferTest, PurgeWaitsForEveryArchiveNode) {
  const Files files = CreateReleasedFiles(1, 1000);
  archive_nodes[0]->Kill();
  ASSERT_TRUE(world.Run(client->Unlink(caller, files[0].parent(), files[0].name())).ok());
  world.RunFor(2 * config.purge_delay);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::pending_purges), 1);
  archive_nodes[0]->Start();
  world.RunFor(10s);
  EXPECT_EQ(SumCounter(&pb::ShardCounters::pending_purges), 0);
  EXPECT_EQ(CountCopies(), 0);
}

}  // namespace
}  // namespace firn::mover
