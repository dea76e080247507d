// A back end's objects count, are lost or are removed only on positive evidence.
#include "unit/archive/spool_cluster.h"

namespace firn {
namespace {

class BackendEvidenceTest : public SpoolTest {
 protected:
  static constexpr Duration kScrubInterval = 1h;

  BackendEvidenceTest() : SpoolTest(MakeScrubbingConfig()) {}

  static ClusterConfig MakeScrubbingConfig() {
    ClusterConfig config = MakeBackendConfig();
    for (NodeConfig& node : config.nodes) node.archive.scrub_interval = kScrubInterval;
    return config;
  }

  std::string GetVolumeIdentityName() const { return fmt::format("owner-{}-{}.volume", config.cluster_id, kFirstNode); }

  void FlipStoredBit(uint64_t number) {
    std::string& object = GetStore().GetObjects().at(GetObjectName(number));
    object[object.find(MakeContent(number, 16))] ^= 1;
  }

  // Leaves the copy of object 1 in a spooled volume, and returns the name of the stored one that it has left.
  std::string RetireWithoutUploads() {
    ArchiveAndStore({{1, 1000}});
    const std::string name = GetObjectName(1);
    EXPECT_EQ(RecallAndRead(1), pb::OK);
    GetStore().SetDownloadObserver([this](const std::string& downloaded_name) {
      GetStore().GetConditions().returns_zeros = sim::IsVolumeObject(downloaded_name);
    });
    RetireVolumeOf(1);
    world.RunFor(30s);
    EXPECT_NE(GetObjectName(1), name);
    return name;
  }

  void ExpectRemovalOnlyAfterUpload(const std::string& name) {
    world.RunFor(2min);
    EXPECT_TRUE(GetStore().GetObjects().contains(name));
    GetStore().SetDownloadObserver({});
    GetStore().GetConditions() = {};
    world.RunFor(1min);
    EXPECT_FALSE(GetStore().GetObjects().contains(name));
    EXPECT_EQ(RecallAndRead(1), pb::OK);
  }
};

TEST_F(BackendEvidenceTest, FailedUploadIsRepeatedWithoutARemoval) {
  std::vector<std::string> removed_names;
  GetStore().SetRemovalObserver([&](const std::string& name) { removed_names.push_back(name); });
  GetStore().GetConditions() = {.short_transfer_probability = 0.3, .corrupt_transfer_probability = 0.3};
  for (uint64_t number = 1; number <= 5; ++number, world.RunFor(1min)) Archive({{number, 1000}});
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).uploads_completed(), 5);
  EXPECT_EQ(removed_names, std::vector<std::string>());
}

TEST_F(BackendEvidenceTest, StoredVolumeStaysWhileItsCopiesMoveBetweenSpooledOnes) {
  const std::string name = RetireWithoutUploads();
  const std::string spooled_name = GetObjectName(1);
  RetireVolumeOf(1);
  world.RunFor(30s);
  ASSERT_NE(GetObjectName(1), spooled_name);
  ExpectRemovalOnlyAfterUpload(name);
}

TEST_F(BackendEvidenceTest, StoredVolumeStaysIfTheCatalogIsLostBeforeTheUploadOfItsCopies) {
  const std::string name = RetireWithoutUploads();
  sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  image.stores.clear();
  RestartWithImage(*nodes[0], image);
  ExpectRemovalOnlyAfterUpload(name);
}

TEST_F(BackendEvidenceTest, RemovedVolumeThatALateUploadBringsBackTakesNoCopy) {
  ArchiveAndStore({{1, 1000}});
  const auto old_object = *GetStore().GetObjects().find(GetObjectName(1));
  RetireVolumeOf(1);
  world.RunFor(2min);
  const std::string new_name = GetObjectName(1);
  // Each restart is at another stage of the object's recovery.
  for (Duration delay = 0s; delay < 30s; delay += 2s) {
    ASSERT_TRUE(GetStore().GetObjects().insert(old_object).second);
    world.RunFor(delay);
    nodes[0]->Restart();
    world.RunFor(2min);
    ASSERT_EQ(GetObjectName(1), new_name);
    ASSERT_TRUE(GetStore().GetObjects().contains(new_name));
  }
}

TEST_F(BackendEvidenceTest, CopyThatHasMovedToAnUnreadVolumeIsNotLost) {
  ArchiveAndStore({{1, 1000}});
  const pb::ArchiveObject old_object = GetObject(1);
  RetireVolumeOf(1);
  world.RunFor(2min);
  nodes[1]->Pause();
  GetStore().GetConditions().unreadable_names = {GetIndexObjectName(GetLocation(kFirstNode, 1).volume())};
  RestartWithImage(*nodes[0], {});
  world.RunFor(1min);
  EXPECT_EQ(RunOnMover(client.ConfirmCopies(kFirstNode, {old_object}, 1s))->front().code(), pb::UNAVAILABLE);
}

TEST_F(BackendEvidenceTest, ScrubOfACachedFileDoesNotVouchForTheObject) {
  ArchiveAndStore({{1, 1000}});
  ASSERT_EQ(RecallAndRead(1), pb::OK);
  FlipStoredBit(1);
  for (const TimePoint end_time = world.GetNow() + kScrubInterval + 30min; world.GetNow() < end_time; world.RunFor(2s))
    ASSERT_EQ(Read(kFirstNode, {1}), pb::OK);
  world.RunFor(15min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bad_copies_found(), 1);
}

TEST_F(BackendEvidenceTest, CopyInAnAlteredVolumeIsNotConfirmedUntilItIsRebuilt) {
  ArchiveAndStore(MakeObjects(1, 2, 1000));
  world.RunFor(70s);  // The scrubber's pass has ended.
  FlipStoredBit(2);
  nodes[1]->Pause();
  ASSERT_EQ(RecallAndRead(1), pb::OK);
  EXPECT_NE(Confirm(kFirstNode, 2), pb::OK);
  world.RunFor(10s);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::OK);
  EXPECT_EQ(Confirm(kFirstNode, 2), pb::CORRUPTED);
}

TEST_F(BackendEvidenceTest, IntactDownloadClearsTheMarkOfABadCopy) {
  ArchiveAndStore({{1, 1000}});
  nodes[1]->Pause();
  FlipStoredBit(1);
  const std::string altered_object = GetStore().GetObjects().at(GetObjectName(1));
  ASSERT_EQ(RecallAndRead(1), pb::CORRUPTED);
  world.RunFor(2min);
  ASSERT_EQ(Confirm(kFirstNode, 1), pb::CORRUPTED);
  GetStore().GetObjects().at(GetObjectName(1))[altered_object.find(MakeContent(1, 16).substr(1)) - 1] ^= 1;
  ASSERT_EQ(RecallAndRead(1), pb::OK);
  world.RunFor(10s);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::OK);
}

TEST_F(BackendEvidenceTest, FaultThatEndsAfterTwoDownloadsMakesNoCopyBad) {
  ArchiveAndStore({{1, 1000}});
  const uint64_t first_count = GetStore().GetVolumeDownloadCount();
  GetStore().SetDownloadObserver([&](const std::string&) {
    GetStore().GetConditions().returns_zeros = GetStore().GetVolumeDownloadCount() < first_count + 2;
  });
  EXPECT_EQ(RecallAndRead(1), pb::OK);
  ExpectNoBadCopies();
}

TEST_F(BackendEvidenceTest, VolumeStaysInTheSpoolWhileTheVolumesMediumIsNotMounted) {
  GetStore().GetConditions().hides_volumes = true;
  Archive({{1, 1000}});
  world.RunFor(1min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).uploads_completed(), 0);
  EXPECT_NE(GetNodeStatus(kFirstNode).storage_error().find(GetVolumeIdentityName()), std::string::npos);
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).uploads_completed(), 1);
}

TEST_F(BackendEvidenceTest, StoreWithoutAVolumeIdentityGetsOneOnlyBesideAVolume) {
  ArchiveAndStore({{1, 1000}});
  GetStore().GetObjects().erase(GetVolumeIdentityName());
  auto volume = GetStore().GetObjects().extract(GetObjectName(1));
  world.RunFor(1min);
  EXPECT_FALSE(GetStore().GetObjects().contains(GetVolumeIdentityName()));
  ExpectNoBadCopies();
  GetStore().GetObjects().insert(std::move(volume));
  world.RunFor(1min);
  EXPECT_TRUE(GetStore().GetObjects().contains(GetVolumeIdentityName()));
  EXPECT_FALSE(GetNodeStatus(kFirstNode).has_storage_error());
}

TEST_F(BackendEvidenceTest, FullStoreWithoutAVolumeIdentityRemovesItsEmptyVolumes) {
  for (uint64_t number : {1, 2}) ArchiveAndStore({{number, 1000}});
  GetStore().GetObjects().erase(GetVolumeIdentityName());
  GetStore().GetConditions().is_full = true;
  nodes[0]->Restart();
  world.RunFor(1min);
  EXPECT_FALSE(GetNodeStatus(kFirstNode).has_storage_error());
  GetStore().GetConditions().hides_volumes = true;
  world.RunFor(1min);
  ExpectNoBadCopies();
  GetStore().GetConditions().hides_volumes = false;
  Purge(kFirstNode, {{1, 1000}});
  world.RunFor(1min);
  EXPECT_FALSE(GetStore().GetObjects().contains(GetObjectName(1)));
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_TRUE(GetStore().GetObjects().contains(GetVolumeIdentityName()));
}

TEST_F(BackendEvidenceTest, NewSettingsAreRefusedIfTheStoreLacksAVolume) {
  for (uint64_t number : {1, 2}) ArchiveAndStore({{number, 1000}});
  auto volume = GetStore().GetObjects().extract(GetObjectName(2));
  GetStore().ChangeFingerprint();
  nodes[0]->Restart();
  world.RunFor(1min);
  EXPECT_FALSE(RunOnMover(client.GetNodeStatus(kFirstNode, 1s)).ok());
  GetStore().GetObjects().insert(std::move(volume));
  nodes[0]->Restart();
  world.RunFor(1min);
  EXPECT_EQ(Confirm(kFirstNode, 2), pb::OK);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copies_repaired(), 0);
}

}  // namespace
}  // namespace firn
