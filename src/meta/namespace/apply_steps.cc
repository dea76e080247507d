#include <sys/stat.h>

#include <algorithm>

#include "common/command_rules.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/transitions.h"
#include "meta/namespace/inode_operations.h"
#include "meta/namespace/partition_steps.h"
#include "meta/namespace/steps.h"
#include "meta/namespace/undelete.h"
#include "meta/state/change_log.h"
#include "meta/state/class_state.h"
#include "meta/state/deletions.h"
#include "meta/state/parents.h"
#include "meta/state/partitions.h"
#include "meta/state/policy_index.h"
#include "meta/state/projects.h"
#include "meta/state/xattr_records.h"

namespace firn::meta {
namespace {

int CountDirectory(const pb::DirectoryEntry& entry) { return entry.type() == S_IFDIR ? 1 : 0; }

// The time of the check, unless the inode has changed since: then its times must still move on, and not back.
WallTime GetChangeTime(const ShardState& state, const pb::Step& step, const pb::Attributes& inode) {
  const WallTime now = meta::GetChangeTime(state, inode);
  return step.has_check_time() ? std::max(step.check_time(), std::min(inode.ctime() + 1, now)) : now;
}

void TouchDirectory(ShardState& state, const pb::Step& step, Fid fid, EntryChange change, int subdirectory_delta) {
  pb::Inode inode = state.GetCheckedInode(fid);
  pb::Attributes& attributes = *inode.mutable_attributes();
  // An addition that has overtaken a removal's commit is still the last change.
  const bool is_overtaken =
      step.has_check_time() && step.check_time() < attributes.ctime() && !inode.has_mtime_before_removals();
  RecordEntryChange(state, change, inode);
  if (is_overtaken) inode.clear_mtime_before_removals();
  attributes.set_ctime(GetChangeTime(state, step, attributes));
  if (change != EntryChange::kRecovery) {
    attributes.set_mtime(attributes.ctime());
    attributes.clear_has_common_mtime();
  }
  if (subdirectory_delta != 0 && attributes.has_partitions())
    attributes.set_partition_version(attributes.partition_version() + 1);
  attributes.set_link_count(attributes.link_count() + subdirectory_delta);
  state.PutInode(inode);
}

void CountInodes(ShardState& state, uint32_t mode, int delta) {
  pb::ShardCounters& counters = state.mutable_counters();
  if (S_ISDIR(mode)) {
    counters.set_directories(counters.directories() + delta);
  } else {
    counters.set_files(counters.files() + delta);
  }
}

void RemoveEntry(ShardState& state, const pb::Step& change) {
  const pb::Step::RemoveEntry& step = change.remove_entry();
  if (step.is_check_only()) return;
  state.DeleteEntry(step.parent(), step.entry().name());
  TouchDirectory(state, change, step.parent(), step.is_deletion() ? EntryChange::kDeletion : EntryChange::kRenameFrom,
                 -CountDirectory(step.entry()));
}

void AddEntry(ShardState& state, const pb::Step& change, Fid created_fid) {
  const pb::Step::AddEntry& step = change.add_entry();
  pb::DirectoryEntry entry = step.entry();
  if (entry.fid() == 0) entry.set_fid(created_fid);
  state.PutEntry(step.parent(), entry);
  TouchDirectory(state, change, step.parent(),
                 step.keeps_parent_mtime() ? EntryChange::kRecovery : EntryChange::kAddition,
                 CountDirectory(entry) - CountDirectory(step.replaced()));
}

void CreateInode(ShardState& state, const pb::Step::CreateInode& step) {
  pb::Inode inode = step.inode();
  if (step.has_undelete_source()) ApplyUndelete(state, step.undelete_source(), inode);
  state.PutInode(inode);
  CountInodes(state, inode.attributes().mode(), 1);
}

// A regular file may be open somewhere, so it stays as an orphan until the leader collects it.
void MakeOrphan(ShardState& state, pb::Inode& inode, std::string deletion_key) {
  const Fid fid = inode.attributes().fid();
  if (!deletion_key.empty() && inode.hsm().has_object()) hsm::DetachObject(state, inode, deletion_key);
  hsm::HandleLastUnlink(state, inode);
  state.PutInode(inode);
  state.Put(MakeKey(Table::kOrphan, fid), std::move(deletion_key));
  state.mutable_counters().set_orphans(state.header().counters().orphans() + 1);
  state.effects().new_orphans.push_back(fid);
}

// An inode does not know its names, so it keeps the hint that a link replaces, for the removal of that link.
void UpdateOtherNameHints(const pb::Step::ChangeLinks& change, pb::TieringState& tiering) {
  constexpr int kMaxOtherHintCount = 4;
  auto& others = *tiering.mutable_other_name_hints();
  if (change.delta() > 0) {
    if (tiering.has_name_hint() && others.size() < kMaxOtherHintCount) *others.Add() = tiering.name_hint();
    return;
  }
  // A rename may not tell the old name.
  const auto is_removed = [&change](const pb::HsmFile& hint) {
    return hint.parent() == GetRemovedDirectory(change) &&
           (change.old_name().empty() || hint.name() == change.old_name());
  };
  others.erase(std::remove_if(others.begin(), others.end(), is_removed), others.end());
  if (change.delta() == 0 || others.empty() || !is_removed(tiering.name_hint())) return;
  *tiering.mutable_name_hint() = *others.rbegin();
  others.RemoveLast();
}

void UpdateNameHint(const pb::Step::ChangeLinks& change, const Steps& steps, pb::Inode& inode) {
  if (!change.added_name().empty()) SetNameHint(inode, change.added_parent(), change.added_name());
  for (const pb::Step& step : steps) {
    const pb::Step::AddEntry& added = step.add_entry();
    if (added.entry().fid() == inode.attributes().fid()) SetNameHint(inode, added.parent(), added.entry().name());
  }
}

void ChangeLinks(ShardState& state, const pb::Step& change, const Steps& steps) {
  const pb::Step::ChangeLinks& step = change.change_links();
  if (IsHiddenPartition(step.fid())) return state.DeleteInode(step.fid());
  pb::Inode inode = state.GetCheckedInode(step.fid());
  if (inode.has_tiering() && rules::kOtherNamesHaveHints.AppliesTo(state.entry_version()))
    UpdateOtherNameHints(step, *inode.mutable_tiering());
  if (inode.has_tiering()) UpdateNameHint(step, steps, inode);
  pb::Attributes& attributes = *inode.mutable_attributes();
  const bool is_removed_directory = step.delta() < 0 && S_ISDIR(attributes.mode());
  attributes.set_link_count(is_removed_directory ? 0 : attributes.link_count() + step.delta());
  attributes.set_ctime(GetChangeTime(state, change, attributes));
  if (step.new_parent() != 0) attributes.set_parent(step.new_parent());
  UpdateParents(state, step, inode);
  MergePartitionRemovals(step.removals(), inode);
  RecordLinkChangeForClasses(state, change, inode);
  std::string deletion_key = RecordDeletion(state, change, inode);
  if (step.new_parent() != 0) attributes.set_sharing_time(change.check_time());
  if (step.has_name_project()) inode.set_may_span_projects(true);
  // The review decides for a file with names in several projects.
  const bool keeps_project =
      IsProjectDirectory(attributes) || (inode.may_span_projects() && attributes.link_count() > 1);
  if (step.has_new_project() && !keeps_project) ChangeProject(state, inode, step.new_project());
  if (attributes.link_count() != 0) {
    QueueProjectReview(state, inode);
    state.PutInode(inode);
    return;
  }
  CountInodes(state, attributes.mode(), -1);
  if (S_ISREG(attributes.mode())) {
    MakeOrphan(state, inode, std::move(deletion_key));
  } else {
    RemoveXattrs(state, attributes);
    state.DeleteInode(step.fid());
  }
}

void LogStep(ShardState& state, const pb::Step& step) {
  pb::ChangeRecord record = step.change();
  if (step.has_create_inode()) {
    const pb::Attributes& created = step.create_inode().inode().attributes();
    record.set_fid(created.fid());
    record.set_type(S_ISDIR(created.mode()) ? pb::ChangeRecord::MKDIR : pb::ChangeRecord::CREATE);
  }
  AppendChange(state, std::move(record));
}

}  // namespace

void ApplySteps(ShardState& state, const Steps& steps, const pb::CheckResults& check_results) {
  for (const pb::Step& step : steps) {
    if (step.has_remove_entry()) RemoveEntry(state, step);
    if (step.has_add_entry()) AddEntry(state, step, check_results.created_fid());
    if (step.has_create_inode()) CreateInode(state, step.create_inode());
    if (step.has_change_links()) ChangeLinks(state, step, steps);
    if (GetPartitionStepFid(step) != 0) ApplyPartitionStep(state, step);
    if (step.has_change()) LogStep(state, step);
  }
}

}  // namespace firn::meta
