#include "archive/redundancy.h"

#include "archive/evacuation.h"
#include "archive/imported_volume.h"
#include "unit/archive/spool_cluster.h"

namespace firn {
namespace {

// The archive nodes have the ids 1, 2 and so on, and all are in use.
pb::ClusterMap MakeMap(const std::vector<std::string>& domains) {
  pb::ClusterMap map;
  map.set_archive_placement_version(1);
  for (const std::string& domain : domains) {
    pb::MapNode& node = *map.add_nodes();
    node.set_id(map.nodes_size());
    node.set_role(kArchiveRole);
    node.set_domain(domain);
    map.add_archive_nodes(node.id());
  }
  return map;
}

pb::ArchiveObject MakeObject(const std::vector<NodeId>& nodes, bool is_imported) {
  pb::ArchiveObject object;
  for (const NodeId node : nodes) {
    pb::ArchiveLocation& location = *object.add_locations();
    location.set_node(node);
    location.set_volume(is_imported ? MakeImportedVolumeId(node, 5, /*is_synthetic=*/false) : 5);
  }
  return object;
}

// By the node that acts, the result of FindReplacedNode.
using Takeovers = std::map<NodeId, NodeId>;
Takeovers ListTakeovers(const pb::ClusterMap& map, const pb::ArchiveObject& object) {
  Takeovers takeovers;
  for (const NodeId node : map.archive_nodes()) {
    if (const std::optional<NodeId> replaced = FindReplacedNode(map, object, node, {})) takeovers[node] = *replaced;
  }
  return takeovers;
}

TEST(RedundancyTest, OnlyAnObjectAsItWasImportedIsExempt) {
  const pb::ClusterMap map = MakeMap({"a", "a", "b"});
  for (const bool is_imported : {false, true}) {
    for (const auto& [nodes, fault] :
         std::map<std::vector<NodeId>, RedundancyFault>{{{1}, RedundancyFault::kSingleCopy},
                                                        {{1, 2}, RedundancyFault::kSharedDomain},
                                                        {{1, 3}, RedundancyFault::kNone}}) {
      const pb::ArchiveObject object = MakeObject(nodes, is_imported);
      EXPECT_EQ(FindRedundancyFault(map, object), is_imported ? RedundancyFault::kNone : fault);
      EXPECT_EQ(FindRedundancyFault(map, object, /*retires_imports=*/true), fault);
    }
  }
}

TEST(RedundancyTest, ObjectLacksNothingThatTheClusterCannotGive) {
  EXPECT_EQ(FindRedundancyFault(MakeMap({"a"}), MakeObject({1}, false)), RedundancyFault::kNone);
  EXPECT_EQ(FindRedundancyFault(MakeMap({"a", "a", "a"}), MakeObject({1, 2}, false)), RedundancyFault::kNone);
}

TEST(RedundancyTest, NodeOfAnotherDomainTakesOneOfTwoCopiesInOneDomain) {
  EXPECT_EQ(ListTakeovers(MakeMap({"a", "a", "a", "b"}), MakeObject({1, 2}, false)), (Takeovers{{4, 1}}));
}

TEST(RedundancyTest, LeavingNodeKeepsAnOnlyCopyUntilASecondOneIsAdded) {
  pb::ClusterMap map = MakeMap({"a", "b", "c"});
  map.mutable_archive_nodes()->RemoveLast();
  const Takeovers additions = ListTakeovers(map, MakeObject({3}, true));
  ASSERT_EQ(additions.size(), 1);
  const auto [first_node, replaced_node] = *additions.begin();
  EXPECT_EQ(replaced_node, 0);
  EXPECT_EQ(ListTakeovers(map, MakeObject({3, first_node}, true)), (Takeovers{{3 - first_node, 3}}));
}

// One object that was imported with one location, on the first node.
class SoleImportTest : public SpoolTest {
 protected:
  static constexpr VolumeId kVolume = MakeImportedVolumeId(kFirstNode, 5, /*is_synthetic=*/false);

  void SetUp() override {
    const std::string content = MakeContent(1, 1000);
    ASSERT_TRUE(world.Run(*nodes[0], WriteImportedVolume(nodes[0]->GetDisk(), 5, content)).ok());
    object.mutable_id()->set_fid(MakeObjectId(1).fid);
    object.set_size(content.size());
    object.set_checksum(ComputeHash(content));
    object.add_locations()->set_node(kFirstNode);
    object.mutable_locations(0)->set_volume(kVolume);
    ASSERT_EQ(Confirm(kFirstNode, 1), pb::OK);
  }

  bool IsRetiring() { return GetNodeStatus(kFirstNode).volumes_to_repack() > 0; }

  pb::ArchiveObject& object = shard.objects[MakeObjectId(1).fid];
};

TEST_F(SoleImportTest, RetirementWaitsForTheSecondCopyAndForTheUpload) {
  world.RunFor(1min);
  ASSERT_EQ(object.locations_size(), 1);
  nodes[1]->Crash();
  GetStore().GetConditions().is_down = true;
  RetireVolumeOf(1);
  world.RunFor(1min);
  EXPECT_EQ(object.locations(0).volume(), kVolume);

  nodes[1]->Start();
  world.RunFor(1min);
  ASSERT_EQ(object.locations_size(), 2);
  EXPECT_NE(object.locations(0).volume(), kVolume);
  EXPECT_TRUE(IsRetiring());

  GetStore().GetConditions() = {};
  world.RunFor(1min);
  EXPECT_FALSE(IsRetiring());
  for (const NodeId node : {kFirstNode, kSecondNode}) EXPECT_EQ(Confirm(node, 1), pb::OK);
}

TEST_F(SoleImportTest, RetirementOfADamagedCopyFails) {
  ASSERT_EQ(CorruptStoredBytes(nodes[0]->GetDisk(), MakeContent(1, 16)), 1);
  RetireVolumeOf(1);
  world.RunFor(30s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).volumes_with_repack_error(), 1);
}

TEST_F(SoleImportTest, RetirementFailsIfTheOtherNodeHasNoSpace) {
  nodes[1]->GetDisk().GetConditions().capacity_bytes = 1000;
  world.RunFor(20s);
  RetireVolumeOf(1);
  world.RunFor(30s);
  EXPECT_EQ(GetNodeStatus(kFirstNode).volumes_with_repack_error(), 1);
  EXPECT_EQ(object.locations(0).volume(), kVolume);
}

// Version 0.4.0 has left such objects.
TEST_F(SoleImportTest, OnlyCopyInAnOwnVolumeGetsASecond) {
  RetireVolumeOf(1);
  world.RunFor(1min);
  nodes[1]->Crash();
  object.mutable_locations()->DeleteSubrange(1, object.locations_size() - 1);
  GetStore(1).GetObjects().clear();
  RestartWithImage(*nodes[1], {});
  world.RunFor(1min);
  EXPECT_EQ(object.locations_size(), 2);
}

TEST_F(SoleImportTest, ImportedCopyCountsOnlyWhileTheObjectNamesIt) {
  const pb::ArchiveObject imported_object = object;
  object.mutable_locations(0)->set_node(kSecondNode);
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::NOT_FOUND);
  object = imported_object;
  EXPECT_EQ(Confirm(kFirstNode, 1), pb::OK);
}

}  // namespace
}  // namespace firn
