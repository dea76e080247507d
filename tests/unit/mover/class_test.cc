// The policies of classes, and the races of expiry one at a time.
#include "cluster/class_methods.h"
#include "meta/txn/methods.h"
#include "unit/mover/class_cluster.h"

namespace firn::mover {
namespace {

class ClassTest : public ClassClusterTest {
 protected:
  // A file in `directory` whose inode is on the shard of /outside.
  Fid MakeMovedFile(Fid directory, std::string_view name) {
    const Fid fid = MakeFile(outside, name);
    EXPECT_TRUE(world.Run(client->Rename(caller, outside, name, directory, name)).ok());
    return fid;
  }

  // Runs until an expiry has sent a prepare, for the directory-move lock or for names, which then takes `delay`.
  void DelayNextExpiry(bool is_move_lock, Duration delay) {
    world.GetFabric().SetDelayFunction([this, is_move_lock, delay](const sim::Message& message) {
      if (message.method != methods::kPrepare.id || message.response_status != nullptr || has_delayed)
        return Duration(0);
      const auto& prepare = static_cast<const pb::PrepareRequest&>(*message.body);
      has_delayed = prepare.steps(0).has_lock_directory_moves() == is_move_lock;
      return has_delayed ? delay : Duration(0);
    });
    ASSERT_TRUE(world.RunUntil([this] { return has_delayed; }, kExpiryTime));
  }

  void JumpAllClocks(Duration offset) {
    for (sim::Process* node : meta_nodes) node->JumpWallClock(offset);
  }

  bool has_delayed = false;
};

TEST_F(ClassTest, NeedsItsFeatureLevel) {
  config.feature_level = kClassesLevel - 1;
  StartWithDirectories();
  pb::ClassJob job;
  *job.mutable_set() = MakePolicy("scratch");
  EXPECT_EQ(ChangeClass(scratch, job), pb::NOT_SUPPORTED);
}

TEST_F(ClassTest, SendsNoMessageWithoutAClass) {
  int message_count = 0;
  world.GetFabric().SetFilter([&](const sim::Message& message) {
    message_count += int{message.method >= methods::kUpdateClasses.id && message.method <= methods::kSweep.id};
    return true;
  });
  config.archive_quiet_time = 1s;
  StartWithDirectories();
  const Fid fid = MakeFile(scratch, "file", "content");
  world.RunFor(2min);
  EXPECT_TRUE(GetAttributes(fid).is_archived());
  EXPECT_EQ(message_count, 0);
  world.GetFabric().SetFilter(nullptr);
}

TEST_F(ClassTest, PeriodStartsWhenTheClassIsAppliedOrItsPeriodChanges) {
  StartWithDirectories();
  SetAndApplyClass(MakePolicy("other", 1s), outside);
  MakeFile(scratch, "file");
  world.RunFor(3 * kPeriod);
  SetAndApplyClass(MakePolicy("scratch", 2 * kPeriod), scratch);
  world.RunFor(2 * kPeriod);
  ApplyExpiry();
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "file"));
  ApplyExpiry();
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "file"));
  pb::ClassJob job;
  *job.mutable_set() = MakePolicy("scratch", kPeriod);
  ASSERT_EQ(ChangeClass(scratch, job), pb::OK);  // The same policy restarts nothing.
  world.RunFor(kExpiryTime - kPeriod);
  EXPECT_FALSE(HasName(scratch, "file"));
}

TEST_F(ClassTest, PeriodStartsWhenANestedClassEnds) {
  StartWithDirectories();
  const Fid nested = MakeDirectory(scratch, "nested", 3);
  MakeFile(nested, "file");
  SetAndApplyClass(MakePolicy("keep"), nested);
  ApplyExpiry();
  world.RunFor(2 * kExpiryTime);
  pb::ClassJob job;
  job.mutable_unapply();
  ASSERT_EQ(ChangeClass(nested, job), pb::OK);
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(nested, "file"));
  world.RunFor(kExpiryTime - kPeriod);
  EXPECT_FALSE(HasName(nested, "file"));
}

TEST_F(ClassTest, StepsOfTheClocksAndOutagesShortenNoPeriod) {
  StartWithDirectories();
  ApplyExpiry();
  world.RunFor(kExpiryTime);
  MakeFile(scratch, "before_step");
  JumpAllClocks(1000h);
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "before_step"));

  JumpAllClocks(-2000h);
  world.RunFor(1s);
  MakeFile(scratch, "while_behind");
  JumpAllClocks(2000h);
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "while_behind"));

  MakeFile(scratch, "before_outage");
  for (sim::Process* node : meta_nodes) node->Kill();
  world.RunFor(2 * kPeriod);
  for (sim::Process* node : meta_nodes) node->Start();
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "before_outage"));
  world.RunFor(2 * kExpiryTime);
  for (const char* name : {"before_step", "while_behind", "before_outage"})
    EXPECT_FALSE(HasName(scratch, name)) << name;
}

TEST_F(ClassTest, OpenThatPrecedesACrashCounts) {
  StartWithDirectories();
  ApplyExpiry();
  const Fid fid = MakeFile(scratch, "file");
  world.RunFor(kPeriod);
  const FileHandle handle = world.Run(client->Open(caller, fid, kReadAccess))->handle;
  for (sim::Process* node : meta_nodes) node->Crash();
  ASSERT_TRUE(world.Run(client->Close(handle)).ok());
  for (sim::Process* node : meta_nodes) node->Start();
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "file"));
}

TEST_F(ClassTest, DirectoryThatMovesOutAfterTheSelectionKeepsItsFiles) {
  StartWithDirectories();
  const Fid inner = MakeDirectory(MakeDirectory(scratch, "run", 3), "inner", 1);
  MakeFile(inner, "file");
  ApplyExpiry();
  DelayNextExpiry(/*is_move_lock=*/true, 500ms);
  ASSERT_TRUE(world.Run(client->Rename(caller, scratch, "run", outside, "run")).ok());
  world.RunFor(kExpiryTime);
  EXPECT_TRUE(HasName(inner, "file"));
}

TEST_F(ClassTest, UndecidedExpiryHoldsOnlyTheAncestorsOfItsFiles) {
  StartWithDirectories();
  MakeFile(MakeDirectory(MakeDirectory(scratch, "run", 3), "inner", 3), "file");
  MakeDirectory(scratch, "unrelated", 3);
  ApplyExpiry();
  // The first shard never learns that the lock has ended.
  bool is_lock_kept = false;
  world.GetFabric().SetFilter([&](const sim::Message& message) {
    is_lock_kept |= message.method == methods::kFinishIntent.id;
    return message.method != methods::kResolve.id && (message.method != methods::kFinishIntent.id || has_delayed);
  });
  ASSERT_TRUE(world.RunUntil([&] { return is_lock_kept; }, kExpiryTime));
  world.RunFor(kRequestTimeout + 1s);
  has_delayed = true;
  EXPECT_TRUE(world.Run(client->Rename(caller, scratch, "unrelated", outside, "unrelated")).ok());
  EXPECT_EQ(world.Run(client->Rename(caller, scratch, "run", outside, "run")).code(), pb::UNAVAILABLE);
  world.GetFabric().SetFilter(nullptr);
  EXPECT_TRUE(world.Run(client->Rename(caller, scratch, "run", outside, "run")).ok());
}

TEST_F(ClassTest, OpenAfterTheSelectionKeepsTheFile) {
  StartWithDirectories();
  const Fid fid = MakeMovedFile(scratch, "file");
  ApplyExpiry();
  DelayNextExpiry(/*is_move_lock=*/false, 800ms);
  ASSERT_TRUE(world.Run(ReadFile(fid)).ok());
  world.RunFor(kPeriod);
  EXPECT_TRUE(HasName(scratch, "file"));
  world.RunFor(kExpiryTime - kPeriod);
  EXPECT_FALSE(HasName(scratch, "file"));
  ExpectCleanFsck();
}

TEST_F(ClassTest, ChangeOfTheClassAfterTheSelectionKeepsTheFile) {
  StartWithDirectories();
  MakeMovedFile(scratch, "file");
  ApplyExpiry();
  DelayNextExpiry(/*is_move_lock=*/false, 800ms);
  SetAndApplyClass(MakePolicy("scratch"), scratch);
  world.RunFor(kExpiryTime);
  EXPECT_TRUE(HasName(scratch, "file"));
}

TEST_F(ClassTest, ArchivesFollowTheClassOfEachName) {
  config.archive_quiet_time = 1min;
  StartWithDirectories();
  const Fid early = MakeDirectory(outside, "early", 1);
  const Fid late = MakeDirectory(outside, "late", 2);
  pb::ClassPolicy policy = MakePolicy("never");
  policy.set_no_archive(true);
  SetAndApplyClass(policy, scratch);
  for (const auto& [name, directory, period] : {std::tuple("early", early, 1s), std::tuple("late", late, 300s)}) {
    policy = MakePolicy(name);
    policy.set_archive_after_ms(ToMilliseconds(period));
    SetAndApplyClass(policy, directory);
  }
  const Fid run = MakeDirectory(scratch, "run", 3);
  std::map<std::string, Fid> files;
  for (const auto& [name, directory] : {std::pair("early", early),
                                        {"late", late},
                                        {"default", outside},
                                        {"never", scratch},
                                        {"linked", scratch},
                                        {"moved", run}}) {
    files[name] = MakeFile(directory, name, "content");
  }
  ASSERT_TRUE(world.Run(client->Link(caller, files["linked"], outside, "linked")).ok());
  const auto list_archived_after = [&](Duration duration) {
    world.RunFor(duration);
    std::string names;
    for (const auto& [name, fid] : files) names += GetAttributes(fid).is_archived() ? name + " " : "";
    return names;
  };
  EXPECT_EQ(list_archived_after(40s), "early ");
  EXPECT_EQ(list_archived_after(80s), "default early linked ");
  ASSERT_TRUE(world.Run(client->Rename(caller, scratch, "run", outside, "run")).ok());
  EXPECT_EQ(list_archived_after(60s), "default early linked moved ");
  EXPECT_EQ(list_archived_after(180s), "default early late linked moved ");
  SetAndApplyClass(MakePolicy("never"), scratch);
  EXPECT_EQ(list_archived_after(60s), "default early late linked moved never ");
  ExpectCleanFsck();
}

TEST_F(ClassTest, ReleasesUnusedFilesThatAreNotPinned) {
  config.fast_tier_capacity = kGiB;
  StartWithDirectories();
  pb::ClassPolicy policy = MakePolicy("cold");
  policy.set_archive_after_ms(0);
  policy.set_release_after_ms(ToMilliseconds(1min));
  SetAndApplyClass(policy, scratch);
  const Fid unused = MakeFile(scratch, "unused", "content");
  const Fid used = MakeFile(scratch, "used", "content");
  pb::HsmFile pinned;
  pinned.set_fid(MakeFile(scratch, "pinned", "content"));
  pinned.set_pin_duration_ms(ToMilliseconds(1h));
  ASSERT_EQ(RunRequest(pb::HSM_RESTORE, {pinned}), pb::OK);
  for (int round = 0; round < 3; ++round) {
    world.RunFor(55s);
    EXPECT_EQ(GetAttributes(unused).is_released(), round > 0);
    EXPECT_FALSE(GetAttributes(used).is_released() || GetAttributes(pinned.fid()).is_released());
    ASSERT_TRUE(world.Run(ReadFile(used)).ok());
  }
}

}  // namespace
}  // namespace firn::mover
