#pragma once

#include <string_view>

#include "common/partitions.h"
#include "meta/state/shard_state.h"

// What one shard knows of split directories. Each partition stores the whole layout, so it refuses a request that was
// routed by no layout, or by one from before the restore of a backup.
namespace firn::meta {

// ChangeLinks.removed_parent is a partition, because it also tells which log orders the removal.
inline Fid GetRemovedDirectory(const pb::Step::ChangeLinks& step) { return GetDirectoryFid(step.removed_parent()); }

// False if `name` belongs to another partition of `directory`, which is an inode of this shard.
inline bool OwnsName(const ShardState& state, const pb::Attributes& directory, std::string_view name) {
  return !directory.has_partitions() ||
         GetNameOwner(GetDirectoryFid(directory.fid()), *state.GetDirectoryLayout(directory.fid()), name) ==
             directory.fid();
}

// WRONG_PARTITION unless `name` belongs to `parent`. A missing inode passes, unless it is a hidden partition.
Status CheckNameOwner(const ShardState& state, Fid parent, std::string_view name);

// The partition of `directory` to which `name` belongs, if that is on this shard, and otherwise 0.
Fid FindLocalOwner(const ShardState& state, Fid directory, std::string_view name);

// What all partitions of a directory have in common, as the step that creates one. Its inode has no FID.
pb::Step::CreatePartition MakePartitionTemplate(const pb::Inode& directory, const pb::DirectoryLayout& layout);
// Equal for all partitions of a directory, unless a transaction that changes them is in progress.
uint64_t ComputePartitionHash(const ShardState& state, const pb::Inode& partition);

}  // namespace firn::meta
