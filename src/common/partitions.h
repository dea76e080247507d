#pragma once

#include <string_view>
#include <vector>

#include "common/ids.h"
#include "proto/meta.pb.h"

// A split directory has its names in several partitions. One is the directory's own inode, and each other is a hidden
// directory inode on another shard. Entries, leases, intents and requests on names have the FID of a partition. Every
// other reference has that of the directory: Attributes.parent, Inode.parents, deletion records and archive headers.
// All functions here are part of the stored format. See journal/split-directories.md.
namespace firn {

inline constexpr uint32_t kMaxPartitionCount = 32;
// Bounds the log entry that builds DirectoryLayout.filter, and the filter, which has one byte for each name.
inline constexpr size_t kMaxSplitNameCount = 131'072;

// The sequence number of a hidden partition has a marker bit, then 6 bits for the distance to the directory's shard,
// and then the directory's sequence number.
inline constexpr int kSplittableSequenceBits = 41;
inline constexpr Fid kPartitionMarker = Fid{1} << (kFidSequenceBits - 1);
inline constexpr Fid kSplittableSequenceMask = (Fid{1} << kSplittableSequenceBits) - 1;

constexpr bool IsHiddenPartition(Fid fid) { return (fid & kPartitionMarker) != 0; }
constexpr bool IsSplittable(Fid fid) { return fid == MakeFid(GetShard(fid), fid & kSplittableSequenceMask); }

// The directory of a partition. Returns any other FID unchanged.
constexpr Fid GetDirectoryFid(Fid fid) {
  if (!IsHiddenPartition(fid)) return fid;
  const ShardId biased_distance = (fid >> kSplittableSequenceBits) % (2 * kMaxPartitionCount);
  return MakeFid(GetShard(fid) + biased_distance - kMaxPartitionCount, fid & kSplittableSequenceMask);
}

// Requires that `shard` is the directory's own, or is in its PartitionRange.
constexpr Fid GetPartitionFid(Fid directory, ShardId shard) {
  if (shard == GetShard(directory)) return directory;
  const Fid biased_distance = GetShard(directory) + kMaxPartitionCount - shard;
  return MakeFid(
      shard, kPartitionMarker | (biased_distance << kSplittableSequenceBits) | (directory & kSplittableSequenceMask));
}

inline bool IsSameRange(const pb::PartitionRange& first, const pb::PartitionRange& second) {
  return first.first_shard() == second.first_shard() && first.count() == second.count();
}

// 0 for the empty range of a whole directory.
inline ShardId GetLastShard(const pb::PartitionRange& range) {
  return range.count() == 0 ? 0 : range.first_shard() + range.count() - 1;
}

// Whether a split of `directory` can have resulted in `range`.
bool IsValidRange(Fid directory, const pb::PartitionRange& range);
// The shards around that of `directory`.
pb::PartitionRange ChoosePartitionRange(Fid directory, ShardId open_shard_count);
// In the order of their shards. Empty for an empty `range`.
std::vector<Fid> ListHiddenPartitions(Fid directory, const pb::PartitionRange& range);

// Returns a DirectoryLayout.filter of the names that have these values of HashFilteredName.
std::string BuildNameFilter(const std::vector<uint64_t>& name_hashes);
uint64_t HashFilteredName(std::string_view name);

// The part of `name` that chooses its partition. It omits what programs add to the name of a file until it is complete,
// so that the final rename stays on one shard.
std::string_view GetNameStem(std::string_view name);
// The partition of `directory` to which `name` belongs.
Fid GetNameOwner(Fid directory, const pb::DirectoryLayout& layout, std::string_view name);

// Adds the times and the subdirectories of `partition` to `total`, in any order. An empty `total` has no FID. Once the
// directory's own inode has been added, `total` has its other attributes.
void MergePartitionAttributes(pb::Attributes partition, pb::Attributes& total);

}  // namespace firn
