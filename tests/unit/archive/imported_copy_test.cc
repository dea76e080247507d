#include "archive/imported_volume.h"
#include "common/checksum.h"
#include "unit/archive/archive_cluster.h"

namespace firn {
namespace {

// One object that was imported without a checksum, with a copy on each node.
class ImportedCopyTest : public ArchiveTest {
 protected:
  static constexpr uint64_t kSize = 1000;

  void SetUp() override {
    *object.mutable_id() = MakeObjectId(1).ToProto();
    object.set_size(kSize);
    object.set_checksum(kUnknownChecksum);
    for (const NodeId node : {kFirstNode, kSecondNode}) {
      sim::Process& process = world.GetNode(node);
      ASSERT_TRUE(world.Run(process, WriteImportedVolume(process.GetDisk(), 5, MakeContent(1, kSize))).ok());
      pb::ArchiveLocation& location = *object.add_locations();
      location.set_node(node);
      location.set_volume(MakeImportedVolumeId(node, 5, /*is_synthetic=*/false));
    }
    for (const NodeId node : {kFirstNode, kSecondNode}) ASSERT_EQ(Confirm(node, 1), pb::OK);
  }

  pb::ArchiveObject& object = shard.objects[MakeObjectId(1).fid];
};

TEST_F(ImportedCopyTest, ScrubbingAcceptsAnUnknownChecksum) {
  world.RunFor(70s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bytes_scrubbed(), kSize);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bad_copies_found(), 0);
}

TEST_F(ImportedCopyTest, ScrubbingRepairsAgainstTheComputedChecksum) {
  ASSERT_EQ(CorruptStoredBytes(nodes[1]->GetDisk(), MakeContent(1, 16)), 1);
  object.set_checksum(ComputeHash(MakeContent(1, kSize)));
  for (const NodeId node : {kFirstNode, kSecondNode}) ASSERT_EQ(Confirm(node, 1), pb::OK);
  world.RunFor(80s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).bad_copies_found(), 0);
  EXPECT_EQ(GetNodeStatus(kSecondNode).copies_repaired(), 1);
  EXPECT_FALSE(IsImportedVolume(GetLocation(kSecondNode, 1).volume()));
}

}  // namespace
}  // namespace firn
