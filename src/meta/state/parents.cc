#include "meta/state/parents.h"

#include <sys/stat.h>

#include <algorithm>

namespace firn::meta {
namespace {

// In a full list, a new directory replaces a repeated one. Returns whether the list has changed.
bool AddParent(pb::Inode& inode, Fid parent) {
  auto& parents = *inode.mutable_parents();
  if (parents.size() < kMaxParentCount) {
    parents.Add(parent);
    return true;
  }
  if (std::ranges::count(parents, parent) != 0) return false;
  const auto repeated = std::ranges::find_if(parents, [&](Fid fid) { return std::ranges::count(parents, fid) > 1; });
  if (repeated == parents.end()) return false;
  *repeated = parent;
  return true;
}

// A name may be reported twice, and a rename may have recorded it already.
void RecordParent(ShardState& state, const pb::RecordParents::Name& name) {
  std::optional<pb::Inode> inode = state.GetInode(name.fid());
  if (!inode || inode->attributes().link_count() == 0) return;
  const bool has_all_names = std::cmp_greater_equal(inode->parents_size(), inode->attributes().link_count());
  if (has_all_names && std::ranges::count(inode->parents(), name.parent()) != 0) return;
  if (AddParent(*inode, name.parent())) state.PutInode(*inode);
}

}  // namespace

void UpdateParents(const pb::Step::ChangeLinks& step, pb::Inode& inode) {
  if (S_ISDIR(inode.attributes().mode())) return;
  auto& parents = *inode.mutable_parents();
  const uint32_t link_count = inode.attributes().link_count();
  if (link_count == 0 || (link_count == 1 && step.added_parent() != 0)) parents.Clear();
  const auto removed = std::ranges::find(parents, step.removed_parent());
  // In a list with fewer entries than names, the last entry of a directory may stand for several.
  const bool had_all_names = parents.size() >= int64_t{link_count} - step.delta();
  if (removed != parents.end() && (had_all_names || std::ranges::count(parents, *removed) > 1)) parents.erase(removed);
  if (step.added_parent() == 0 || AddParent(inode, step.added_parent())) return;
  // A file that is moved or linked must not be left with only outdated directories.
  if (std::ranges::count(parents, step.added_parent()) != 0) return;
  parents.erase(parents.begin());
  parents.Add(step.added_parent());
}

bool HasUnrecordedParents(const ShardState& state) {
  return state.header().last_fid_sequence() != 0 && !state.header().are_parents_recorded();
}

void ApplyRecordParents(ShardState& state, const pb::RecordParents& command) {
  for (const pb::RecordParents::Name& name : command.names()) {
    if (GetShard(name.fid()) == state.shard()) RecordParent(state, name);
  }
  if (!command.has_cursor()) return;
  pb::ShardHeader& header = state.mutable_uncounted_header();
  header.set_parent_cursor(command.cursor());
  header.set_are_parents_recorded(command.cursor().empty());
}

}  // namespace firn::meta
