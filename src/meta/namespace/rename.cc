#include <sys/stat.h>

#include "common/partitions.h"
#include "meta/namespace/plan.h"

namespace firn::meta {
namespace {

// A rename that only verifies both names: between two links of one inode, or onto a target that must not be replaced.
Plan PlanVerification(const pb::Rename& rename) {
  Plan plan;
  plan.RemoveEntry(rename.source_parent(), rename.source(), /*is_check_only=*/true);
  plan.RemoveEntry(rename.target_parent(), rename.target(), /*is_check_only=*/true);
  if (rename.no_replace()) RecordError(plan.check_results, pb::ALREADY_EXISTS, ErrorPrecedence::kTargetName);
  return plan;
}

void PlanTargetRemoval(const pb::Rename& rename, Plan& plan) {
  const bool is_directory = rename.source().type() == S_IFDIR;
  if (is_directory != (rename.target().type() == S_IFDIR)) {
    RecordError(plan.check_results, is_directory ? pb::NOT_DIRECTORY : pb::IS_DIRECTORY, ErrorPrecedence::kInode);
  }
  plan.ChangeLinks(rename.target_parent(), rename.target(), -1).set_is_replaced(true);
}

}  // namespace

Result<Plan> PlanRename(const pb::Rename& rename) {
  const pb::DirectoryEntry& source = rename.source();
  const pb::DirectoryEntry& target = rename.target();
  FIRN_RETURN_IF_ERROR(ValidateName(source.name()));
  FIRN_RETURN_IF_ERROR(ValidateName(target.name()));
  const bool has_target = target.fid() != 0;
  if (has_target && (target.fid() == source.fid() || rename.no_replace())) return PlanVerification(rename);

  Plan plan;
  plan.RemoveEntry(rename.source_parent(), source);
  pb::Step::AddEntry& addition = plan.AddEntry(rename.target_parent(), target.name(), source.fid(), source.type());
  addition.set_is_exclusive(rename.no_replace());
  if (has_target) {
    *addition.mutable_replaced() = target;
    PlanTargetRemoval(rename, plan);
  }

  pb::Step::ChangeLinks& move = plan.ChangeLinks(addition, 0);
  move.set_removed_parent(rename.source_parent());
  if (source.type() == S_IFDIR) move.set_old_name(source.name());
  if (rename.has_target_project()) move.set_new_project(rename.target_project());
  move.set_replaces_file(move.has_new_project() && has_target && source.type() != S_IFDIR);
  if (source.type() == S_IFDIR && GetDirectoryFid(rename.source_parent()) != move.added_parent())
    move.set_new_parent(move.added_parent());
  return plan;
}

}  // namespace firn::meta
