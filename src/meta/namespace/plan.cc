#include "meta/namespace/plan.h"

#include "common/limits.h"
#include "common/partitions.h"

namespace firn::meta {

pb::Step::RemoveEntry& Plan::RemoveEntry(Fid parent, const pb::DirectoryEntry& entry, bool is_check_only) {
  pb::Step::RemoveEntry& step = *steps.Add()->mutable_remove_entry();
  step.set_parent(parent);
  *step.mutable_entry() = entry;
  step.set_is_check_only(is_check_only);
  return step;
}

pb::Step::AddEntry& Plan::AddEntry(Fid parent, const std::string& name, Fid fid, uint32_t type) {
  pb::Step::AddEntry& step = *steps.Add()->mutable_add_entry();
  step.set_parent(parent);
  step.mutable_entry()->set_name(name);
  step.mutable_entry()->set_fid(fid);
  step.mutable_entry()->set_type(type);
  return step;
}

pb::Step::ChangeLinks& Plan::ChangeLinks(Fid fid, uint32_t type, int delta) {
  pb::Step::ChangeLinks& step = *steps.Add()->mutable_change_links();
  step.set_fid(fid);
  step.set_type(type);
  step.set_delta(delta);
  return step;
}

pb::Step::ChangeLinks& Plan::ChangeLinks(const pb::Step::AddEntry& addition, int delta) {
  const pb::DirectoryEntry& entry = addition.entry();
  pb::Step::ChangeLinks& step = ChangeLinks(entry.fid(), entry.type(), delta);
  step.set_added_parent(GetDirectoryFid(addition.parent()));
  if (GetShard(addition.parent()) != GetShard(entry.fid())) step.set_added_name(entry.name());
  return step;
}

pb::Step::ChangeLinks& Plan::ChangeLinks(Fid old_parent, const pb::DirectoryEntry& old_entry, int delta) {
  pb::Step::ChangeLinks& step = ChangeLinks(old_entry.fid(), old_entry.type(), delta);
  step.set_removed_parent(old_parent);
  step.set_old_name(old_entry.name());
  return step;
}

}  // namespace firn::meta
