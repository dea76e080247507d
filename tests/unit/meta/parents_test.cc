#include "meta/state/parents.h"

#include <random>
#include <set>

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

TEST_F(ParentsTest, RandomChangesOfManyNamesKeepTheDirectoriesExact) {
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Fid> directories(kMaxParentCount + 20);
  for (int index = 0; Fid & directory : directories) directory = Create(first, std::to_string(index++), S_IFDIR | 0755);
  const Fid fid = Create(second, "a");
  std::vector<std::pair<Fid, std::string>> names = {{second, "a"}};
  for (int step = 0; step < 2000; ++step) {
    const Fid target = directories[generator() % directories.size()];
    std::swap(names[generator() % names.size()], names.back());
    const auto [parent, name] = names.back();
    if (generator() % 3 == 0) {
      if (parent != target) Move(parent, name, target);
      names.back().first = target;
    } else if (step / 200 % 2 == 0 || names.size() == 1) {
      names.emplace_back(target, std::to_string(step));
      Apply(MakeRequest(PlanFileLink(fid, target, names.back().second)));
    } else {
      Apply(MakeRequest(PlanRemove(parent, GetEntry(parent, name))));
      names.pop_back();
    }
    std::set<Fid> expected;
    for (const auto& entry : names) expected.insert(entry.first);
    const pb::Inode inode = GetInode(fid);
    ASSERT_THAT(ListParents(machine.GetState(), inode), testing::ElementsAreArray(expected)) << step;
    ASSERT_EQ(inode.parents_size(), std::min<size_t>(names.size(), kMaxParentCount));
    ASSERT_EQ(inode.parents_size() + inode.overflow_name_count(), names.size());
  }
}

}  // namespace
}  // namespace firn::meta
