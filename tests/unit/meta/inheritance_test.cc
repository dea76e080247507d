#include "meta/namespace/inheritance.h"

#include "archive/imported_volume.h"
#include "common/acl.h"
#include "common/xattrs.h"
#include "meta/hsm/transitions.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

constexpr uint32_t kGroup = 77;
constexpr uint32_t kUser = 1000;
constexpr ShardId kOtherShard = kFirstShard + 1;

// u::rwx,u:5:r-x,g::rwx,m::rwx,o::---
std::string MakeDefaultAcl() {
  using Tag = AclEntry::Tag;
  const std::array<AclEntry, 5> entries{{{Tag::kOwner, 7, UINT32_MAX},
                                         {Tag::kUser, 5, 5},
                                         {Tag::kOwningGroup, 7, UINT32_MAX},
                                         {Tag::kMask, 7, UINT32_MAX},
                                         {Tag::kOthers, 0, UINT32_MAX}}};
  return std::string("\2\0\0\0", 4).append(reinterpret_cast<const char*>(entries.data()), sizeof(entries));
}

class InheritanceTest : public StateMachineFixture {
 protected:
  void RestrictDirectory() {
    pb::Command command = MakeRequest();
    pb::SetAttributes& attributes = *command.mutable_mutate()->mutable_mutation()->mutable_set_attributes();
    attributes.set_fid(directory);
    attributes.set_gid(kGroup);
    attributes.set_mode(S_ISGID | ACCESSPERMS);
    ASSERT_EQ(Apply(command).error(), pb::OK);

    command = MakeRequest();
    pb::SetXattr& acl = *command.mutable_mutate()->mutable_mutation()->mutable_set_xattr();
    acl.set_fid(directory);
    acl.set_name(std::string(kDefaultAclName));
    acl.set_value(MakeDefaultAcl());
    ASSERT_EQ(Apply(command).error(), pb::OK);

    command = MakeRequest();
    pb::Hsm& hsm = *command.mutable_mutate()->mutable_mutation()->mutable_hsm();
    hsm.set_verb(pb::HSM_CHANGE_FLAGS);
    hsm.add_files()->set_fid(directory);
    hsm.mutable_files(0)->set_set_flags(pb::HSM_NO_RELEASE);
    Apply(command);
    ASSERT_EQ(GetInode(directory).hsm_flags(), pb::HSM_NO_RELEASE);
  }

  Result<Plan> PlanRemoteDirectory() {
    Result<Plan> plan = PlanCreation(directory, "child", S_IFDIR | 0755);
    plan->steps[0].mutable_create_inode()->set_shard(kOtherShard);
    PlanInheritance(machine.GetState(), {}, /*is_decided_in_log=*/true, plan->steps);
    return plan;
  }

  pb::Inode ImportFile() {
    pb::Command command = MakeRequest();
    pb::Import& request = *command.mutable_mutate()->mutable_mutation()->mutable_import_files();
    request.set_parent(directory);
    pb::Import::File& file = *request.add_files();
    file.set_name("stub");
    file.set_size(1000);
    file.set_mode(0644);
    file.set_gid(9);
    file.add_locations()->set_node(7);
    file.mutable_locations(0)->set_volume(MakeImportedVolumeId(7, 5, false));
    EXPECT_EQ(Apply(command).error(), pb::OK);
    return GetInode(GetEntry(directory, "stub").fid());
  }

  const Fid directory = Create(kRootFid, "directory", S_IFDIR | ACCESSPERMS);
};

TEST_F(InheritanceTest, EntryInheritsAChangeThatFollowsItsPlan) {
  Result<Plan> plan = PlanCreation(directory, "file", S_IFREG | 0666, kUser);
  PlanInheritance(machine.GetState(), {}, /*is_decided_in_log=*/true, plan->steps);
  RestrictDirectory();

  const pb::Inode inode = GetInode(Apply(MakeRequest(plan, kUser)).mutate().attributes().fid());

  EXPECT_EQ(inode.attributes().mode(), S_IFREG | 0660);
  EXPECT_EQ(inode.attributes().gid(), kGroup);
  EXPECT_EQ(inode.attributes().access_acl(), MakeDefaultAcl());
  EXPECT_EQ(inode.hsm_flags(), pb::HSM_NO_RELEASE);
}

TEST_F(InheritanceTest, PlanForOlderReplicasHasTheWholeInode) {
  RestrictDirectory();
  Result<Plan> plan = PlanCreation(directory, "file", S_IFREG | 0666);

  PlanInheritance(machine.GetState(), {}, /*is_decided_in_log=*/false, plan->steps);

  const pb::Step::CreateInode& step = plan->steps[0].create_inode();
  EXPECT_FALSE(step.has_umask() || step.has_inherited() || plan->steps[1].add_entry().has_inherited());
  EXPECT_EQ(step.inode().attributes().mode(), S_IFREG | 0660);
  EXPECT_EQ(step.inode().attributes().gid(), kGroup);
}

TEST_F(InheritanceTest, DirectoryOnAnotherShardInheritsAtItsPrepare) {
  RestrictDirectory();
  sim::MemoryStore other_store;
  ShardStateMachine other_machine(kOtherShard, other_store);
  pb::Command command;
  command.set_version(command_version);
  *command.mutable_prepare()->add_steps() = PlanRemoteDirectory()->steps[0];
  WriteBatch batch;

  const pb::Attributes attributes =
      other_machine.Apply(1, command, batch).result.prepare().check_results().attributes();

  EXPECT_EQ(attributes.mode(), S_IFDIR | S_ISGID | 0750);
  EXPECT_EQ(attributes.gid(), kGroup);
  EXPECT_EQ(attributes.default_acl(), MakeDefaultAcl());
}

TEST_F(InheritanceTest, NameOfADirectoryWithOutdatedAttributesIsRefusedAndCanBeRepeated) {
  Result<Plan> plan = PlanRemoteDirectory();
  plan->steps.DeleteSubrange(0, 1);
  RestrictDirectory();
  pb::Command command = MakeRequest(plan);

  EXPECT_TRUE(Apply(command).is_plan_outdated());
  EXPECT_EQ(GetEntry(directory, "child").type(), 0);

  *command.mutable_mutate()->mutable_steps() = PlanCreation(directory, "child", S_IFDIR | 0755)->steps;
  EXPECT_EQ(Apply(command).mutate().attributes().mode(), S_IFDIR | S_ISGID | 0750);
}

TEST_F(InheritanceTest, NonMemberLosesSetgidOnlyWithGroupExecute) {
  RestrictDirectory();
  EXPECT_EQ(GetInode(Create(directory, "data", S_IFREG | 02640, kUser)).attributes().mode(), S_IFREG | 02640);
  EXPECT_EQ(GetInode(Create(directory, "program", S_IFREG | 02750, kUser)).attributes().mode(), S_IFREG | 0750);
}

TEST_F(InheritanceTest, ImportedFileInheritsFlagsAndAclAndKeepsItsModeAndGroup) {
  RestrictDirectory();

  const pb::Inode inode = ImportFile();

  EXPECT_EQ(inode.hsm_flags(), pb::HSM_NO_RELEASE);
  EXPECT_EQ(inode.attributes().access_acl(), MakeDefaultAcl());
  EXPECT_EQ(inode.attributes().mode(), S_IFREG | 0644);
  EXPECT_EQ(inode.attributes().gid(), 9);
  EXPECT_TRUE(hsm::FindInconsistencies(machine.GetState(), inode).empty());
}

TEST_F(InheritanceTest, ImportOfAnOlderLogInheritsNothing) {
  RestrictDirectory();
  command_version = pb::COMMAND_VERSION_CLASSES;
  EXPECT_EQ(ImportFile().hsm_flags(), 0);
}

TEST(InheritFromParentTest, RecoveredFileInheritsOnlyTheProjectAndNoRelease) {
  pb::InheritedAttributes parent;
  parent.set_gid(kGroup);
  parent.set_default_acl(MakeDefaultAcl());
  parent.set_project(12);
  const auto inherit_flags = [&parent](InodeOrigin origin, uint32_t parent_flags) {
    parent.set_hsm_flags(parent_flags);
    pb::Inode inode;
    inode.mutable_attributes()->set_mode(S_IFREG | 0644);
    InheritFromParent(parent, origin, inode);
    EXPECT_EQ(inode.attributes().project(), 12);
    EXPECT_EQ(inode.attributes().mode(), S_IFREG | 0644);
    EXPECT_TRUE(inode.attributes().gid() == 0 && inode.attributes().access_acl().empty());
    return inode.hsm_flags();
  };
  constexpr uint32_t kUserFlags = pb::HSM_NO_RELEASE | pb::HSM_USER_NO_RELEASE;
  EXPECT_EQ(inherit_flags(InodeOrigin::kUndeleted, pb::HSM_NO_RELEASE | pb::HSM_NO_ARCHIVE), pb::HSM_NO_RELEASE);
  EXPECT_EQ(inherit_flags(InodeOrigin::kUndeleted, kUserFlags), 0);
  EXPECT_EQ(inherit_flags(InodeOrigin::kAdopted, kUserFlags | pb::HSM_NO_ARCHIVE), kUserFlags);
}

}  // namespace
}  // namespace firn::meta
