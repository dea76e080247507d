#pragma once

#include <utility>
#include <vector>

#include "meta/state/shard_state.h"

// Inode.parents, from which a FID's paths are found. It holds one directory for each name, so that it changes only in
// entries that store the inode anyway. Table::kOverflowParent counts the names beyond kMaxParentCount. If an earlier
// version stored more names than that, and while ParentRecorder runs, the list can lack a directory or keep one too
// long. So a reader looks for the names in those directories. See journal/path-lookup.md.
namespace firn::meta {

inline constexpr int kMaxParentCount = 32;

inline bool HasAllParents(const pb::Inode& file) {
  return std::cmp_greater_equal(file.parents_size() + file.overflow_name_count(), file.attributes().link_count());
}

bool IsListedParent(const ShardState& state, const pb::Inode& file, Fid directory);
// Without duplicates, in ascending order.
std::vector<Fid> ListParents(const ShardState& state, const pb::Inode& file);

// Applies the change of names in `step` to `inode`, which already has its new link count.
void UpdateParents(ShardState& state, const pb::Step::ChangeLinks& step, pb::Inode& inode);

// Whether the shard has names that were stored before inodes listed their directories.
bool HasUnrecordedParents(const ShardState& state);

void ApplyRecordParents(ShardState& state, const pb::RecordParents& command);

}  // namespace firn::meta
