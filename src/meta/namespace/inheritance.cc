#include "meta/namespace/inheritance.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/acl.h"
#include "common/command_rules.h"
#include "common/permissions.h"
#include "meta/state/pins.h"

namespace firn::meta {
namespace {

void InheritGroup(const pb::InheritedAttributes& parent, const pb::Credentials& caller, pb::Attributes& attributes) {
  if (!parent.has_gid()) return;
  attributes.set_gid(parent.gid());
  const uint32_t mode = attributes.mode();
  if (S_ISDIR(mode)) {
    attributes.set_mode(mode | S_ISGID);
  } else if ((mode & S_IXGRP) != 0 && !IsSuperuser(caller) && !IsGroupMemberOrChecked(caller, parent.gid())) {
    attributes.set_mode(mode & ~S_ISGID);  // Without S_IXGRP the bit grants nothing, and Linux keeps it.
  }
}

uint32_t GetInheritedFlags(uint32_t parent_flags, InodeOrigin origin, uint32_t mode) {
  constexpr uint32_t kNoReleaseFlags = pb::HSM_NO_RELEASE | pb::HSM_USER_NO_RELEASE;
  switch (origin) {
    case InodeOrigin::kCreated:
    case InodeOrigin::kImported:
      return parent_flags;
    case InodeOrigin::kUndeleted:
      // A user's flag on a file would return without a check of the limits on pins.
      if (S_ISREG(mode) && (parent_flags & pb::HSM_USER_NO_RELEASE) != 0) return 0;
      [[fallthrough]];
    case InodeOrigin::kAdopted:
      return parent_flags & kNoReleaseFlags;  // Its copy shows that it did not have HSM_NO_ARCHIVE.
  }
  return 0;
}

}  // namespace

pb::InheritedAttributes GetInheritedAttributes(const pb::Inode& parent) {
  const pb::Attributes& attributes = parent.attributes();
  pb::InheritedAttributes inherited;
  if ((attributes.mode() & S_ISGID) != 0) inherited.set_gid(attributes.gid());
  if (!attributes.default_acl().empty()) inherited.set_default_acl(attributes.default_acl());
  inherited.set_hsm_flags(parent.hsm_flags());
  inherited.set_project(attributes.project());
  return inherited;
}

void InheritFromParent(const pb::InheritedAttributes& parent, InodeOrigin origin, pb::Inode& inode,
                       const pb::Credentials& caller, uint32_t umask) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const uint32_t mode = attributes.mode();
  attributes.set_project(parent.project());
  inode.set_hsm_flags(inode.hsm_flags() | GetInheritedFlags(parent.hsm_flags(), origin, mode));
  if (origin == InodeOrigin::kCreated) InheritGroup(parent, caller, attributes);
  if (origin == InodeOrigin::kCreated || origin == InodeOrigin::kImported)
    InheritAcl(parent.default_acl(), umask, attributes);
  if (origin == InodeOrigin::kImported) attributes.set_mode(mode);  // As by a chmod after the creation.
}

void PlanInheritance(const ShardState& state, const pb::Credentials& caller, bool is_decided_in_log, Steps& steps) {
  const auto creation = std::ranges::find_if(steps, &pb::Step::has_create_inode);
  if (creation == steps.end()) return;
  pb::Step::CreateInode& step = *creation->mutable_create_inode();
  if (is_decided_in_log && step.shard() == state.shard()) return;
  pb::Step::AddEntry& addition = *std::ranges::find_if(steps, &pb::Step::has_add_entry)->mutable_add_entry();
  // A missing parent is reported when the AddEntry step is checked.
  const std::shared_ptr<const pb::Inode> parent = state.GetSharedInode(addition.parent());
  const pb::InheritedAttributes inherited = GetInheritedAttributes(parent ? *parent : pb::Inode::default_instance());
  if (is_decided_in_log) {
    *step.mutable_inherited() = *addition.mutable_inherited() = inherited;
  } else if (step.has_umask()) {
    InheritFromParent(inherited, InodeOrigin::kCreated, *step.mutable_inode(), caller, step.umask());
    step.clear_umask();
  }
}

bool IsInheritanceOutdated(const ShardState& state, const Steps& steps) {
  return std::ranges::any_of(steps, [&state](const pb::Step& step) {
    const pb::Step::AddEntry& addition = step.add_entry();
    const auto parent = addition.has_inherited() ? state.GetSharedInode(addition.parent()) : nullptr;
    return parent && GetInheritedAttributes(*parent).SerializeAsString() != addition.inherited().SerializeAsString();
  });
}

void CompleteInheritance(const ShardState& state, const pb::Credentials& caller, const pb::Inode* local_parent,
                         pb::Step::CreateInode& step) {
  const bool inherits_locally =
      local_parent != nullptr && (step.has_umask() || (step.has_undelete_source() &&
                                                       rules::kAllNewInodesInherit.AppliesTo(state.entry_version())));
  if (!inherits_locally && !step.has_inherited()) return;
  InheritFromParent(inherits_locally ? GetInheritedAttributes(*local_parent) : step.inherited(),
                    step.has_undelete_source() ? InodeOrigin::kUndeleted : InodeOrigin::kCreated, *step.mutable_inode(),
                    caller, step.umask());
}

}  // namespace firn::meta
