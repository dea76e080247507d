#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

class ShardStateTest : public StateMachineFixture {
 protected:
  // Compares the inodes that `machine` keeps decoded with those of a new reader of the store.
  void ExpectInodesMatchTheStore(const std::vector<Fid>& fids) {
    const ShardState stored(kFirstShard, store);
    for (const Fid fid : fids) {
      const std::optional<pb::Inode> expected = stored.GetInode(fid);
      const std::shared_ptr<const pb::Inode> shared = machine.GetState().GetSharedInode(fid);
      ASSERT_EQ(shared != nullptr, expected.has_value()) << fid;
      if (!expected) continue;
      EXPECT_EQ(shared->DebugString(), expected->DebugString());
      EXPECT_EQ(GetInode(fid).DebugString(), expected->DebugString());
    }
  }
};

TEST_F(ShardStateTest, DecodedInodesFollowChangesAndRemovals) {
  std::vector<Fid> fids{0, kRootFid};
  constexpr int kDirectoryCount = 600;  // More than the cache has slots.
  for (int index = 0; index < kDirectoryCount; ++index) {
    const Fid directory = Create(kRootFid, std::to_string(index), S_IFDIR | 0755);
    const Fid file = Create(directory, "file");
    fids.insert(fids.end(), {directory, file});
    ExpectInodesMatchTheStore({kRootFid, directory, file});
    if (index % 2 == 0) continue;
    ASSERT_EQ(Apply(MakeRequest(PlanRemove(directory, GetEntry(directory, "file")))).error(), pb::OK);
    ASSERT_EQ(Apply(MakeRequest(PlanRemove(kRootFid, GetEntry(kRootFid, std::to_string(index))))).error(), pb::OK);
    ExpectInodesMatchTheStore({kRootFid, directory, file});
  }
  ExpectInodesMatchTheStore(fids);
}

TEST_F(ShardStateTest, ReloadDropsDecodedInodes) {
  const Fid directory = Create(kRootFid, "directory", S_IFDIR | 0755);
  ASSERT_NE(machine.GetState().GetSharedInode(directory), nullptr);
  WriteBatch batch;
  batch.Delete(MakeKey(Table::kInode, directory));
  store.Write(batch);
  machine.Reload();
  EXPECT_EQ(machine.GetState().GetSharedInode(directory), nullptr);
}

}  // namespace
}  // namespace firn::meta
