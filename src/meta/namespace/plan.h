#pragma once

#include "common/entry_name.h"
#include "meta/namespace/steps.h"

// Turns an operation on names into steps. A request names the FIDs that it expects, so the plan knows every shard in
// advance, and a transaction never discovers a key on a lower shard.
namespace firn::meta {

struct Plan {
  Steps steps;
  pb::CheckResults check_results;  // Holds an error that applies only if the names turn out to be as expected.

  pb::Step::RemoveEntry& RemoveEntry(Fid parent, const pb::DirectoryEntry& entry, bool is_check_only = false);
  pb::Step::AddEntry& AddEntry(Fid parent, const std::string& name, Fid fid, uint32_t type);
  pb::Step::ChangeLinks& ChangeLinks(Fid fid, uint32_t type, int delta);
  // For the inode of `addition`, which is a step of this plan.
  pb::Step::ChangeLinks& ChangeLinks(const pb::Step::AddEntry& addition, int delta);
  // Also leaves a deletion record of the name.
  pb::Step::ChangeLinks& ChangeLinks(Fid old_parent, const pb::DirectoryEntry& old_entry, int delta);
};

// `state` is the parent's shard. PlanInheritance completes the plan.
Result<Plan> PlanCreate(const ShardState& state, const pb::Credentials& caller, const pb::Create& create, WallTime now);
Result<Plan> PlanLink(const pb::Link& link);
Result<Plan> PlanRemove(Fid parent, const pb::DirectoryEntry& entry);
Result<Plan> PlanRename(const pb::Rename& rename);

// Creates the root directory unless it exists. Like that of a new tmpfs, it belongs to root and has mode 1777.
void CreateRootDirectory(ShardState& state);

}  // namespace firn::meta
