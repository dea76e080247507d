#include <random>

#include "meta/state/inode_encoding.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

constexpr Account kUser{pb::ACCOUNT_USER, 7};

class UsageTest : public StateMachineFixture {
 protected:
  void CountInodes(uint32_t count = UINT32_MAX) {
    pb::Command command;
    command.mutable_quota()->set_count_inodes(count);
    Apply(command);
  }

  ErrorCode Mutate(FunctionRef<void(pb::Mutation&)> fill, uint32_t uid = 0) {
    pb::Command command = MakeRequest(uid);
    fill(*command.mutable_mutate()->mutable_mutation());
    return Apply(command).error();
  }

  ErrorCode SetLimits(const Account& account, uint64_t files, uint64_t bytes, uint32_t uid = 0) {
    pb::SetQuota change;
    *change.mutable_account() = account.ToProto();
    change.set_files(files);
    change.set_bytes(bytes);
    return Mutate([&](pb::Mutation& mutation) { *mutation.mutable_set_quota() = change; }, uid);
  }

  ErrorCode Resize(Fid fid, uint64_t size) {
    return Mutate([&](pb::Mutation& mutation) {
      mutation.mutable_set_attributes()->set_fid(fid);
      mutation.mutable_set_attributes()->set_size(size);
    });
  }

  ErrorCode ChangeOwner(Fid fid, uint32_t uid) {
    return Mutate([&](pb::Mutation& mutation) {
      mutation.mutable_set_attributes()->set_fid(fid);
      mutation.mutable_set_attributes()->set_uid(uid);
    });
  }

  ErrorCode MakeProject(Fid directory, uint32_t uid = 0) {
    pb::SetProject change;
    change.set_directory(directory);
    change.set_is_project(true);
    return Mutate([&](pb::Mutation& mutation) { *mutation.mutable_set_project() = change; }, uid);
  }

  ErrorCode Unlink(const std::string& name) {
    return Apply(MakeRequest(PlanRemove(kRootFid, GetEntry(kRootFid, name)))).error();
  }

  const UsageTable& GetTable() const { return machine.GetState().usage(); }

  absl::btree_map<Account, Usage> ScanUsage() const {
    absl::btree_map<Account, Usage> accounts;
    machine.GetState().ScanPrefix(MakeKey(Table::kInode), [&](std::string_view key, std::string_view /*value*/) {
      const pb::Attributes inode = GetInode(GetKeyInteger(key, 0)).attributes();
      if (inode.link_count() == 0) return true;
      const Usage usage{1, static_cast<int64_t>(inode.size())};
      accounts[{pb::ACCOUNT_USER, inode.uid()}] += usage;
      accounts[{pb::ACCOUNT_GROUP, inode.gid()}] += usage;
      return true;
    });
    return accounts;
  }
};

TEST_F(UsageTest, EntriesBeforeTheCountStoreNoUsage) {
  ASSERT_EQ(Resize(Create(kRootFid, "a"), 100), pb::OK);
  EXPECT_FALSE(machine.GetState().header().has_usage());
  EXPECT_TRUE(GetTable().GetAccounts().empty());
}

// More owners than the header holds change on both sides of the cursor, and the replica restarts at any entry.
TEST_F(UsageTest, CountIsExactBesideChangesAndRestarts) {
  constexpr int kNameCount = 200;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  const auto change_random_file = [&] {
    const std::string name = std::to_string(random() % kNameCount);
    const Fid fid = GetEntry(kRootFid, name).fid();
    const uint64_t choice = random() % 4;
    if (fid == 0) {
      Create(kRootFid, name, S_IFREG | 0644, random() % 30);
    } else {
      ASSERT_EQ(choice == 0   ? Unlink(name)
                : choice == 1 ? ChangeOwner(fid, random() % 30)
                              : Resize(fid, random()),
                pb::OK);
    }
    if (random() % 8 == 0) machine.Reload();
  };
  for (int count = 0; count < 3 * kNameCount; ++count) change_random_file();
  int step_count = 0;
  for (; !GetTable().IsCountComplete(); ++step_count) {
    CountInodes(5);
    for (int count = 0; count < 8; ++count) change_random_file();
  }
  EXPECT_GT(step_count, kNameCount / 10);
  for (int count = 0; count < kNameCount; ++count) {
    ASSERT_EQ(GetTable().GetAccounts(), ScanUsage());
    change_random_file();
  }
}

TEST_F(UsageTest, FewOwnersNeedNoRecordBesideTheHeader) {
  CountInodes();
  for (uint32_t index = 0; index < 100; ++index) Create(kRootFid, std::to_string(index), S_IFREG | 0644, index % 8);
  machine.GetState().ScanPrefix(MakeKey(Table::kUsage), [](std::string_view /*key*/, std::string_view /*value*/) {
    ADD_FAILURE() << "the store has a usage record";
    return false;
  });
  EXPECT_EQ(GetTable().GetAccounts(), ScanUsage());
}

TEST_F(UsageTest, OnlyGrowthBeyondALimitIsRefused) {
  CountInodes();
  const Fid fid = Create(kRootFid, "a", S_IFREG | 0644, kUser.id);
  ASSERT_EQ(SetLimits(kUser, 1, 100), pb::OK);
  EXPECT_EQ(Apply(MakeRequest(PlanCreation(kRootFid, "b", S_IFDIR, kUser.id), kUser.id)).error(), pb::QUOTA_EXCEEDED);
  EXPECT_EQ(Apply(MakeRequest(PlanCreation(kRootFid, "a", S_IFDIR, kUser.id), kUser.id)).error(), pb::ALREADY_EXISTS);
  EXPECT_EQ(Resize(fid, 101), pb::QUOTA_EXCEEDED);
  EXPECT_EQ(Resize(fid, 100), pb::OK);
  EXPECT_EQ(ChangeOwner(Create(kRootFid, "c"), kUser.id), pb::QUOTA_EXCEEDED);

  ASSERT_EQ(SetLimits(kUser, 1, 10), pb::OK);
  machine.Reload();
  EXPECT_EQ(Resize(fid, 50), pb::OK);
  EXPECT_EQ(Resize(fid, 51), pb::QUOTA_EXCEEDED);
  EXPECT_EQ(ChangeOwner(fid, kUser.id), pb::OK);
  EXPECT_EQ(Unlink("a"), pb::OK);
  EXPECT_EQ(GetTable().GetUsage(kUser), Usage());
}

TEST_F(UsageTest, AnOrphanThatGrowsIsChargedUntilItIsCollected) {
  CountInodes();
  const Fid fid = Create(kRootFid, "a", S_IFREG | 0644, kUser.id);
  ASSERT_EQ(SetLimits(kUser, 0, 100), pb::OK);
  ASSERT_EQ(Resize(fid, 60), pb::OK);
  ASSERT_EQ(Unlink("a"), pb::OK);
  EXPECT_EQ(Resize(fid, 101), pb::QUOTA_EXCEEDED);
  EXPECT_EQ(Resize(fid, 100), pb::OK);
  EXPECT_EQ(GetTable().GetUsage(kUser), (Usage{1, 100}));
  pb::Command command;
  command.mutable_collect_orphans()->add_fids(fid);
  Apply(command);
  EXPECT_EQ(GetTable().GetUsage(kUser), Usage());
}

TEST_F(UsageTest, OnlyTheSuperuserChangesLimitsAndProjects) {
  EXPECT_EQ(SetLimits(kUser, 1, 1, kUser.id), pb::NOT_PERMITTED);
  EXPECT_EQ(MakeProject(Create(kRootFid, "a", S_IFDIR | 0755, kUser.id), kUser.id), pb::NOT_PERMITTED);
}

TEST_F(UsageTest, ACreateThatWasPlannedBeforeTheProjectJoinsIt) {
  const Fid directory = Create(kRootFid, "a", S_IFDIR | 0755);
  const Result<Plan> plan = PlanCreation(directory, "b", S_IFREG | 0644);
  ASSERT_EQ(MakeProject(directory), pb::OK);
  EXPECT_EQ(Apply(MakeRequest(plan)).mutate().attributes().project(), directory);
}

TEST_F(UsageTest, AStubKeepsItsProjectAndItsCompactForm) {
  pb::Import::File file;
  file.set_uid(3);
  file.set_size(1000);
  file.add_locations()->set_node(1);
  const std::string stub = EncodeImportedStub(file, /*parent=*/0, /*ctime=*/1, kRootFid);
  EXPECT_EQ(DecodeInode(stub).attributes().project(), kRootFid);
  EXPECT_EQ(EncodeInode(DecodeInode(stub)), stub);
  EXPECT_EQ(DecodeCharge(stub), (Charge{{3, 0, kRootFid}, {1, 1000}}));
}

}  // namespace
}  // namespace firn::meta
