#pragma once

#include <set>
#include <vector>

#include "archive/copy_repairer.h"
#include "archive/object_scan.h"
#include "archive/volume_watcher.h"
#include "cluster/inventory_methods.h"
#include "storage/quarantine.h"

namespace firn {

// Compares this node's copies with a shard's objects in both directions: it quarantines the copies that the shard does
// not name, and has the missing ones rebuilt. It deletes nothing, because only a purge record proves that a copy is not
// needed. Records are read only in the FID ranges whose digests differ, or in all if the shard has no digests yet.
class InventoryComparer {
 public:
  InventoryComparer(VolumeStore& store, ShardRouter& router, HistoryTracker& history, Quarantine<ObjectId>& quarantine,
                    CopyRepairer& repairer, SoleCopyTracker& sole_copies, VolumeWatcher& watcher);

  // Fails if some stored copies cannot be checked, and still looks for the missing ones.
  Task<Status> CompareShard(ShardId shard);

  // Whether a digest of `shard` has been corrected since the start of its last comparison.
  bool HasCorrectedDigest(ShardId shard) const { return corrected_shards_.contains(shard); }
  bool HasCorrectedDigests() const { return !corrected_shards_.empty(); }

  // Returns the stored copies among `ids` that the shard does not name, and releases the others from the quarantine.
  Task<std::vector<ObjectId>> FindUnnamedCopies(ShardId shard, const std::vector<ObjectId>& ids);

  // Counts records that a shard has read for this node, and limits their rate.
  Task<> ThrottleScan(int64_t record_count);
  uint64_t GetRecordCount() const { return record_count_; }

 private:
  struct RangeCheck {
    bool checks_stored = false;
    bool finds_missing = false;
    bool has_sole_copy = false;
    bool may_lack_redundancy = false;
  };

  Task<Status> CompareDigests(ShardId shard, pb::ListDigestsResponse page);
  RangeCheck PlanRangeCheck(const pb::RangeDigest& digest, const CatalogDigest& own_digest) const;
  // These take the FIDs [begin, end) of one shard.
  Task<Status> CheckStoredCopies(Fid begin, Fid end);
  Task<> FindMissingCopies(Fid begin, Fid end);
  Task<> CheckObjects(const pb::ListObjectsResponse& page);
  Task<> CheckQuarantinedCopies(ShardId shard);

  // Computes the digests of `shard` from the catalog's records. Returns how many have changed.
  Task<uint64_t> RecomputeDigests(ShardId shard, ScanPacer& pacer);
  Task<> RunRedundancyChecks();
  Task<> RunVerification();

  VolumeStore& store_;
  ShardRouter& router_;
  HistoryTracker& history_;
  Quarantine<ObjectId>& quarantine_;
  CopyRepairer& repairer_;
  SoleCopyTracker& sole_copies_;
  VolumeWatcher& watcher_;
  std::set<ShardId> corrected_shards_;
  std::set<uint64_t> unchecked_ranges_;  // For RunRedundancyChecks.
  Notifier range_added_;
  bool has_checked_volumes_ = false;
  uint64_t record_count_ = 0;
  ScanPacer pacer_{kScannedRecordsPerSecond};
  ScanPacer migration_pacer_;
  TaskScope tasks_;
};

}  // namespace firn
