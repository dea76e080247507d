#include "archive/imported_volume.h"
#include "common/coding.h"
#include "unit/archive/spool_cluster.h"

namespace firn {
namespace {

TEST_F(SpoolTest, VolumeStaysInTheSpoolUntilItsUploadIsVerified) {
  GetStore().GetConditions().corrupt_transfer_probability = 1;
  Archive(MakeObjects(1, 3, 1000));
  world.RunFor(5min);
  EXPECT_GT(GetNodeStatus(kFirstNode).spooled_bytes(), 3000);
  EXPECT_TRUE(GetNodeStatus(kFirstNode).has_storage_error());
  EXPECT_EQ(Read(kFirstNode, {1, 2, 3}), pb::OK);
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).spooled_bytes(), 0);
  EXPECT_EQ(RecallAndRead(2), pb::OK);
}

TEST_F(SpoolTest, NoFaultOfTheBackendMakesACopyBad) {
  ArchiveAndStore({{1, 1000}});
  const std::vector<sim::BackendConditions> faults = {{.is_down = true},
                                                      {.looks_empty = true},
                                                      {.hides_volumes = true},
                                                      {.short_transfer_probability = 1},
                                                      {.corrupt_transfer_probability = 1},
                                                      {.false_absence_probability = 1},
                                                      {.returns_zeros = true}};
  for (const sim::BackendConditions& fault : faults) {
    GetStore(0).GetConditions() = GetStore(1).GetConditions() = fault;
    EXPECT_EQ(RecallAndRead(1, 2min), pb::UNAVAILABLE);
    EXPECT_FALSE(IsCopyLost(Confirm(kFirstNode, 1)));
    ExpectNoBadCopies();
  }
  GetStore().GetConditions() = {};
  EXPECT_EQ(RecallAndRead(1), pb::OK);
}

TEST_F(SpoolTest, ConfirmationNoticesALostOrTruncatedObjectAtOnce) {
  ArchiveAndStore({{1, 1000}});
  ArchiveAndStore({{2, 1000}});
  GetStore().GetObjects().erase(GetObjectName(1));
  GetStore().GetObjects().at(GetObjectName(2)).resize(10);
  for (uint64_t number : {1, 2}) EXPECT_EQ(Confirm(kFirstNode, number), pb::CORRUPTED);
  world.RunFor(1min);
  for (uint64_t number : {1, 2}) EXPECT_EQ(RecallAndRead(number), pb::OK);
}

TEST_F(SpoolTest, DamagedObjectCostsOnlyTheDamagedCopy) {
  ArchiveAndStore(MakeObjects(1, 3, 1000));
  std::string& object = GetStore().GetObjects().at(GetObjectName(2));
  object[object.find(MakeContent(2, 16))] ^= 1;
  EXPECT_EQ(RecallAndRead(1), pb::OK);
  world.RunFor(3min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copies_repaired(), 1);
  for (uint64_t number : {1, 2, 3}) EXPECT_EQ(RecallAndRead(number), pb::OK);
}

TEST_F(SpoolTest, RecallOfHoursHoldsNoDrive) {
  for (uint64_t number = 1; number <= 4; ++number) ArchiveAndStore({{number, 1000}});
  for (uint64_t number = 1; number <= 3; ++number) {
    GetStore().GetConditions().held_names.insert(GetObjectName(number));
    EXPECT_EQ(Read(kFirstNode, {number}), pb::UNAVAILABLE);
  }
  world.RunFor(3h);
  EXPECT_EQ(GetNodeStatus(kFirstNode).pending_recalls(), 3);
  EXPECT_EQ(RecallAndRead(4, 2s), pb::OK);
  GetStore().GetConditions() = {};
  EXPECT_EQ(RecallAndRead(1, 2s), pb::OK);
}

TEST_F(SpoolTest, WipedNodeReadsTheIndexesAndRecallsOnlyAVolumeWithoutOne) {
  ArchiveAndStore(MakeObjects(1, 1000, 10));
  ArchiveAndStore({{2001, 1000}});
  ArchiveAndStore({{2002, 1000}});
  GetStore().GetObjects().at(GetIndexObjectName(GetLocation(kFirstNode, 2001).volume())).resize(20);
  GetStore().GetObjects().erase(GetIndexObjectName(GetLocation(kFirstNode, 2002).volume()));
  GetStore().GetConditions().held_names = {GetObjectName(1)};
  nodes[1]->Pause();
  RestartWithImage(*nodes[0], {});
  world.RunFor(1min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 1002);
  EXPECT_EQ(GetNodeStatus(kFirstNode).uploads_completed(), 2);
  GetStore().GetConditions() = {};
  for (uint64_t number : {1000, 2001, 2002}) EXPECT_EQ(RecallAndRead(number), pb::OK);
}

TEST_F(SpoolTest, RolledBackSpoolDoesNotReplaceTheStoredVolume) {
  Archive({{1, 1000}});
  const sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  ArchiveAndStore({{2, 1000}});
  ASSERT_EQ(GetObjectName(1), GetObjectName(2));
  nodes[1]->Pause();
  GetStore().GetConditions().is_down = true;
  RestartWithImage(*nodes[0], image);
  world.RunFor(1min);
  EXPECT_EQ(Confirm(kFirstNode, 2), pb::UNAVAILABLE);
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_EQ(RecallAndRead(2), pb::OK);
}

TEST_F(SpoolTest, CachedVolumeReplacesALostObjectEvenAcrossARestart) {
  ArchiveAndStore({{1, 1000}});
  ASSERT_EQ(RecallAndRead(1), pb::OK);
  nodes[1]->Pause();
  GetStore().GetObjects().erase(GetObjectName(1));
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::OK);
  nodes[0]->Restart();
  world.RunFor(1min);
  EXPECT_TRUE(GetStore().GetObjects().contains(GetObjectName(1)));
  EXPECT_EQ(RecallAndRead(1), pb::OK);
}

TEST_F(SpoolTest, RetiredVolumeIsRemovedOnlyOnceItsCopiesAreStoredAgain) {
  ArchiveAndStore({{1, 1000}});
  const std::string name = GetObjectName(1);
  ASSERT_EQ(RecallAndRead(1), pb::OK);
  GetStore().GetConditions().corrupt_transfer_probability = 1;
  RetireVolumeOf(1);
  world.RunFor(2min);
  ASSERT_NE(GetObjectName(1), name);
  EXPECT_TRUE(GetStore().GetObjects().contains(name));
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_FALSE(GetStore().GetObjects().contains(name));
}

TEST_F(SpoolTest, InventoryIsRefusedUntilEachIndexHasBeenRead) {
  ArchiveAndStore({{1, 1000}});
  GetStore().GetConditions().unreadable_names = {GetIndexObjectName(GetLocation(kFirstNode, 1).volume())};
  nodes[1]->Pause();
  RestartWithImage(*nodes[0], {});
  world.RunFor(1min);
  EXPECT_FALSE(ListCopies().ok());
  GetStore().GetConditions() = {};
  world.RunFor(10s);
  EXPECT_EQ(ListCopies()->copies_size(), 1);
}

TEST_F(SpoolTest, OneIncompleteListingHidesNoVolumeFromAWipedNode) {
  ArchiveAndStore({{1, 1000}});
  nodes[1]->Pause();
  // The check of the back end takes 3 listings, and the recovery the next.
  GetStore().GetConditions().empty_listing_count = 4;
  RestartWithImage(*nodes[0], {});
  world.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 1);
}

TEST_F(SpoolTest, ListingThatKeepsOmittingAVolumeIsReported) {
  ArchiveAndStore({{1, 1000}});
  GetStore().GetConditions().empty_listing_count = 1000;
  world.RunFor(1min);
  EXPECT_NE(GetNodeStatus(kFirstNode).storage_error().find(GetObjectName(1)), std::string::npos);
  ExpectNoBadCopies();
  GetStore().GetConditions() = {};
  world.RunFor(20s);
  EXPECT_FALSE(GetNodeStatus(kFirstNode).has_storage_error());
}

TEST_F(SpoolTest, LedgerNamesTheVolumesThatAnOldCatalogAndEachListingOmit) {
  ArchiveAndStore({{1, 1000}});
  const sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  for (uint64_t number = 2; number <= 40; ++number) {
    if (number == 36) nodes[0]->Restart();
    world.RunFor(2s);
    ArchiveAndStore({{number, 1000}});
  }
  nodes[1]->Pause();
  GetStore().GetConditions().empty_listing_count = 1'000'000;
  for (const sim::DiskImage& old_image : {image, sim::DiskImage()}) {
    const uint64_t download_count = GetStore().GetVolumeDownloadCount();
    RestartWithImage(*nodes[0], old_image);
    world.RunFor(30s);
    EXPECT_EQ(GetNodeStatus(kFirstNode).copy_count(), 40);
    EXPECT_EQ(GetStore().GetVolumeDownloadCount(), download_count);
  }
}

TEST_F(SpoolTest, UnlistedVolumeWhoseRecoveryWasInterruptedIsNotErased) {
  ArchiveAndStore({{1, 1000}});
  const sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  ArchiveAndStore({{2, 1000}});
  GetStore().GetConditions().empty_listing_count = 1'000'000;
  GetStore().GetConditions().unreadable_names = {GetIndexObjectName(GetLocation(kFirstNode, 2).volume())};
  RestartWithImage(*nodes[0], image);
  world.RunFor(2s);
  Archive({{3, 1000}});  // Its upload extends the ledger.
  nodes[1]->Pause();
  world.RunFor(10s);
  GetStore().GetConditions().unreadable_names = {};
  nodes[0]->Restart();
  world.RunFor(1min);
  EXPECT_EQ(RecallAndRead(2), pb::OK);
}

TEST_F(SpoolTest, ReleaseGetsNoAnswerFromBeforeItsStart) {
  ArchiveAndStore({{1, 1000}});
  ASSERT_EQ(Confirm(kFirstNode, 1), pb::OK);
  const auto confirm_since = [&](TimePoint time) {
    return RunOnMover(client.ConfirmCopies(kFirstNode, {GetObject(1)}, 1s, world.GetNow() - time))->front();
  };
  GetStore().GetConditions().latency = 3s;
  world.RunFor(1s);
  const TimePoint start_time = world.GetNow();
  EXPECT_TRUE(confirm_since(start_time).is_pending());
  world.RunFor(3s);
  EXPECT_EQ(confirm_since(start_time - 100ms).code(), pb::OK);
  GetStore().GetObjects().erase(GetObjectName(1));
  EXPECT_EQ(confirm_since(world.GetNow()).code(), pb::UNAVAILABLE);
}

TEST_F(SpoolTest, NoFaultOfTheBackendMakesASiteObjectBad) {
  for (uint64_t number : {1, 2}) {
    const Fid fid = MakeObjectId(number).fid;
    pb::ArchiveObject& object = shard.objects[fid];
    object.mutable_id()->set_fid(fid);
    object.set_size(1000);
    object.set_checksum(kUnknownChecksum);
    object.add_locations()->set_node(kFirstNode);
    pb::SiteObject& site_object = *object.mutable_locations(0)->mutable_site_object();
    site_object.set_key(fmt::format("site/{}", number));
    site_object.set_digest_kind(pb::SiteObject::XXH3);
    AppendBigEndian(*site_object.mutable_digest(), ComputeHash(MakeContent(number, 1000)));
    AssignSiteVolumes(*object.mutable_locations(), fid);
    GetStore().GetObjects()[site_object.key()] = MakeContent(number, 1000);
    ASSERT_EQ(Confirm(kFirstNode, number), pb::OK);
  }
  const auto is_online = [&] {
    return RunOnMover(client.OpenReader(kFirstNode, GetLocation(kFirstNode, 1).volume(), world.GetNow())).ok();
  };
  const std::vector<sim::BackendConditions> faults = {{.is_down = true},
                                                      {.looks_empty = true},
                                                      {.short_transfer_probability = 1},
                                                      {.corrupt_transfer_probability = 1},
                                                      {.false_absence_probability = 1}};
  for (const sim::BackendConditions& fault : faults) {
    GetStore().GetConditions() = fault;
    for (int count = 0; count < 60; ++count, world.RunFor(1s)) ASSERT_FALSE(is_online());
  }
  GetStore().GetConditions() = {};
  for (int count = 0; count < 15 && !is_online(); ++count) world.RunFor(1s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).cached_bytes(), 1000);
  ExpectNoBadCopies();
}

TEST_F(SpoolTest, VolumeThatAppearsAfterTheStartIsRecovered) {
  ArchiveAndStore({{1, 1000}});
  nodes[1]->Pause();
  auto objects = std::exchange(GetStore().GetObjects(), {});
  RestartWithImage(*nodes[0], {});
  world.RunFor(1min);
  GetStore().GetObjects() = std::move(objects);
  world.RunFor(1min);
  EXPECT_EQ(RecallAndRead(1), pb::OK);
}

TEST_F(SpoolTest, OldCatalogDoesNotPreferAVolumeThatIsGone) {
  Archive({{1, 1000}});
  sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
  image.files.clear();
  world.RunFor(5s);
  RetireVolumeOf(1);
  world.RunFor(2min);
  nodes[1]->Pause();
  RestartWithImage(*nodes[0], image);
  world.RunFor(1min);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::OK);
  EXPECT_EQ(RecallAndRead(1), pb::OK);
}

TEST_F(SpoolTest, VolumeWhoseRecallKeepsFailingIsRebuilt) {
  ArchiveAndStore(MakeObjects(1, 2, 1000));
  const std::string name = GetObjectName(1);
  GetStore().GetConditions().unreadable_names = {name};
  EXPECT_EQ(Read(kFirstNode, {1}), pb::UNAVAILABLE);
  world.RunFor(3min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copies_repaired(), 2);
  EXPECT_FALSE(GetNodeStatus(kFirstNode).has_storage_error());
  for (uint64_t number : {1, 2}) EXPECT_EQ(RecallAndRead(number), pb::OK);
}

TEST_F(SpoolTest, UnreadableVolumesDoNotStopOtherBackgroundRecalls) {
  constexpr uint64_t kUnreadableCount = 10;
  for (uint64_t number = 1; number <= kUnreadableCount + 1; ++number) ArchiveAndStore({{number, 1000}});
  nodes[1]->Pause();
  for (uint64_t number = 1; number <= kUnreadableCount; ++number) {
    GetStore().GetConditions().unreadable_names.insert(GetObjectName(number));
    EXPECT_EQ(RecallAndRead(number, 1min), pb::UNAVAILABLE);
  }
  EXPECT_EQ(RecallAndRead(kUnreadableCount + 1), pb::OK);
}

TEST_F(SpoolTest, UnreadableVolumeIsNeitherConfirmedNorLost) {
  ArchiveAndStore({{1, 1000}});
  nodes[1]->Pause();
  GetStore().GetConditions().unreadable_names = {GetObjectName(1)};
  EXPECT_EQ(RecallAndRead(1, 5min), pb::UNAVAILABLE);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::UNAVAILABLE);
  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::OK);
}

TEST_F(SpoolTest, VolumeWithoutAnAnswerDoesNotHideTheLossOfAnother) {
  for (uint64_t number : {1, 2}) ArchiveAndStore({{number, 1000}});
  world.RunFor(1h);  // The inventory comparisons, which would find the loss too, are rare by then.
  GetStore().GetConditions().unknown_names = {GetObjectName(1)};
  for (uint64_t number : {1, 2}) GetStore().GetObjects().erase(GetObjectName(number));
  world.RunFor(1min);
  EXPECT_EQ(GetNodeStatus(kFirstNode).copies_repaired(), 1);
}

TEST_F(SpoolTest, SuspectedLossIsNotConfirmedFromAnEarlierListing) {
  ArchiveAndStore({{1, 1000}});
  world.RunFor(20s);
  GetStore().GetConditions().latency = 400ms;
  GetStore().GetObjects().erase(GetObjectName(1));
  EXPECT_NE(Confirm(kFirstNode, 1), pb::OK);
}

TEST_F(SpoolTest, PurgeDuringARecallLeavesNoFile) {
  ArchiveAndStore({{1, 1000}});
  GetStore().GetConditions().held_names = {GetObjectName(1)};
  EXPECT_EQ(RecallAndRead(1, 2s), pb::UNAVAILABLE);
  ASSERT_EQ(nodes[0]->GetDisk().ListAllFiles().size(), 1);
  Purge(kFirstNode, {{1, 1000}});
  world.RunFor(1min);
  EXPECT_TRUE(nodes[0]->GetDisk().ListAllFiles().empty());
}

}  // namespace
}  // namespace firn
