#include "archive/imported_volume.h"
#include "meta/hsm/transitions.h"
#include "meta/state/inode_encoding.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

class ImportTest : public StateMachineFixture {
 protected:
  pb::Import::File& AddFile(const std::string& name, uint64_t checksum = 7) {
    pb::Import::File& file = *request.add_files();
    file.set_name(name);
    file.set_size(1000);
    file.set_mode(0640);
    file.set_mtime(-1'500'000'001);
    file.set_atime(INT64_MAX);
    file.set_checksum(checksum);
    for (const NodeId node : {7, 8}) {
      pb::ArchiveLocation& location = *file.add_locations();
      location.set_node(node);
      location.set_volume(MakeImportedVolumeId(node, 5, false));
      location.set_offset(uint64_t{node} << 40);
    }
    return file;
  }

  pb::CommandResult Import(uint32_t uid = 0) {
    pb::Command command = MakeRequest(uid);
    request.set_parent(kRootFid);
    *command.mutable_mutate()->mutable_mutation()->mutable_import_files() = std::exchange(request, {});
    return Apply(command);
  }

  pb::Import request;
};

TEST_F(ImportTest, CreatesConsistentStubs) {
  const pb::Import::File file = AddFile("a");
  ASSERT_EQ(Import().error(), pb::OK);
  const pb::Inode inode = GetInode(GetEntry(kRootFid, "a").fid());
  EXPECT_EQ(inode.attributes().mode(), S_IFREG | 0640);
  EXPECT_EQ(inode.attributes().mtime(), file.mtime());
  EXPECT_EQ(inode.attributes().atime(), file.atime());
  EXPECT_EQ(inode.released_length(), file.size());
  EXPECT_EQ(inode.hsm().object().locations(1).offset(), file.locations(1).offset());
  EXPECT_TRUE(hsm::FindInconsistencies(machine.GetState(), inode).empty());
  EXPECT_EQ(machine.GetState().header().counters().archive_objects(), 1);
}

TEST_F(ImportTest, NeverReplacesAName) {
  const Fid own_fid = Create(kRootFid, "b");
  for (const char* name : {"a", "b", "c", "c"}) AddFile(name);
  AddFile("c", 8);
  const pb::MutateResponse response = Import().mutate();
  std::vector<std::pair<ErrorCode, Fid>> results;
  for (const pb::ItemResult& item : response.items()) results.emplace_back(item.error(), item.fid());
  const Fid fid = GetEntry(kRootFid, "c").fid();
  const decltype(results) expected{{pb::OK, GetEntry(kRootFid, "a").fid()},
                                   {pb::ALREADY_EXISTS, 0},
                                   {pb::OK, fid},
                                   {pb::ALREADY_EXISTS, fid},
                                   {pb::ALREADY_EXISTS, 0}};
  EXPECT_EQ(results, expected);
  AddFile("b");
  EXPECT_EQ(Import().mutate().items(0).error(), pb::ALREADY_EXISTS);
  EXPECT_EQ(GetEntry(kRootFid, "b").fid(), own_fid);
  EXPECT_EQ(machine.GetState().header().counters().files(), 3);
}

TEST_F(ImportTest, RefusesAWholeRequest) {
  AddFile("a");
  EXPECT_EQ(Import(/*uid=*/1000).error(), pb::NOT_PERMITTED);
  AddFile("a");
  AddFile("b").mutable_locations(0)->set_volume(1);  // One of Firn's own volumes.
  EXPECT_EQ(Import().error(), pb::INVALID_ARGUMENT);
  EXPECT_EQ(GetEntry(kRootFid, "a").fid(), 0U);
}

TEST_F(ImportTest, OnlyAnIdleStubIsStoredCompactlyAndNoFieldIsLost) {
  pb::Inode inode = DecodeInode(EncodeImportedStub(AddFile("a"), kRootFid, 1));
  inode.mutable_hsm()->mutable_object()->mutable_id()->set_action_id(4);
  inode.set_min_write_epoch(9);
  EXPECT_LT(EncodeInode(inode).size(), inode.ByteSizeLong());
  EXPECT_EQ(DecodeInode(EncodeInode(inode)).SerializeAsString(), inode.SerializeAsString());
  inode.set_extent_count(1);
  EXPECT_EQ(EncodeInode(inode), inode.SerializeAsString());
}

}  // namespace
}  // namespace firn::meta
