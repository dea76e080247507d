#include "archive/catalog.h"
#include "storage/record_store.h"
#include "unit/archive/archive_cluster.h"

namespace firn {
namespace {

constexpr uint64_t kRangeCount = 20;
constexpr uint64_t kObjectsPerRange = 30;
constexpr uint64_t kSize = 100;

uint64_t GetNumber(uint64_t range, uint64_t index = 0) { return GetFirstFid(range) + index; }

// The shard has the objects of the ranges 1 to kRangeCount.
class InventoryTest : public ArchiveTest {
 protected:
  void SetUp() override {
    ObjectSizes sizes;
    for (uint64_t range = 1; range <= kRangeCount; ++range)
      sizes.merge(MakeObjects(GetNumber(range), kObjectsPerRange, kSize));
    Archive(std::move(sizes));
  }

  // Returns the records that the shard has read until the first node has compared its inventory.
  uint64_t Restart(FunctionRef<void(sim::DiskImage&)> change_disk = [](sim::DiskImage& /*image*/) {}) {
    world.RunFor(2s);  // The catalog is synced.
    nodes[0]->Crash();
    sim::DiskImage image = nodes[0]->GetDisk().TakeImage();
    change_disk(image);
    nodes[0]->GetDisk().RestoreImage(std::move(image));
    nodes[0]->Start();
    world.RunFor(100ms);
    for (int count = 0; count < 100 && GetStatus().is_reconciling(); ++count) world.RunFor(50ms);
    EXPECT_FALSE(GetStatus().is_reconciling());
    return GetStatus().inventory_records_read();
  }

  pb::ArchiveNodeStatus GetStatus() { return GetNodeStatus(kFirstNode); }

  static void EraseRecords(sim::DiskImage& image, const std::string& begin, const std::string& end) {
    WriteBatch batch;
    batch.DeleteRange(begin, end);
    sim::MemoryStore& catalog = image.stores.at("catalog");
    catalog.Write(batch);
    catalog.MarkSynced(catalog.GetBatchCount());
  }

  void ExpectRepairs(uint64_t count) {
    world.RunFor(60s);
    EXPECT_EQ(GetStatus().copies_repaired(), count);
    EXPECT_EQ(GetStatus().quarantined_copies(), 0);
    ExpectConsistent();
    EXPECT_EQ(Restart(), CountShardRanges());
  }

  size_t CountShardRanges() const {
    std::set<uint64_t> ranges;
    for (const auto& [fid, object] : shard.objects) ranges.insert(GetDigestRange(fid));
    return ranges.size();
  }
};

TEST_F(InventoryTest, RestartReadsOneRecordForEachRange) { EXPECT_EQ(Restart(), kRangeCount); }

TEST_F(InventoryTest, ShardWithoutDigestsIsComparedRecordByRecord) {
  shard.has_digests = false;
  EXPECT_EQ(Restart(), 2 * kRangeCount * kObjectsPerRange);
}

TEST_F(InventoryTest, OldDiskReadsOnlyTheRangesThatHaveChanged) {
  world.RunFor(2s);
  const sim::DiskImage old_image = nodes[0]->GetDisk().TakeImage();
  Archive({{GetNumber(3, 4095), kSize}, {GetNumber(kRangeCount + 5), kSize}});
  EXPECT_EQ(Restart([&](sim::DiskImage& image) { image = old_image; }), kRangeCount + 1 + 2 * kObjectsPerRange + 2);
  ExpectRepairs(2);
}

TEST_F(InventoryTest, EmptyDiskGetsAllCopies) {
  Restart([](sim::DiskImage& image) { image = {}; });
  ExpectRepairs(kRangeCount * kObjectsPerRange);
}

TEST_F(InventoryTest, RemovedVolumeIsFoundBeforeTheComparisonEnds) {
  Restart([](sim::DiskImage& image) {
    std::erase_if(image.files, [](const auto& file) { return file.first.starts_with("volumes/"); });
  });
  EXPECT_EQ(GetStatus().pending_repairs(), kRangeCount * kObjectsPerRange);
  ExpectRepairs(kRangeCount * kObjectsPerRange);
}

TEST_F(InventoryTest, RecordsThatTheCatalogHasLostBehindItsDigestsAreFound) {
  const Fid fid = MakeObjectId(GetNumber(7)).fid;
  Restart([&](sim::DiskImage& image) {
    EraseRecords(image, MakeRecordKey(Catalog::kCopyPrefix, fid), MakeRecordKey(Catalog::kCopyPrefix, fid + 2));
  });
  world.RunFor(20s);
  EXPECT_EQ(GetStatus().copies_repaired(), 2);
  EXPECT_EQ(Read(kFirstNode, {GetNumber(7), GetNumber(7, 1)}), pb::OK);
}

TEST_F(InventoryTest, CatalogFromBeforeTheDigestsIsMigratedWithoutReadingObjects) {
  EXPECT_EQ(Restart([](sim::DiskImage& image) {
              EraseRecords(image, "D", "E");
              EraseRecords(image, "d", MakeRecordKey('d', GetDigestRange(MakeObjectId(GetNumber(9)).fid)));
            }),
            kRangeCount);
}

TEST_F(InventoryTest, UnnamedRangeIsQuarantinedAndReleasedWhenItIsNamedAgain) {
  nodes[0]->GetEnvironment().config.purge_delay = 1h;
  const std::map<Fid, pb::ArchiveObject> objects = shard.objects;
  nodes[1]->Crash();
  for (uint64_t index = 0; index < kObjectsPerRange; ++index) {
    const Fid fid = MakeObjectId(GetNumber(kRangeCount, index)).fid;
    shard.objects.erase(fid);
    shard.garbage.insert(fid);
  }
  Restart();
  EXPECT_EQ(GetStatus().quarantined_copies(), kObjectsPerRange);
  shard.objects = objects;
  EXPECT_EQ(Restart(), kRangeCount + kObjectsPerRange);
  EXPECT_EQ(GetStatus().quarantined_copies(), 0);
}

TEST_F(InventoryTest, OutdatedLocationInTheShardIsCorrected) {
  shard.objects.begin()->second.mutable_locations(0)->set_offset(1);
  EXPECT_EQ(Restart(), kRangeCount + 2 * kObjectsPerRange);
  ExpectRepairs(0);
}

TEST_F(InventoryTest, OneRangeIsEnoughToNameASoleCopy) {
  for (auto& [fid, object] : shard.objects) {
    if (fid >= MakeObjectId(GetNumber(5)).fid) object.mutable_locations()->RemoveLast();
  }
  EXPECT_EQ(Restart(), kRangeCount + kObjectsPerRange);
  EXPECT_EQ(GetDigestRange(GetStatus().sole_copy_fid()), GetDigestRange(MakeObjectId(GetNumber(5)).fid));
}

// The shard's pages have 8 ranges, and the node's 1,024.
TEST_F(InventoryTest, MoreOwnRangesThanAPageHasAreAllCompared) {
  nodes[0]->GetEnvironment().config.purge_delay = 1h;
  ObjectSizes sizes;
  for (uint64_t range = 100; range < 1300; ++range) sizes[GetNumber(range)] = 1;
  ASSERT_TRUE(RunOnMover(WriteCopies(kFirstNode, sizes)).ok());
  for (const auto& [number, size] : sizes) shard.garbage.insert(MakeObjectId(number).fid);
  Restart();
  EXPECT_EQ(GetStatus().quarantined_copies(), sizes.size());
}

}  // namespace
}  // namespace firn
