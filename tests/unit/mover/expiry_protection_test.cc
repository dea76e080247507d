// What keeps a file from expiring, and what restarts its period.
#include "client/deleted_name_reader.h"
#include "unit/mover/class_cluster.h"

namespace firn::mover {
namespace {

constexpr uint32_t kOwnerUid = 1001;
constexpr uint32_t kReaderUid = 1002;
constexpr Duration kPinDuration = 5min;

class ExpiryProtectionTest : public ClassClusterTest {
 protected:
  void SetUp() override {
    config.feature_level = kFormat5Level;
    config.fast_tier_capacity = kGiB;
    StartWithDirectories();
    caller = Caller(kOwnerUid, kOwnerUid);
  }

  static pb::HsmFile MakeRequestFile(Fid fid, Duration pin_duration = 0s) {
    pb::HsmFile file;
    file.set_fid(fid);
    file.set_pin_duration_ms(ToMilliseconds(pin_duration));
    return file;
  }

  void RunRequestAs(uint32_t uid, pb::HsmVerb verb, const pb::HsmFile& file) {
    const Caller previous_caller = std::exchange(caller, Caller(uid, uid));
    EXPECT_EQ(RunRequest(verb, {file}), pb::OK);
    caller = previous_caller;
  }

  // Both are for the entries of /scratch.
  pb::DeletedName FindDeletedName(Fid fid) {
    pb::ListDeletedRequest filter;
    filter.set_fid(fid);
    DeletedNameReader reader(client->GetRouter(), {scratch}, filter);
    return world.Run(reader.ReadNext())->at(0).at(0);
  }
  Fid Undelete(const pb::DeletedName& name) {
    pb::Undelete request;
    request.set_parent(scratch);
    request.set_type(name.attributes().mode() & S_IFMT);
    *request.mutable_id() = name.id();
    return world.Run(client->Undelete(caller, {request}, /*keeps_parent_mtime=*/false)).at(0).fid();
  }

  // Expects `names` to stay for a whole period from now, and then to expire.
  void ExpectRestartedPeriod(Fid directory, std::initializer_list<std::string_view> names) {
    world.RunFor(kPeriod);
    for (const std::string_view name : names) EXPECT_TRUE(HasName(directory, name)) << name;
    world.RunFor(kExpiryTime - kPeriod);
    for (const std::string_view name : names) EXPECT_FALSE(HasName(directory, name)) << name;
  }
};

TEST_F(ExpiryProtectionTest, PinsSpareAFileAcrossReleases) {
  for (const auto& [name, uid] : {std::pair("own", kOwnerUid), {"foreign", kReaderUid}, {"by_root", kReaderUid}}) {
    const Fid fid = MakeFile(scratch, name, "content");
    RunRequestAs(uid, pb::HSM_RESTORE, MakeRequestFile(fid, kPinDuration));
    ArchiveAndRelease({MakeRequestFile(fid)});
    RunRequestAs(std::string_view(name) == "by_root" ? 0 : kOwnerUid, pb::HSM_RELEASE, MakeRequestFile(fid));
  }
  EXPECT_EQ(SumCounter(&pb::ShardCounters::pinned_bytes), std::ssize(std::string_view("content")));
  ApplyExpiry();
  world.RunFor(3 * kExpiryTime);
  for (const char* name : {"own", "foreign", "by_root"}) EXPECT_TRUE(HasName(scratch, name)) << name;
  world.RunFor(kPinDuration);
  for (const char* name : {"own", "foreign", "by_root"}) EXPECT_FALSE(HasName(scratch, name)) << name;
  ExpectCleanFsck();
}

TEST_F(ExpiryProtectionTest, StepOfTheClocksThatEndsAPinRestartsThePeriod) {
  RunRequestAs(kReaderUid, pb::HSM_RESTORE, MakeRequestFile(MakeFile(scratch, "file", "content"), kPinDuration));
  ApplyExpiry();
  world.RunFor(2 * kExpiryTime);
  for (sim::Process* node : meta_nodes) node->JumpWallClock(1000h);
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "file"));
  world.RunFor(kPinDuration);
  EXPECT_FALSE(HasName(scratch, "file"));
}

TEST_F(ExpiryProtectionTest, FlagOfAUserSparesAFileBeforeAndAfterRootHasSetIt) {
  pb::HsmFile later_file = MakeRequestFile(MakeFile(scratch, "later", "content"));
  later_file.set_set_flags(pb::HSM_NO_ARCHIVE);
  for (const uint32_t uid : {0U, kOwnerUid}) RunRequestAs(uid, pb::HSM_CHANGE_FLAGS, later_file);
  pb::HsmFile file = MakeRequestFile(MakeFile(scratch, "file", "content"));
  file.set_set_flags(pb::HSM_NO_ARCHIVE);
  for (const uint32_t uid : {kOwnerUid, 0U, 0U}) RunRequestAs(uid, pb::HSM_CHANGE_FLAGS, file);
  ApplyExpiry();
  world.RunFor(2 * kExpiryTime);
  file.clear_set_flags();
  file.set_clear_flags(pb::HSM_NO_ARCHIVE);
  RunRequestAs(0, pb::HSM_CHANGE_FLAGS, file);
  ExpectRestartedPeriod(scratch, {"file"});
  EXPECT_TRUE(HasName(scratch, "later"));
}

TEST_F(ExpiryProtectionTest, RestoreRestartsThePeriodOfAFileWithoutReleasedData) {
  const Files released_files = {MakeRequestFile(MakeFile(scratch, "empty")),
                                MakeRequestFile(MakeFile(scratch, "hole"))};
  pb::SetAttributes growth;
  growth.set_fid(released_files[1].fid());
  growth.set_size(kMiB);
  ASSERT_TRUE(world.Run(client->SetAttributes(caller, growth)).ok());
  ArchiveAndRelease(released_files);
  const pb::HsmFile resident_file = MakeRequestFile(MakeFile(scratch, "resident", "content"));
  ApplyExpiry();
  world.RunFor(kPeriod - 5s);
  ASSERT_EQ(RunRequest(pb::HSM_RESTORE, released_files), pb::OK);
  ASSERT_EQ(RunRequest(pb::HSM_RESTORE, {resident_file}), pb::OK);
  world.RunFor(kPeriod - 5s);
  for (const char* name : {"empty", "hole", "resident"}) EXPECT_TRUE(HasName(scratch, name)) << name;
  world.RunFor(kExpiryTime);
  for (const char* name : {"empty", "hole", "resident"}) EXPECT_FALSE(HasName(scratch, name)) << name;
}

TEST_F(ExpiryProtectionTest, ChangeOfAnotherOptionOfTheClassRestartsThePeriod) {
  MakeFile(scratch, "file");
  ApplyExpiry();
  world.RunFor(kPeriod);
  pb::ClassJob job;
  *job.mutable_set() = MakePolicy("scratch", kPeriod);
  job.mutable_set()->set_no_archive(true);
  ASSERT_EQ(ChangeClass(scratch, job), pb::OK);
  ExpectRestartedPeriod(scratch, {"file"});
}

TEST_F(ExpiryProtectionTest, RenameOfAnyAncestorRestartsThePeriod) {
  const Fid project = MakeDirectory(outside, "directory", 1);
  const Fid root = MakeDirectory(project, "directory", 2);
  const Fid run = MakeDirectory(root, "directory", 3);
  SetAndApplyClass(MakePolicy("scratch", kPeriod), root);
  for (const Fid parent : {root, project, outside}) {
    MakeFile(run, "file");
    world.RunFor(kPeriod);
    ASSERT_TRUE(world.Run(client->Rename(caller, parent, "directory", parent, "renamed")).ok());
    ExpectRestartedPeriod(run, {"file"});
  }
}

TEST_F(ExpiryProtectionTest, OutagesOfOtherShardsDoNotCount) {
  const Fid root = MakeDirectory(outside, "root", 1);
  SetAndApplyClass(MakePolicy("scratch", kPeriod), root);
  world.RunFor(kExpiryTime);
  MakeFile(root, "file");
  for (const ShardId shard : {2, 3}) {
    world.GetFabric().SetFilter([shard](const sim::Message& message) { return message.reactor_key != shard; });
    world.RunFor(kExpiryTime);
  }
  world.GetFabric().SetFilter(nullptr);
  world.RunFor(kPeriod - 2s);
  EXPECT_TRUE(HasName(root, "file"));
  world.RunFor(kExpiryTime);
  EXPECT_FALSE(HasName(root, "file"));
}

TEST_F(ExpiryProtectionTest, FlagsAndPinsOfAUserSpareAnUndeletedFile) {
  pb::HsmFile flagged = MakeRequestFile(MakeFile(scratch, "flagged", "content"));
  const pb::HsmFile pinned = MakeRequestFile(MakeFile(scratch, "pinned", "content"), kPinDuration);
  ASSERT_EQ(RunRequest(pb::HSM_ARCHIVE, {flagged, pinned}), pb::OK);
  flagged.set_set_flags(pb::HSM_NO_RELEASE);
  RunRequestAs(kOwnerUid, pb::HSM_CHANGE_FLAGS, flagged);
  RunRequestAs(kReaderUid, pb::HSM_RESTORE, pinned);
  for (const char* name : {"flagged", "pinned"}) ASSERT_TRUE(world.Run(client->Unlink(caller, scratch, name)).ok());
  Undelete(FindDeletedName(pinned.fid()));
  flagged = MakeRequestFile(Undelete(FindDeletedName(flagged.fid())));
  ApplyExpiry();
  world.RunFor(2 * kExpiryTime);
  EXPECT_TRUE(HasName(scratch, "pinned"));
  flagged.set_clear_flags(pb::HSM_NO_RELEASE);
  RunRequestAs(kOwnerUid, pb::HSM_CHANGE_FLAGS, flagged);
  ExpectRestartedPeriod(scratch, {"flagged"});
}

// As after a `firn undelete` that has died before it could apply the class.
TEST_F(ExpiryProtectionTest, UndeletedDirectoryIsExemptUntilItHasItsClass) {
  Fid keep = MakeDirectory(scratch, "keep", 3);
  SetAndApplyClass(MakePolicy("keep"), keep);
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(world.Run(client->RemoveDirectory(caller, scratch, "keep")).ok());
    ApplyExpiry();
    const pb::DeletedName name = FindDeletedName(keep);
    EXPECT_EQ(name.attributes().former_class(), "keep");
    keep = Undelete(name);
  }
  MakeFile(keep, "file");
  const Fid nested = MakeDirectory(keep, "nested", 1);
  MakeFile(nested, "file");
  SetAndApplyClass(MakePolicy("scratch", kPeriod), nested);
  world.RunFor(2 * kExpiryTime);
  EXPECT_FALSE(HasName(nested, "file"));
  SetAndApplyClass(MakePolicy("scratch", kPeriod), keep);
  ExpectRestartedPeriod(keep, {"file"});
}

}  // namespace
}  // namespace firn::mover
