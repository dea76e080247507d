#include <algorithm>

#include "meta/state/lease_keys.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

class NamespaceTest : public StateMachineFixture {
 protected:
  ErrorCode Remove(Fid parent, const std::string& name, uint32_t uid = 0) {
    return Apply(MakeRequest(PlanRemove(parent, GetEntry(parent, name)), uid)).error();
  }

  ErrorCode Rename(Fid source_parent, const std::string& source, Fid target_parent, const std::string& target,
                   bool no_replace = false) {
    pb::Rename rename;
    rename.set_source_parent(source_parent);
    *rename.mutable_source() = GetEntry(source_parent, source);
    rename.set_target_parent(target_parent);
    *rename.mutable_target() = GetEntry(target_parent, target);
    rename.set_no_replace(no_replace);
    return Apply(MakeRequest(PlanRename(rename))).error();
  }

  pb::CommandResult Prepare(const Result<Plan>& plan, uint64_t sequence) {
    pb::Command command;
    *command.mutable_prepare()->mutable_steps() = plan->steps;
    command.mutable_prepare()->mutable_transaction()->set_sequence(sequence);
    return Apply(command);
  }

  void Finish(uint64_t index, bool commit) {
    pb::Command command;
    command.mutable_finish_intent()->set_index(index);
    command.mutable_finish_intent()->set_commit(commit);
    Apply(command);
  }

  uint32_t GetChangedBits(Fid fid) const {
    uint32_t bits = 0;
    for (const pb::Lease& lease : effects.changed_leases)
      bits |= GetCommonBits(lease, MakeInodeLease(fid, kAllInodeBits));
    return bits;
  }
};

TEST_F(NamespaceTest, RepeatedRequestGetsItsFirstReplyAlsoAfterReload) {
  const pb::Command request = MakeRequest(PlanCreation(kRootFid, "a", S_IFREG | 0644));
  const Fid fid = Apply(request).mutate().attributes().fid();
  machine.Reload();
  const pb::CommandResult repeat = Apply(request);
  EXPECT_TRUE(repeat.is_replay());
  EXPECT_EQ(repeat.mutate().attributes().fid(), fid);
  EXPECT_EQ(machine.GetState().header().counters().files(), 1);
}

TEST_F(NamespaceTest, AbandonedRequestAndEndedSessionAreRejected) {
  const pb::Command abandoned = MakeRequest(PlanCreation(kRootFid, "late", S_IFREG | 0644));
  Create(kRootFid, "next");
  machine.Reload();
  EXPECT_EQ(Apply(abandoned).error(), pb::TIMED_OUT);

  pb::Command close;
  close.set_close_session(session_id);
  Apply(close);
  EXPECT_EQ(Apply(MakeRequest(PlanCreation(kRootFid, "late", S_IFREG | 0644))).error(), pb::SESSION_EXPIRED);
  EXPECT_EQ(GetEntry(kRootFid, "late").fid(), 0);
}

TEST_F(NamespaceTest, UnlinkDoesNotHitALaterFileOfTheSameName) {
  Create(kRootFid, "a");
  const Result<Plan> stale_plan = PlanRemove(kRootFid, GetEntry(kRootFid, "a"));
  ASSERT_EQ(Remove(kRootFid, "a"), pb::OK);
  const Fid second = Create(kRootFid, "a");
  EXPECT_EQ(Apply(MakeRequest(stale_plan)).error(), pb::ENTRY_CHANGED);
  EXPECT_EQ(GetEntry(kRootFid, "a").fid(), second);
}

TEST_F(NamespaceTest, LastUnlinkMakesAnOrphanAndRevokesEveryBit) {
  const Fid fid = Create(kRootFid, "a");
  ASSERT_EQ(Remove(kRootFid, "a"), pb::OK);
  EXPECT_EQ(GetChangedBits(fid), kAllInodeBits);
  EXPECT_EQ(GetChangedBits(kRootFid), pb::LEASE_LIST | pb::LEASE_ATTR);
  EXPECT_EQ(effects.new_orphans, std::vector<Fid>{fid});
  EXPECT_EQ(GetInode(fid).attributes().link_count(), 0);
}

TEST_F(NamespaceTest, ChangeOfANameChangesTheTimesOfItsDirectoryEvenIfTheClockHasNotAdvanced) {
  for (const char* name : {"a", "b"}) {
    pb::Command command = MakeRequest(PlanCreation(kRootFid, name, S_IFREG));
    command.set_time(5000);
    WriteBatch batch;
    effects = machine.Apply(++last_index, command, batch).effects;
    EXPECT_EQ(GetChangedBits(kRootFid), pb::LEASE_LIST | pb::LEASE_ATTR);
  }
}

TEST_F(NamespaceTest, RenameFollowsPosixRulesForItsTarget) {
  const Fid file = Create(kRootFid, "file");
  const Fid other = Create(kRootFid, "other");
  Create(kRootFid, "empty", S_IFDIR | 0755);
  const Fid full = Create(kRootFid, "full", S_IFDIR | 0755);
  Create(full, "child");

  EXPECT_EQ(Rename(kRootFid, "file", kRootFid, "empty"), pb::IS_DIRECTORY);
  EXPECT_EQ(Rename(kRootFid, "empty", kRootFid, "file"), pb::NOT_DIRECTORY);
  EXPECT_EQ(Rename(kRootFid, "empty", kRootFid, "full"), pb::NOT_EMPTY);
  EXPECT_EQ(Rename(kRootFid, "file", kRootFid, "other", /*no_replace=*/true), pb::ALREADY_EXISTS);
  EXPECT_EQ(Rename(kRootFid, "file", kRootFid, "file"), pb::OK);
  EXPECT_EQ(Rename(kRootFid, "file", kRootFid, "other"), pb::OK);
  EXPECT_EQ(GetEntry(kRootFid, "other").fid(), file);
  EXPECT_EQ(GetInode(other).attributes().link_count(), 0);
  EXPECT_EQ(Rename(kRootFid, "full", kRootFid, "empty"), pb::OK);
  EXPECT_EQ(GetInode(kRootFid).attributes().link_count(), 3);
}

TEST_F(NamespaceTest, StickyDirectoryProtectsOtherUsersFiles) {
  Create(kRootFid, "a", S_IFREG | 0666, 1000);
  EXPECT_EQ(Remove(kRootFid, "a", 1001), pb::NOT_PERMITTED);
  EXPECT_EQ(Remove(kRootFid, "a", 1000), pb::OK);
}

TEST_F(NamespaceTest, ExistingNameTakesPrecedenceOverMissingWriteAccess) {
  const Fid directory = Create(kRootFid, "d", S_IFDIR | 0755);
  Create(directory, "a");
  EXPECT_EQ(Apply(MakeRequest(PlanCreation(directory, "a", S_IFREG), 1000)).error(), pb::ALREADY_EXISTS);
  EXPECT_EQ(Apply(MakeRequest(PlanCreation(directory, "b", S_IFREG), 1000)).error(), pb::ACCESS_DENIED);
}

TEST_F(NamespaceTest, IntentBlocksOnlyItsOwnNameAndSurvivesReload) {
  Create(kRootFid, "a");
  const Result<Plan> removal = PlanRemove(kRootFid, GetEntry(kRootFid, "a"));
  const uint64_t intent = Prepare(removal, 1).prepare().intent().index();
  machine.Reload();

  EXPECT_EQ(Prepare(removal, 1).prepare().intent().index(), intent);
  EXPECT_EQ(Prepare(removal, 2).blocking_intent(), intent);
  const pb::Command creation = MakeRequest(PlanCreation(kRootFid, "a", S_IFREG));
  EXPECT_EQ(Apply(creation).blocking_intent(), intent);
  EXPECT_EQ(machine.GetIntents().FindOverlap(MakeNameLease(kRootFid, "b")), 0);
  EXPECT_EQ(machine.GetIntents().FindOverlap(MakeInodeLease(kRootFid, pb::LEASE_LIST)), intent);

  Finish(intent, /*commit=*/true);
  Finish(intent, /*commit=*/true);
  EXPECT_EQ(Apply(creation).error(), pb::OK);
  EXPECT_EQ(machine.GetState().header().counters().files(), 1);
}

TEST_F(NamespaceTest, IntentOnANameBlocksRemovalOfItsDirectory) {
  const Fid directory = Create(kRootFid, "d", S_IFDIR | 0755);
  const uint64_t intent = Prepare(PlanCreation(directory, "a", S_IFREG), 1).prepare().intent().index();
  const pb::Command removal = MakeRequest(PlanRemove(kRootFid, GetEntry(kRootFid, "d")));
  EXPECT_EQ(Apply(removal).blocking_intent(), intent);
  Finish(intent, /*commit=*/false);
  EXPECT_EQ(Apply(removal).error(), pb::OK);
}

TEST_F(NamespaceTest, HsmRequestWaitsForTheIntentThatCreatesItsInode) {
  const pb::PrepareResponse prepared = Prepare(PlanCreation(kRootFid, "a", S_IFREG), 1).prepare();
  pb::Command request = MakeRequest();
  pb::Hsm& hsm = *request.mutable_mutate()->mutable_mutation()->mutable_hsm();
  hsm.set_verb(pb::HSM_CANCEL);
  hsm.add_files()->set_fid(prepared.check_results().created_fid());
  ASSERT_EQ(Apply(request).blocking_intent(), prepared.intent().index());
  Finish(prepared.intent().index(), /*commit=*/true);
  EXPECT_EQ(Apply(request).mutate().items(0).error(), pb::OK);
}

TEST_F(NamespaceTest, InvalidNamesAreRefused) {
  for (const std::string& name : {std::string(), std::string("."), std::string("a/b"), std::string("a\0b", 3)}) {
    EXPECT_EQ(ValidateName(name).code(), pb::INVALID_ARGUMENT);
  }
  EXPECT_EQ(ValidateName(std::string(256, 'x')).code(), pb::NAME_TOO_LONG);
  EXPECT_TRUE(ValidateName("\xff\n").ok());
}

}  // namespace
}  // namespace firn::meta
