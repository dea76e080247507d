#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/function.h"
#include "common/ids.h"
#include "io/task.h"
#include "proto/meta_admin.pb.h"

namespace firn {

uint32_t GetExpectedNameCount(const pb::Attributes& inode);

// Finds the FIDs on whose existence, type, link count or parent the entries and the inodes disagree, in a few bytes for
// each thousand files. Each entry adds a hash to the bucket of its inode, and each inode subtracts the hashes of the
// entries that it expects. Only buckets whose sum is not zero are looked at again.
class LinkSums {
 public:
  using PageVisitor = std::function<void(const pb::ScanShardResponse& page)>;
  // Scans all shards. Returns false after a failure.
  using Scanner = Function<Task<bool>(PageVisitor visitor)>;

  // With `compares_file_parents`, a file is also unbalanced if the `parents` of its record are not the directories of
  // its names. That list can be inexact; see meta/state/parents.h.
  explicit LinkSums(uint64_t estimated_inode_count, bool compares_file_parents = false);

  // Takes each page of one scan of all shards.
  void AddPage(const pb::ScanShardResponse& page);

  // Scans again as far as necessary, and passes the FIDs to `handle_fids` in batches. Returns false as soon as one of
  // the two functions does.
  Task<bool> FindUnbalancedFids(Scanner scan, Function<Task<bool>(std::vector<Fid>)> handle_fids) const;

 private:
  size_t GetBucket(Fid fid) const;
  void ForEachTerm(const pb::ScanShardResponse& page, FunctionRef<void(Fid fid, uint64_t term)> add_term) const;

  bool compares_file_parents_;
  std::vector<uint64_t> bucket_sums_;
  uint64_t inode_count_ = 0;
};

}  // namespace firn
