#include "archive/archive_methods.h"
#include "archive/imported_volume.h"
#include "unit/archive/archive_cluster.h"

namespace firn {
namespace {

constexpr NodeId kFirstNode = ArchiveCluster::kFirstNode;
constexpr NodeId kSecondNode = ArchiveCluster::kSecondNode;
constexpr uint64_t kObjectSize = 100 * kKiB;

ClusterConfig MakeManualConfig(uint32_t drives_per_node = 2, uint64_t volume_size = kMiB) {
  ClusterConfig config = ArchiveCluster::MakeConfig(drives_per_node, volume_size);
  config.archive_mount_latency = config.archive_full_seek_time = 200ms;
  config.repack_delay = 0s;
  return config;
}

struct RepackCluster : ArchiveCluster {
  explicit RepackCluster(ClusterConfig cluster_config = MakeManualConfig(), uint64_t seed = 1)
      : ArchiveCluster(std::move(cluster_config), seed) {}

  // Keeps every fifth object.
  void CreateSparseVolumes(uint64_t object_count, uint64_t object_size = kObjectSize) {
    ObjectSizes sizes = MakeObjects(1, object_count, object_size);
    Archive(sizes);
    std::erase_if(sizes, [](const auto& item) { return item.first % 5 == 0; });
    for (const auto& [number, size] : sizes) {
      shard.objects.erase(MakeObjectId(number).fid);
      shard.garbage.insert(MakeObjectId(number).fid);
    }
    for (const NodeId node : {kFirstNode, kSecondNode}) Purge(node, sizes);
  }

  Result<pb::RepackProgress> RequestRepack(NodeId node, uint64_t retired_volume = 0) {
    pb::RepackVolumesRequest request;
    request.set_request_id(world.GetRandom().GetNext());
    request.set_max_live_percent(50);
    if (retired_volume != 0) request.set_retired_volume(retired_volume);
    return world.Run(CallNode(world.GetNetwork(), {node}, methods::kRepackVolumes, request, 1s));
  }
  void RepackBothNodes() {
    for (const NodeId node : {kFirstNode, kSecondNode}) ASSERT_TRUE(RequestRepack(node).ok());
  }

  pb::ListVolumesResponse ListVolumes(NodeId node) {
    return *world.Run(CallNode(world.GetNetwork(), {node}, methods::kListVolumes, {}, 1s));
  }

  void ExpectDense() {
    for (const NodeId node : {kFirstNode, kSecondNode}) {
      EXPECT_EQ(GetNodeStatus(node).dead_bytes(), 0);
      EXPECT_EQ(GetNodeStatus(node).volumes_to_repack(), 0);
      EXPECT_EQ(GetNodeStatus(node).bytes_to_repack(), 0);
    }
    ExpectConsistent();
  }
};

// Takes the volumes of two objects without waiting, for a second.
Task<> HoldReaders(ArchiveCluster& cluster, uint64_t first_number, uint64_t second_number) {
  const auto first =
      co_await cluster.client.OpenReader(kFirstNode, cluster.GetLocation(kFirstNode, first_number).volume(), GetNow());
  const auto second =
      co_await cluster.client.OpenReader(kFirstNode, cluster.GetLocation(kFirstNode, second_number).volume(), GetNow());
  EXPECT_TRUE(first.ok() && second.ok());
  co_await Sleep(1s);
}

// For 30 s, with jobs between which a waiting request gets its turn.
Task<> KeepDrivesBusy(ArchiveCluster& cluster) {
  for (int count = 0; count < 100; ++count) {
    const auto first = co_await cluster.client.OpenWriter(kFirstNode, GetNow());
    const auto second = co_await cluster.client.OpenWriter(kFirstNode, GetNow());
    co_await Sleep(300ms);
  }
}

TEST(RepackTest, NodesRepackAloneAndKeepTheirVolumesInPairs) {
  RepackCluster cluster;
  cluster.CreateSparseVolumes(110);
  for (sim::Process* paused_node : cluster.nodes) {
    paused_node->Pause();
    ASSERT_TRUE(cluster.RequestRepack(kFirstNode + kSecondNode - paused_node->GetNodeId()).ok());
    cluster.world.RunFor(20s);
    paused_node->Resume();
  }
  cluster.ExpectDense();
  for (const auto& [fid, object] : cluster.shard.objects) {
    EXPECT_EQ(object.locations(0).offset(), object.locations(1).offset());
  }
}

TEST(RepackTest, NodesWithOneDriveReadFromEachOther) {
  RepackCluster cluster(MakeManualConfig(1));
  cluster.CreateSparseVolumes(55);
  cluster.RepackBothNodes();
  cluster.world.RunFor(60s);
  cluster.ExpectDense();
}

TEST(RepackTest, BackgroundRepackLeavesDenseVolumesAndWaitsForItsDelay) {
  ClusterConfig config = MakeManualConfig();
  config.repack_delay = 20s;
  RepackCluster cluster(config);
  cluster.CreateSparseVolumes(55);
  cluster.Archive(MakeObjects(101, 11, kObjectSize));
  const uint64_t dense_volume = cluster.GetLocation(kFirstNode, 101).volume();
  cluster.world.RunFor(20s);
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).bytes_repacked(), 0);
  cluster.world.RunFor(40s);
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).bytes_repacked(), 11 * kObjectSize);
  EXPECT_EQ(cluster.GetLocation(kFirstNode, 101).volume(), dense_volume);
  cluster.ExpectDense();
}

TEST(RepackTest, ReadersGetBothDrivesAtOnceAndKeepThemBetweenJobs) {
  RepackCluster cluster(MakeManualConfig(2, 64 * kMiB));
  cluster.CreateSparseVolumes(10, 12 * kMiB + kMiB / 2);
  cluster.Archive({{11, 64 * kMiB}});
  ASSERT_TRUE(cluster.RequestRepack(kFirstNode).ok());
  const auto count_repacking_drives = [&] {
    const pb::ArchiveNodeStatus status = cluster.GetNodeStatus(kFirstNode);
    return std::ranges::count(status.drives(), pb::DriveStatus::REPACKING, &pb::DriveStatus::state);
  };
  for (int count = 0; count_repacking_drives() < 2; ++count) {
    ASSERT_LT(count, 100);
    cluster.world.RunFor(100ms);
  }
  for (int job = 0; job < 10; ++job) {
    cluster.world.Start(cluster.mover, HoldReaders(cluster, 5, 11));
    cluster.world.RunFor(1500ms);
    EXPECT_EQ(count_repacking_drives(), 0);
  }
  cluster.RepackBothNodes();
  cluster.world.RunFor(60s);
  cluster.ExpectConsistent();
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).volumes_to_repack(), 0);
  EXPECT_GE(cluster.GetNodeStatus(kFirstNode).bytes_repacked(), 12 * kMiB);
}

TEST(RepackTest, RetirementOvertakesRepackThatWaitsForIdleDrives) {
  RepackCluster cluster;
  cluster.CreateSparseVolumes(11);
  cluster.Archive(MakeObjects(101, 11, kObjectSize));
  const uint64_t volume = cluster.GetLocation(kFirstNode, 101).volume();
  cluster.world.Start(cluster.mover, KeepDrivesBusy(cluster));
  ASSERT_TRUE(cluster.RequestRepack(kFirstNode).ok());
  cluster.world.RunFor(2s);
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).bytes_repacked(), 0);
  ASSERT_TRUE(cluster.RequestRepack(kFirstNode, volume).ok());
  cluster.world.RunFor(20s);
  EXPECT_NE(cluster.GetLocation(kFirstNode, 101).volume(), volume);
}

TEST(RepackTest, PowerLossAtAnyTimeLosesNoCopyAndNoRequest) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    RepackCluster cluster(MakeManualConfig(), seed);
    cluster.CreateSparseVolumes(55);
    cluster.nodes[1]->Pause();  // So a lost copy cannot be rebuilt.
    ASSERT_TRUE(cluster.RequestRepack(kFirstNode).ok());
    for (int count = 0; count < 8; ++count) {
      cluster.world.RunFor(cluster.world.GetRandom().GetDuration(50ms, 1200ms));
      cluster.nodes[0]->Restart();
    }
    cluster.world.RunFor(30s);
    EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).volumes_to_repack(), 0);
    EXPECT_LT(cluster.nodes[0]->GetDisk().GetUsedBytes(), 20 * kObjectSize);
    for (uint64_t number = 5; number <= 55; number += 5) EXPECT_EQ(cluster.Read(kFirstNode, {number}), pb::OK);
  }
}

TEST(RepackTest, OldCatalogFindsMovedCopies) {
  RepackCluster cluster;
  cluster.CreateSparseVolumes(55);
  const sim::DiskImage old_image = cluster.nodes[0]->GetDisk().TakeImage();
  cluster.RepackBothNodes();
  cluster.world.RunFor(20s);
  sim::DiskImage image = cluster.nodes[0]->GetDisk().TakeImage();
  image.stores = old_image.stores;
  RestartWithImage(*cluster.nodes[0], image);
  cluster.world.RunFor(20s);
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).copies_repaired(), 0);
  cluster.ExpectDense();
}

TEST(RepackTest, RetiredVolumeWithDamagedContentAndHeaderIsRebuiltFromPeer) {
  RepackCluster cluster;
  cluster.Archive(MakeObjects(1, 5, kObjectSize));
  ASSERT_EQ(CorruptStoredBytes(cluster.nodes[0]->GetDisk(), MakeContent(2, 16)), 1);
  ASSERT_EQ(CorruptStoredBytes(cluster.nodes[0]->GetDisk(), "file4"), 1);
  const uint64_t volume = cluster.GetLocation(kFirstNode, 1).volume();
  cluster.nodes[1]->Pause();
  ASSERT_TRUE(cluster.RequestRepack(kFirstNode, volume).ok());
  cluster.world.RunFor(30s);
  EXPECT_EQ(cluster.GetLocation(kFirstNode, 4).volume(), volume);
  cluster.nodes[1]->Resume();
  cluster.world.RunFor(30s);
  for (const auto& [fid, object] : cluster.shard.objects) EXPECT_NE(object.locations(0).volume(), volume);
  cluster.ExpectConsistent();  // Which compares the names in the headers.
}

TEST(RepackTest, FailedReadBackKeepsOldVolume) {
  RepackCluster cluster;
  cluster.CreateSparseVolumes(10);
  const uint64_t volume = cluster.GetLocation(kFirstNode, 5).volume();
  cluster.nodes[0]->GetDisk().GetConditions().is_medium_unreadable = true;
  ASSERT_TRUE(cluster.RequestRepack(kFirstNode).ok());
  cluster.world.RunFor(30s);
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).volumes_with_repack_error(), 1);
  EXPECT_EQ(cluster.GetLocation(kFirstNode, 5).volume(), volume);
  EXPECT_EQ(cluster.Read(kFirstNode, {5, 10}), pb::OK);
  cluster.nodes[0]->GetDisk().GetConditions().is_medium_unreadable = false;
  cluster.RepackBothNodes();
  cluster.world.RunFor(20s);
  cluster.ExpectDense();
}

TEST(RepackTest, FullArchiveIsRepackedInItsReserve) {
  RepackCluster cluster;
  cluster.CreateSparseVolumes(110);
  sim::SimDisk& disk = cluster.nodes[0]->GetDisk();
  disk.GetConditions().capacity_bytes = disk.GetUsedBytes() * 8 / 7;
  EXPECT_EQ(cluster.RunOnMover(cluster.WriteCopies(kFirstNode, {{200, kObjectSize}})).code(), pb::NO_SPACE);
  cluster.RepackBothNodes();
  cluster.world.RunFor(30s);
  cluster.ExpectDense();
}

TEST(RepackTest, ImportedVolumeIsNeverSelectedAsSparse) {
  RepackCluster cluster;
  cluster.CreateSparseVolumes(10);
  pb::ArchiveObject object;
  *object.mutable_id() = MakeObjectId(100).ToProto();
  object.set_size(1000);
  pb::ArchiveLocation& location = *object.add_locations();
  location.set_node(kFirstNode);
  location.set_volume(MakeImportedVolumeId(kFirstNode, 1, /*is_synthetic=*/true));
  location.set_offset(kGiB);
  ASSERT_EQ(cluster.RunOnMover(cluster.client.ConfirmCopies(kFirstNode, {object}, 1s))->front().code(), pb::OK);
  cluster.RepackBothNodes();
  cluster.world.RunFor(20s);
  const pb::ListVolumesResponse page = cluster.ListVolumes(kFirstNode);
  ASSERT_EQ(page.volumes_size(), 2);
  EXPECT_EQ(page.volumes(1).id(), location.volume());
  EXPECT_EQ(page.volumes(1).record().repack_reason(), pb::REPACK_NONE);
  EXPECT_EQ(cluster.GetNodeStatus(kFirstNode).dead_bytes(), 0);
}

}  // namespace
}  // namespace firn
