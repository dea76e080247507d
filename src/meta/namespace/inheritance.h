#pragma once

#include "meta/namespace/steps.h"

// What a new inode takes from its directory. The log entry that adds the name decides it, because the leader's state
// may lack the directory, or a change of it that precedes the entry. See journal/inheritance.md.
namespace firn::meta {

enum class InodeOrigin {
  kCreated,    // Inherits the group, the default ACL, the flags and the project.
  kImported,   // The same, but the manifest has set the group and the mode.
  kUndeleted,  // Has its permissions. Inherits the project, and HSM_NO_RELEASE unless that would count as a pin.
  kAdopted,    // Has the permissions of its copy's header. Inherits the project and HSM_NO_RELEASE.
};

pb::InheritedAttributes GetInheritedAttributes(const pb::Inode& parent);

// `caller` and `umask` matter only for kCreated.
void InheritFromParent(const pb::InheritedAttributes& parent, InodeOrigin origin, pb::Inode& inode,
                       const pb::Credentials& caller = pb::Credentials::default_instance(), uint32_t umask = 0);

// Completes `steps` on the shard of the new name, if they create an inode. An inode on another shard gets the parent's
// present attributes, which the entry with the name checks. Without `is_decided_in_log`, for replicas below
// kFormat5Level, any inode gets them now.
void PlanInheritance(const ShardState& state, const pb::Credentials& caller, bool is_decided_in_log, Steps& steps);

// Whether the parent no longer passes on what an inode on another shard has inherited for `steps`.
bool IsInheritanceOutdated(const ShardState& state, const Steps& steps);

// For the check of `step`. `local_parent` is null unless the same entry has checked the parent.
void CompleteInheritance(const ShardState& state, const pb::Credentials& caller, const pb::Inode* local_parent,
                         pb::Step::CreateInode& step);

}  // namespace firn::meta
