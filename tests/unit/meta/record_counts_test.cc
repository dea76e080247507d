#include "meta/state/record_counts.h"

#include "meta/state/layout.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

// An archived file of 40 bytes, in four extents with a chunk each.
class RecordCountsTest : public StateMachineFixture {
 protected:
  RecordCountsTest() {
    pb::Command command = MakeRequest();
    pb::CommitWrite& commit = *command.mutable_mutate()->mutable_mutation()->mutable_commit_write();
    commit.set_fid(fid);
    for (uint64_t index = 0; index < 4; ++index) {
      pb::Extent& extent = *commit.add_extents();
      *extent.mutable_chunk() = ChunkId{fid, last_index, index + 1}.ToProto();
      extent.set_offset(10 * index);
      extent.set_length(10);
    }
    EXPECT_EQ(Apply(command).error(), pb::OK);
    ShardState state(kFirstShard, store);
    state.BeginEntry(++last_index, 0, command_version);
    pb::Inode inode = *state.GetInode(fid);
    inode.mutable_hsm()->mutable_object()->add_locations()->set_node(1);
    state.PutInode(inode);
    WriteBatch batch;
    state.FinishEntry(batch);
    machine.Reload();
  }

  ErrorCode VerifyStore() const {
    pb::RecordCounts counts;
    store.Scan("\x01", "", [&](std::string_view key, std::string_view value) {
      CountRecord(key, value, counts);
      return true;
    });
    return VerifyRecordCounts(kFirstShard, machine.GetState().header().SerializeAsString(), counts).code();
  }

  void DeleteLastRecord(Table table) {
    std::string last_key;
    machine.GetState().ScanPrefix(MakeKey(table), [&](std::string_view key, std::string_view /*value*/) {
      last_key = key;
      return true;
    });
    WriteBatch batch;
    batch.Delete(last_key);
    store.Write(batch);
  }

  const Fid fid = Create(kRootFid, "file");
};

TEST_F(RecordCountsTest, StoreWithReplacedAndRemovedNamesIsComplete) {
  pb::Rename rename;
  rename.set_source_parent(kRootFid);
  rename.set_target_parent(kRootFid);
  Create(kRootFid, "source");
  *rename.mutable_source() = GetEntry(kRootFid, "source");
  *rename.mutable_target() = GetEntry(kRootFid, "file");
  ASSERT_EQ(Apply(MakeRequest(PlanRename(rename))).error(), pb::OK);
  EXPECT_EQ(machine.GetState().header().min_entry_count(), 1);
  EXPECT_EQ(VerifyStore(), pb::OK);
}

TEST_F(RecordCountsTest, LayoutWithoutItsLastExtentIsAnErrorAndNoHole) {
  DeleteLastRecord(Table::kExtent);
  for (const uint64_t offset : {0, 5, 25, 35}) {
    EXPECT_EQ(ReadLayout(machine.GetState(), GetInode(fid), offset, 100).code(), pb::CORRUPTED) << offset;
  }
}

class MissingRecordTest : public RecordCountsTest, public testing::WithParamInterface<Table> {};

TEST_P(MissingRecordTest, IsDetected) {
  ASSERT_EQ(VerifyStore(), pb::OK);
  DeleteLastRecord(GetParam());
  EXPECT_EQ(VerifyStore(), pb::CORRUPTED);
}

INSTANTIATE_TEST_SUITE_P(Tables, MissingRecordTest,
                         testing::Values(Table::kInode, Table::kEntry, Table::kExtent, Table::kChunk,
                                         Table::kGroupChunk, Table::kDigest));

}  // namespace
}  // namespace firn::meta
