#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "admin/link_sums.h"
#include "admin/namespace_scan.h"

namespace firn {

// Checks that entries and inodes agree on existence, types, link counts and parents.
class LinkCheck {
 public:
  LinkCheck(FsckContext& context, uint64_t estimated_inode_count) : context_(context), sums_(estimated_inode_count) {}

  // Takes each page of one scan of all shards.
  void AddPage(const pb::ScanShardResponse& page) { sums_.AddPage(page); }
  // Has `fid` examined whatever its bucket says.
  void AddSuspect(Fid fid);

  // Scans again as far as necessary, and reports the faults of inodes that do not change meanwhile.
  Task<> ReportFaults();

 private:
  Task<bool> AddSuspects(std::vector<Fid> fids);
  Task<bool> ConfirmSuspects();

  FsckContext& context_;
  LinkSums sums_;
  std::set<Fid> suspects_;
};

}  // namespace firn
