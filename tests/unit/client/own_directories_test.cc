#include "client/own_directories.h"

#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class OwnDirectoriesTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    directory_ = Run(first_, first_->CreateDirectory(root_, kRootFid, "own", 0755))->fid();
  }

  ErrorCode LookUp(const std::string& name) { return Run(first_, first_->Lookup(root_, directory_, name)).code(); }
  void AddName(Host& host, const std::string& name) {
    EXPECT_OK(Run(host, host->CreateSymlink(root_, directory_, name, "target")));
  }

  Fid directory_ = 0;
};

TEST_F(OwnDirectoriesTest, LookupsBeforeCreatesOnlyRenewTheLease) {
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(LookUp(std::to_string(index)), pb::NOT_FOUND);
    AddName(first_, std::to_string(index));
    world_.RunFor(100ms);
  }
  EXPECT_LT(first_.request_counts[methods::kLookup.id], 10);
  EXPECT_EQ(LookUp("0"), pb::OK);
}

TEST_F(OwnDirectoriesTest, FindsANameThatAnotherClientAddedFirst) {
  AddName(second_, "other");
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  EXPECT_EQ(LookUp("other"), pb::OK);
}

TEST_F(OwnDirectoriesTest, FindsANameThatAnotherClientAddedAfterOwnChanges) {
  EXPECT_EQ(LookUp("own"), pb::NOT_FOUND);
  AddName(first_, "own");
  AddName(second_, "other");
  EXPECT_EQ(LookUp("other"), pb::OK);
}

TEST_F(OwnDirectoriesTest, FindsANameThatAnotherClientAddedBetweenTwoLeases) {
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  world_.RunFor(config_.lease_duration + 100ms);
  AddName(second_, "other");
  EXPECT_EQ(LookUp("absent"), pb::NOT_FOUND);
  EXPECT_EQ(LookUp("other"), pb::OK);
}

TEST_F(OwnDirectoriesTest, NameThatIsSentDuringTheFirstLookupOfAnOldDirectoryIsKept) {
  const auto is_absent = [](Fid directory, Duration lease_duration) -> Task<bool> {
    OwnDirectories directories(lease_duration);
    directories.Add(directory, 1);
    co_await Sleep(2 * lease_duration);
    pb::Mutation mutation;
    mutation.mutable_create()->set_parent(directory);
    mutation.mutable_create()->set_name("sent");
    directories.RecordMutation(mutation);
    directories.RecordGrant(directory, /*is_empty=*/true, GetNow() + lease_duration);
    co_return directories.IsAbsent(directory, "sent");
  };
  EXPECT_FALSE(Run(first_, is_absent(directory_, config_.lease_duration)));
}

TEST_F(OwnDirectoriesTest, FindsNamesThatItMovedThereFromAnyShard) {
  for (ShardId shard = kFirstShard; shard < kFirstShard + config_.shard_count; ++shard) {
    const std::string name = std::to_string(shard);
    directory_ = Run(first_, first_->CreateDirectory(root_, kRootFid, "target" + name, 0755, shard))->fid();
    EXPECT_EQ(LookUp(name), pb::NOT_FOUND);
    CreateFile(first_, name);
    EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, name, directory_, name)));
    EXPECT_EQ(LookUp(name), pb::OK);
  }
}

}  // namespace
}  // namespace firn
