#include "meta/state/projects.h"

#include "common/command_rules.h"
#include "meta/state/parents.h"

namespace firn::meta {
namespace {

void AddPropagation(ShardState& state, Fid fid, bool needs_parent_project) {
  pb::Propagation propagation;
  propagation.set_id(state.entry_index());
  propagation.set_needs_parent_project(needs_parent_project);
  state.Put(MakeKey(Table::kPropagation, fid), propagation.SerializeAsString());
  state.mutable_header().mutable_usage()->set_last_propagation_id(propagation.id());
  state.effects().new_propagations.push_back(fid);
}

}  // namespace

bool DeferProjectExit(ShardState& state, pb::Inode& inode, Fid project) {
  const pb::Attributes& attributes = inode.attributes();
  const bool has_other_names = !S_ISDIR(attributes.mode()) && attributes.link_count() > 1;
  if (project != 0 || !has_other_names || !HasAllParents(inode)) return false;
  if (!rules::kUnlinkedProjectsAreReviewed.AppliesTo(state.entry_version())) return false;
  inode.set_may_span_projects(true);
  QueueProjectReview(state, inode);
  return true;
}

void ChangeProject(ShardState& state, pb::Inode& inode, Fid project, bool needs_parent_project) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (attributes.project() == project) return;
  if (!inode.may_span_projects() && DeferProjectExit(state, inode, project)) return;
  attributes.set_project(project);
  if (S_ISDIR(attributes.mode())) return AddPropagation(state, attributes.fid(), needs_parent_project);
  if (!rules::kLinkedFilesMaySpanProjects.AppliesTo(state.entry_version())) return;
  inode.set_may_span_projects(attributes.link_count() > 1);
  QueueProjectReview(state, inode);
}

void QueueProjectReview(ShardState& state, const pb::Inode& file) {
  if (file.attributes().is_partition()) return AddPropagation(state, file.attributes().fid(), false);
  if (!file.may_span_projects() || file.attributes().link_count() == 0) return;
  AddPropagation(state, file.attributes().fid(), /*needs_parent_project=*/true);
}

}  // namespace firn::meta
