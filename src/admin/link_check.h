#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "admin/namespace_scan.h"

namespace firn {

// Checks that entries and inodes agree on existence, types, link counts and parents, in a few bytes for each thousand
// files. Each entry adds a hash to the bucket of its inode, and each inode subtracts the hashes of the entries that it
// expects. Only buckets whose sum is not zero are looked at again.
class LinkCheck {
 public:
  LinkCheck(FsckContext& context, uint64_t estimated_inode_count);

  // Takes each page of one scan of all shards.
  void AddPage(const pb::ScanShardResponse& page);
  // Has `fid` examined whatever its bucket says.
  void AddSuspect(Fid fid);

  // Scans again as far as necessary, and reports the faults of inodes that do not change meanwhile.
  Task<> ReportFaults();

 private:
  size_t GetBucket(Fid fid) const;
  Task<bool> FindSuspects(size_t first_bucket, size_t end_bucket);
  Task<bool> ConfirmSuspects();

  FsckContext& context_;
  std::vector<uint64_t> bucket_sums_;
  uint64_t inode_count_ = 0;
  std::set<Fid> suspects_;
};

}  // namespace firn
