#include "common/partitions.h"

#include <algorithm>
#include <array>

#include <absl/strings/ascii.h>

#include "common/checksum.h"

namespace firn {
namespace {

// With 8 bits for each name, 2% of the later names pass the filter too, and so go to the directory's own shard.
constexpr int kProbeCount = 5;
constexpr size_t kMinFilterSize = 64;
constexpr uint64_t kStemSeed = 1;
constexpr auto kTemporarySuffixes =
    std::to_array<std::string_view>({".tmp", ".temp", ".part", ".partial", ".new", ".lock", "~"});
// rsync writes NAME as .NAME.XXXXXX.
constexpr size_t kRsyncSuffixLength = 6;

size_t GetProbedBit(uint64_t name_hash, int probe, size_t filter_size) {
  return MixBits(name_hash + probe) % (8 * filter_size);
}

bool MayContain(std::string_view filter, std::string_view name) {
  if (filter.empty()) return false;
  const uint64_t name_hash = HashFilteredName(name);
  for (int probe = 0; probe < kProbeCount; ++probe) {
    const size_t bit = GetProbedBit(name_hash, probe, filter.size());
    if ((static_cast<uint8_t>(filter[bit / 8]) & (1U << (bit % 8))) == 0) return false;
  }
  return true;
}

}  // namespace

bool IsValidRange(Fid directory, const pb::PartitionRange& range) {
  return IsSplittable(directory) && range.count() >= 2 && range.count() <= kMaxPartitionCount &&
         range.first_shard() >= kFirstShard && range.first_shard() <= GetShard(directory) &&
         GetShard(directory) <= GetLastShard(range);
}

pb::PartitionRange ChoosePartitionRange(Fid directory, ShardId open_shard_count) {
  const ShardId shard_count = std::max(open_shard_count, GetShard(directory));
  pb::PartitionRange range;
  range.set_count(std::min(shard_count, kMaxPartitionCount));
  const ShardId centered_shard = GetShard(directory) - std::min(GetShard(directory), range.count() / 2);
  range.set_first_shard(std::clamp(centered_shard, kFirstShard, shard_count - range.count() + 1));
  return range;
}

std::vector<Fid> ListHiddenPartitions(Fid directory, const pb::PartitionRange& range) {
  std::vector<Fid> partitions;
  for (ShardId shard = range.first_shard(); shard < range.first_shard() + range.count(); ++shard) {
    if (shard != GetShard(directory)) partitions.push_back(GetPartitionFid(directory, shard));
  }
  return partitions;
}

std::string BuildNameFilter(const std::vector<uint64_t>& name_hashes) {
  std::string filter(std::max(name_hashes.size(), kMinFilterSize), '\0');
  for (const uint64_t name_hash : name_hashes) {
    for (int probe = 0; probe < kProbeCount; ++probe) {
      const size_t bit = GetProbedBit(name_hash, probe, filter.size());
      filter[bit / 8] = static_cast<char>(static_cast<uint8_t>(filter[bit / 8]) | (1U << (bit % 8)));
    }
  }
  return filter;
}

uint64_t HashFilteredName(std::string_view name) { return ComputeHash(name); }

std::string_view GetNameStem(std::string_view name) {
  if (name.starts_with('.')) {
    name.remove_prefix(1);
    const size_t dot = name.rfind('.');
    if (dot != std::string_view::npos && name.size() - dot - 1 == kRsyncSuffixLength &&
        std::ranges::all_of(name.substr(dot + 1), absl::ascii_isalnum)) {
      name = name.substr(0, dot);
    }
  }
  for (const std::string_view suffix : kTemporarySuffixes) {
    if (name.ends_with(suffix)) return name.substr(0, name.size() - suffix.size());
  }
  return name;
}

Fid GetNameOwner(Fid directory, const pb::DirectoryLayout& layout, std::string_view name) {
  const pb::PartitionRange& range = layout.partitions();
  if (range.count() == 0 || MayContain(layout.filter(), name)) return directory;
  return GetPartitionFid(directory, range.first_shard() + ComputeHash(GetNameStem(name), kStemSeed) % range.count());
}

// The mtime is that of the latest change of an entry, or else the one that the directory's own inode was given.
void MergePartitionAttributes(pb::Attributes partition, pb::Attributes& total) {
  if (total.fid() == 0 || !partition.is_partition()) partition.Swap(&total);
  if (partition.fid() == 0) return;
  total.set_link_count(total.link_count() + partition.link_count() - 2);
  total.set_ctime(std::max(total.ctime(), partition.ctime()));
  total.set_partition_version(total.partition_version() + partition.partition_version());
  if (partition.has_common_mtime() || (!total.has_common_mtime() && total.mtime() >= partition.mtime())) return;
  total.set_mtime(partition.mtime());
  total.set_has_common_mtime(false);
}

}  // namespace firn
