#include "meta/state/parents.h"

#include <gmock/gmock.h>

#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class ParentsTest : public StateMachineFixture {
 protected:
  // As a stored entry of format version 1 does.
  void ApplyWithoutParents(Result<Plan> plan) {
    for (pb::Step& step : plan->steps) {
      if (step.has_create_inode()) step.mutable_create_inode()->mutable_inode()->clear_parents();
      if (step.has_change_links()) step.mutable_change_links()->clear_added_parent();
    }
    ASSERT_EQ(Apply(MakeRequest(plan)).error(), pb::OK);
  }

  static Result<Plan> PlanFileLink(Fid fid, Fid parent, const std::string& name) {
    pb::Link link;
    link.set_parent(parent);
    link.set_name(name);
    link.set_fid(fid);
    link.set_type(S_IFREG);
    return PlanLink(link);
  }

  void Move(Fid source_parent, const std::string& name, Fid target_parent) {
    pb::Rename rename;
    rename.set_source_parent(source_parent);
    *rename.mutable_source() = GetEntry(source_parent, name);
    rename.set_target_parent(target_parent);
    *rename.mutable_target() = GetEntry(target_parent, name);
    ASSERT_EQ(Apply(MakeRequest(PlanRename(rename))).error(), pb::OK);
  }

  void Record(Fid fid, Fid parent) {
    pb::Command command;
    pb::RecordParents::Name& name = *command.mutable_record_parents()->add_names();
    name.set_fid(fid);
    name.set_parent(parent);
    Apply(command);
  }

  const Fid first = Create(kRootFid, "first", S_IFDIR | 0755);
  const Fid second = Create(kRootFid, "second", S_IFDIR | 0755);
};

TEST_F(ParentsTest, NewShardHasNothingToRecord) { EXPECT_FALSE(HasUnrecordedParents(machine.GetState())); }

TEST_F(ParentsTest, RepeatedReportAddsNothing) {
  ApplyWithoutParents(PlanCreation(first, "a", S_IFREG));
  const Fid fid = GetEntry(first, "a").fid();
  EXPECT_THAT(GetInode(fid).parents(), IsEmpty());
  Record(fid, first);
  Record(fid, first);
  EXPECT_THAT(GetInode(fid).parents(), ElementsAre(first));
}

TEST_F(ParentsTest, ReportsAndRenamesOfHardLinksLoseNoDirectory) {
  ApplyWithoutParents(PlanCreation(first, "a", S_IFREG));
  const Fid fid = GetEntry(first, "a").fid();
  ApplyWithoutParents(PlanFileLink(fid, first, "b"));
  Record(fid, first);
  Move(first, "b", second);
  EXPECT_THAT(GetInode(fid).parents(), UnorderedElementsAre(first, second));
}

TEST_F(ParentsTest, FullListKeepsEveryDirectory) {
  const Fid fid = Create(first, "a");
  for (int index = 0; index < 2 * kMaxParentCount; ++index) {
    Apply(MakeRequest(PlanFileLink(fid, first, std::to_string(index))));
  }
  Move(first, "a", second);
  EXPECT_LE(GetInode(fid).parents_size(), kMaxParentCount);
  for (int index = 1; index < 2 * kMaxParentCount; ++index) {
    Apply(MakeRequest(PlanRemove(first, GetEntry(first, std::to_string(index)))));
  }
  EXPECT_THAT(GetInode(fid).parents(), Contains(first));
  EXPECT_THAT(GetInode(fid).parents(), Contains(second));
}

}  // namespace
}  // namespace firn::meta
