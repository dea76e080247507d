#include "meta/state/parents.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "common/command_rules.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

std::string MakeOverflowKey(const pb::Inode& inode, Fid parent) {
  return MakeKey(Table::kOverflowParent, inode.attributes().fid(), parent);
}

// Visits the directories from `first_parent` on, until `visitor` returns false.
void ScanOverflow(const ShardState& state, const pb::Inode& inode, Fid first_parent, FunctionRef<bool(Fid)> visitor) {
  if (inode.overflow_name_count() == 0) return;
  state.Scan(MakeOverflowKey(inode, first_parent), MakeKey(Table::kOverflowParent, inode.attributes().fid() + 1),
             [&](std::string_view key, std::string_view /*value*/) { return visitor(GetKeyInteger(key, 1)); });
}

int GetOverflowCount(const ShardState& state, const pb::Inode& inode, Fid parent) {
  const std::optional<std::string> record = state.Get(MakeOverflowKey(inode, parent));
  if (!record) return 0;
  std::string_view value = *record;
  return static_cast<int>(ConsumeBigEndian<uint32_t>(value));
}

void AddOverflowCount(ShardState& state, pb::Inode& inode, Fid parent, int delta) {
  inode.set_overflow_name_count(inode.overflow_name_count() + delta);
  const uint32_t count = GetOverflowCount(state, inode, parent) + delta;
  if (count == 0) return state.Delete(MakeOverflowKey(inode, parent));
  std::string value;
  AppendBigEndian(value, count);
  state.Put(MakeOverflowKey(inode, parent), std::move(value));
}

// Keeps the list full, so that it is complete again once the names fit.
void UpdateWithOverflow(ShardState& state, const pb::Step::ChangeLinks& step, pb::Inode& inode) {
  if (step.added_parent() != 0) AddOverflowCount(state, inode, step.added_parent(), 1);
  if (GetRemovedDirectory(step) == 0) return;
  if (GetOverflowCount(state, inode, GetRemovedDirectory(step)) > 0)
    return AddOverflowCount(state, inode, GetRemovedDirectory(step), -1);
  const auto removed = std::ranges::find(*inode.mutable_parents(), GetRemovedDirectory(step));
  if (removed == inode.mutable_parents()->end()) return;
  // A scan from the start would pass the deletion markers of all earlier replacements.
  for (const Fid first_parent : {GetRemovedDirectory(step), Fid{0}}) {
    ScanOverflow(state, inode, first_parent, [&](Fid parent) {
      *removed = parent;
      return false;
    });
    if (*removed != GetRemovedDirectory(step)) return AddOverflowCount(state, inode, *removed, -1);
  }
}

void ClearOverflow(ShardState& state, pb::Inode& inode) {
  if (inode.overflow_name_count() == 0) return;
  for (const Fid parent : ListParents(state, inode))
    AddOverflowCount(state, inode, parent, -GetOverflowCount(state, inode, parent));
}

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
  if (!inode || inode->attributes().link_count() == 0 || inode->overflow_name_count() != 0) return;
  if (HasAllParents(*inode) && std::ranges::count(inode->parents(), name.parent()) != 0) return;
  if (AddParent(*inode, name.parent())) state.PutInode(*inode);
}

}  // namespace

bool IsListedParent(const ShardState& state, const pb::Inode& file, Fid directory) {
  return std::ranges::count(file.parents(), directory) != 0 ||
         (file.overflow_name_count() != 0 && GetOverflowCount(state, file, directory) > 0);
}

std::vector<Fid> ListParents(const ShardState& state, const pb::Inode& file) {
  std::set<Fid> parents(file.parents().begin(), file.parents().end());
  ScanOverflow(state, file, /*first_parent=*/0, [&](Fid parent) {
    parents.insert(parent);
    return true;
  });
  return {parents.begin(), parents.end()};
}

void UpdateParents(ShardState& state, const pb::Step::ChangeLinks& step, pb::Inode& inode) {
  if (S_ISDIR(inode.attributes().mode())) return;
  auto& parents = *inode.mutable_parents();
  const uint32_t link_count = inode.attributes().link_count();
  const bool begins_overflow = step.delta() == 1 && link_count == kMaxParentCount + 1 &&
                               parents.size() == kMaxParentCount &&
                               rules::kParentListsOverflow.AppliesTo(state.entry_version());
  if (link_count <= 1) ClearOverflow(state, inode);  // A restore removes any number of names in one step.
  if (begins_overflow || inode.overflow_name_count() != 0) return UpdateWithOverflow(state, step, inode);
  if (link_count == 0 || (link_count == 1 && step.added_parent() != 0)) parents.Clear();
  const auto removed = std::ranges::find(parents, GetRemovedDirectory(step));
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
