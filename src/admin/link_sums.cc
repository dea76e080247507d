#include "admin/link_sums.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include <absl/container/btree_map.h>

#include "common/checksum.h"
#include "common/partitions.h"

namespace firn {
namespace {

constexpr uint64_t kMinBucketCount = 1 << 16;
constexpr uint64_t kInodesPerBucket = 1024;
constexpr uint64_t kMaxInodesPerPass = 4 << 20;  // About 100 MB.

uint64_t HashFields(Fid fid, uint64_t type, Fid parent) {
  const std::array<uint64_t, 3> fields = {fid, type, parent};
  return ComputeHash(std::string_view(reinterpret_cast<const char*>(fields.data()), sizeof(fields)));
}

uint64_t HashName(Fid fid, uint32_t type, Fid parent) { return HashFields(fid, type, type == S_IFDIR ? parent : 0); }
uint64_t HashSubdirectory(Fid parent) { return HashFields(parent, 0, 0); }
uint64_t HashFileParent(Fid fid, Fid parent) { return HashFields(fid, 1, parent); }
uint64_t HashPartition(Fid fid, uint64_t partition_hash) { return HashFields(fid, 2, partition_hash); }

}  // namespace

// Over a consistent namespace, the terms of each FID add up to zero modulo 2^64.
void LinkSums::ForEachTerm(const pb::ScanShardResponse& page, FunctionRef<void(Fid, uint64_t)> add_term) const {
  for (const auto& record : page.inodes()) {
    const pb::Attributes& inode = record.attributes();
    uint64_t expected = GetExpectedNameCount(inode) * HashName(inode.fid(), inode.mode() & S_IFMT, inode.parent());
    if (S_ISDIR(inode.mode())) expected += (uint64_t{inode.link_count()} - 2) * HashSubdirectory(inode.fid());
    for (const Fid parent : record.parents()) expected += HashFileParent(inode.fid(), parent);
    if (inode.is_partition()) {
      expected += HashPartition(inode.fid(), record.partition_hash());
    } else {
      for (const Fid partition : ListHiddenPartitions(inode.fid(), inode.partitions()))
        add_term(partition, HashPartition(partition, record.partition_hash()));
    }
    add_term(inode.fid(), -expected);
  }
  for (const auto& record : page.entries()) {
    const pb::DirectoryEntry& entry = record.entry();
    add_term(entry.fid(), HashName(entry.fid(), entry.type(), GetDirectoryFid(record.parent())));
    if (entry.type() == S_IFDIR) {
      add_term(record.parent(), HashSubdirectory(record.parent()));
    } else if (compares_file_parents_) {
      add_term(entry.fid(), HashFileParent(entry.fid(), GetDirectoryFid(record.parent())));
    }
  }
}

uint32_t GetExpectedNameCount(const pb::Attributes& inode) {
  if (inode.fid() == kRootFid || inode.is_partition()) return 0;
  return S_ISDIR(inode.mode()) ? 1 : inode.link_count();
}

LinkSums::LinkSums(uint64_t estimated_inode_count, bool compares_file_parents)
    : compares_file_parents_(compares_file_parents),
      bucket_sums_(std::max(kMinBucketCount, estimated_inode_count / kInodesPerBucket)) {}

size_t LinkSums::GetBucket(Fid fid) const { return HashFields(fid, 0, fid) % bucket_sums_.size(); }

void LinkSums::AddPage(const pb::ScanShardResponse& page) {
  inode_count_ += page.inodes_size();
  ForEachTerm(page, [this](Fid fid, uint64_t term) { bucket_sums_[GetBucket(fid)] += term; });
}

// Each pass repeats the sums for the single FIDs of a range of buckets.
Task<bool> LinkSums::FindUnbalancedFids(Scanner scan, Function<Task<bool>(std::vector<Fid>)> handle_fids) const {
  const uint64_t buckets_per_pass = kMaxInodesPerPass / (inode_count_ / bucket_sums_.size() + 1);
  for (size_t first_bucket = 0, end_bucket = 0; first_bucket < bucket_sums_.size(); first_bucket = end_bucket) {
    uint64_t unbalanced_count = 0;
    for (; end_bucket < bucket_sums_.size() && unbalanced_count <= buckets_per_pass; ++end_bucket) {
      if (bucket_sums_[end_bucket] != 0) ++unbalanced_count;
    }
    if (unbalanced_count == 0) continue;
    absl::btree_map<Fid, uint64_t> sums;
    const auto add_term = [&](Fid fid, uint64_t term) {
      const size_t bucket = GetBucket(fid);
      if (bucket < first_bucket || bucket >= end_bucket || bucket_sums_[bucket] == 0) return;
      const uint64_t sum = sums[fid] += term;
      if (sum == 0) sums.erase(fid);
    };
    if (!co_await scan([&](const pb::ScanShardResponse& page) { ForEachTerm(page, add_term); })) co_return false;
    std::vector<Fid> fids;
    for (const auto& [fid, sum] : sums) fids.push_back(fid);
    if (!co_await handle_fids(std::move(fids))) co_return false;
  }
  co_return true;
}

}  // namespace firn
