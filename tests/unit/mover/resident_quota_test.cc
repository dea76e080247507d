// Limits on resident bytes, over several shards and a failover.
#include "admin/usage_report.h"
#include "unit/mover/class_cluster.h"

namespace firn::mover {
namespace {

constexpr uint64_t kFileSize = 64 * kKiB;

class ResidentQuotaTest : public ClassClusterTest {
 protected:
  ErrorCode SetLimit(uint64_t byte_count) {
    pb::SetQuota change;
    change.mutable_account()->set_id(caller.GetCredentials().uid());
    change.set_resident_bytes(byte_count);
    const Status status = world.Run(client->SetQuota(caller, change));
    return status.ok() ? world.Run(WaitForQuotas(client->GetRouter())).code() : status.code();
  }

  ErrorCode TryWrite(Fid fid, uint64_t offset, uint64_t length) {
    const FileHandle handle = world.Run(client->Open(caller, fid, kWriteAccess))->handle;
    const Status status = world.Run(client->Write(handle, offset, std::string(length, 'x')));
    EXPECT_TRUE(world.Run(client->Close(handle)).ok());
    world.RunFor(1s);  // The other shards learn of it.
    return status.code();
  }
};

TEST_F(ResidentQuotaTest, NeedsItsFeatureLevel) {
  config.feature_level = kClassesLevel - 1;
  StartCluster();
  EXPECT_NE(SetLimit(kFileSize), pb::OK);
  EXPECT_EQ(SetLimit(0), pb::OK);
}

TEST_F(ResidentQuotaTest, CountsTheDataOfAllShardsUntilItIsReleased) {
  StartWithDirectories();
  const Files files = CreateFiles(kShardCount, kFileSize);
  const Fid sparse = MakeFile(scratch, "sparse");
  ASSERT_EQ(SetLimit((kShardCount + 1) * kFileSize), pb::OK);
  EXPECT_EQ(TryWrite(sparse, kGiB, kFileSize + 1), pb::QUOTA_EXCEEDED);
  EXPECT_EQ(TryWrite(sparse, kGiB, kFileSize), pb::OK);

  for (sim::Process* node : meta_nodes) {
    node->Restart();
    world.RunFor(10s);
    EXPECT_EQ(TryWrite(sparse, 0, 1), pb::QUOTA_EXCEEDED);
    EXPECT_EQ(TryWrite(sparse, kGiB, kFileSize), pb::OK);
    for (const pb::HsmFile& file : files) {
      EXPECT_EQ(TryWrite(file.fid(), kFileSize, 1), pb::QUOTA_EXCEEDED);
      EXPECT_EQ(TryWrite(file.fid(), 0, kFileSize), pb::OK);
    }
  }

  ArchiveAndRelease({files[0]});
  world.RunFor(1s);
  EXPECT_EQ(TryWrite(sparse, 0, kFileSize), pb::OK);
  EXPECT_EQ(TryWrite(files[0].fid(), 0, 1), pb::QUOTA_EXCEEDED);
  EXPECT_EQ(world.Run(ReadFile(files[0].fid()))->size(), kFileSize);
  ExpectCleanFsck();
}

}  // namespace
}  // namespace firn::mover
