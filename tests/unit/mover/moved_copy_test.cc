// Restores of copies that a repack has moved.
#include "archive/archive_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 16 * kKiB;
constexpr size_t kFileCount = 600;

// The parameter is whether the shards never get the archive nodes' reports of the new locations.
class MovedCopyTest : public HsmClusterTest, public testing::WithParamInterface<bool> {
 protected:
  MovedCopyTest() {
    config.archive_drive_count = 4;
    config.archive_volume_size = kMiB;
    StartCluster();
    world.GetFabric().SetFilter(
        [](const sim::Message& message) { return !GetParam() || message.method != methods::kRelocateObjects.id; });
  }

  // A restart ends the wait for the shards' answer to a lost report.
  void RetireAllVolumes() {
    for (const NodeId node : GetNodesWithRole(config, kArchiveRole)) {
      const auto page = world.Run(CallNode(world.GetNetwork(), {node}, methods::kListVolumes, {}, 1s));
      for (const pb::VolumeInfo& volume : page->volumes()) {
        pb::RepackVolumesRequest request;
        request.set_request_id(volume.id());
        request.set_retired_volume(volume.id());
        ASSERT_TRUE(world.Run(CallNode(world.GetNetwork(), {node}, methods::kRepackVolumes, request, 1s)).ok());
      }
    }
    for (int count = 0; SumArchiveStatistic(&pb::ArchiveNodeStatus::volumes_to_repack) > 0; ++count) {
      ASSERT_LT(count, 100);
      world.RunFor(GetParam() ? 5s : 60s);
      UnloadDrives();
    }
  }
};

TEST_P(MovedCopyTest, BulkRestoreSucceedsAndMountsEachNewVolumeAtMostOnce) {
  const Files files = CreateReleasedFiles(kFileCount, kFileSize);
  RetireAllVolumes();
  UnloadDrives();  // The statistics include the reads of a retirement.
  const uint64_t volume_count = SumArchiveStatistic(&pb::ArchiveNodeStatus::volume_count);
  ASSERT_EQ(RunRequest(pb::HSM_RESTORE, files), pb::OK);
  EXPECT_LE(SumArchiveStatistic(&pb::ArchiveNodeStatus::volume_mounts), volume_count);
  EXPECT_EQ(SumArchiveStatistic(&pb::ArchiveNodeStatus::bytes_read), kFileCount * kFileSize);
  EXPECT_EQ(SumArchiveStatistic(&pb::ArchiveNodeStatus::bad_copies_found), 0);
  ExpectOriginalContent(files, kFileSize);
}

INSTANTIATE_TEST_SUITE_P(LostReports, MovedCopyTest, testing::Bool());

}  // namespace
}  // namespace firn::mover
