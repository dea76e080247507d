#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "archive/volume_device.h"
#include "archive/volume_format.h"
#include "common/time.h"
#include "io/disk.h"

namespace firn {

struct VolumeEntry {
  VolumeId id = 0;
  pb::VolumeRecord record;
};

// The copies of one range of FIDs; see archive/inventory_digest.h.
struct CatalogDigest {
  uint64_t sum = 0;  // A bad copy adds another hash than the shard's. A synthetic one adds none.
  uint64_t synthetic_count = 0;

  bool operator==(const CatalogDigest&) const = default;
};

// An archive node's index of copies, volumes and tombstones. A copy exists once it is in the catalog, which happens
// only after its read-back. Changes are durable after Sync.
class Catalog {
 public:
  static constexpr char kCopyPrefix = 'o';

  static Task<Result<std::unique_ptr<Catalog>>> Open(Disk& disk);
  Catalog(std::unique_ptr<KeyValueStore> store, pb::CatalogRecord summary)
      : store_(std::move(store)), summary_(std::move(summary)) {}

  const pb::CatalogRecord& GetSummary() const { return summary_; }
  // For the records of HistoryTracker and Quarantine.
  KeyValueStore& GetStore() { return *store_; }
  // Does nothing if all changes are durable.
  Task<Status> Sync();

  std::optional<pb::CopyRecord> FindCopy(const ObjectId& id) const;
  // At most `limit` copies with ids above `after` and FIDs below `end_fid`, in id order.
  std::vector<CatalogEntry> ListCopies(const ObjectId& after, size_t limit, Fid end_fid = UINT64_MAX) const;
  // At most `limit` copies of `volume` that follow `after`, in the order of their end offsets and then ids.
  std::vector<CatalogEntry> ListVolumeCopies(VolumeId volume, const std::optional<CatalogEntry>& after,
                                             size_t limit) const;
  // Adds or replaces the copies, whose ids must be distinct.
  void PutCopies(const std::vector<CatalogEntry>& copies);

  // Removes the copy without a tombstone.
  void ForgetCopy(const ObjectId& id);
  // `observer` is called, before the change, with the former volume of each copy that PutCopies puts into another.
  void SetMoveObserver(Function<void(VolumeId source)> observer) { move_observer_ = std::move(observer); }

  // Every change of a copy changes its digest. But a program from before kInventoryIndexesLevel does not do that, so a
  // shard's digests are valid only once they have been recomputed at that level.
  bool HasDigests(ShardId shard) const;
  void SetHasDigests(ShardId shard);
  std::vector<ShardId> ListShardsWithDigests() const;
  // At most `limit` of the ranges [begin, end). A range without copies is omitted.
  std::map<uint64_t, CatalogDigest> ListDigests(uint64_t begin, uint64_t end, size_t limit) const;
  struct Recomputation {
    uint64_t next_range = 0;
    uint64_t record_count = 0;
    uint64_t changed_count = 0;
  };
  // Computes the digests of the first ranges of [begin, end) from their copies, until it has read `limit` records.
  Recomputation RecomputeDigests(uint64_t begin, uint64_t end, size_t limit);

  // Removes the copies that exist, and leaves a tombstone for each of `ids`.
  void PurgeCopies(const std::set<ObjectId>& ids, WallTime now);
  bool IsPurged(const ObjectId& id) const;
  void RemoveTombstone(const ObjectId& id);
  // A page of the ids above `after` that have a tombstone.
  pb::ListCopiesResponse ListTombstones(const ObjectId& after) const;
  // Examines the next `limit` tombstones after `cursor`, and drops those from before `cutoff`. Returns the next
  // cursor, or nothing at the end.
  std::optional<ObjectId> ExpireTombstones(const ObjectId& cursor, WallTime cutoff, size_t limit);

  std::optional<pb::VolumeRecord> FindVolume(VolumeId volume) const;
  std::optional<VolumeId> FindNextVolume(VolumeId after) const;
  // At most `limit` volumes with ids above `after`, in id order. The imported ones come last.
  std::vector<VolumeEntry> ListVolumes(VolumeId after, size_t limit) const;
  // Whether a directory with the files of `volumes` can be the node's: the catalog knows one of them, or expects none.
  bool MatchesVolumeFiles(const std::vector<VolumeId>& volumes) const;
  // Adds the volume if it is unknown.
  void SetVolumeOpen(VolumeId volume, bool is_open);
  // No value makes the volume a spooled one again.
  void SetStoredVolume(VolumeId volume, const std::optional<pb::StoredVolume>& stored);
  // Whether a back end holds a volume with copies.
  bool HasStoredVolumes() const;
  // A leftover was found only in the back end, and without an index. Its removal may have begun, or a late upload may
  // have brought it back, so a late removal may delete it at any time. The mark stays until the volume is removed.
  void MarkLeftover(VolumeId volume);
  bool IsLeftover(VolumeId volume) const;
  void SetBackendFingerprint(uint64_t fingerprint);
  void SetHasVolumeIdentity(bool has_volume_identity);
  void SetLedgerEnd(uint64_t entry_count, VolumeId last_block);
  // Call it in ascending order of `begin`.
  void AddUnidentifiedRange(VolumeId volume, uint64_t begin, uint64_t end);
  void ClearUnidentifiedRanges(VolumeId volume);
  // Forgets a volume without copies whose file is durably gone.
  void RemoveVolume(VolumeId volume);
  std::vector<VolumeId> ListEmptyVolumes() const;
  // Adds the volume if it is unknown. The reason stays until the volume is removed.
  void SetRepackReason(VolumeId volume, pb::RepackReason reason);
  std::vector<VolumeId> ListVolumesToRepack() const;
  void SetScrubCursor(VolumeId volume);

 private:
  struct Update {
    WriteBatch batch;
    std::map<VolumeId, pb::VolumeRecord> volumes;
    std::map<uint64_t, CatalogDigest> digests;
  };

  bool HasOwnVolumeWithCopies(bool is_stored) const;
  void ComputeVolumeCounters();
  void RewritePositionKeys();
  std::vector<VolumeId> ListIndexedVolumes(char prefix) const;
  void AdjustVolumeCount(VolumeId volume, int64_t difference);
  // `sign` is 1 to add the volume to the summary's sums, and -1 to subtract it.
  void CountVolume(VolumeId volume, const pb::VolumeRecord& record, int64_t sign);
  pb::VolumeRecord& EditVolume(Update& update, VolumeId volume);
  CatalogDigest& EditDigest(Update& update, Fid fid) const;
  // Returns the copy's volume, or 0 if it is unknown.
  VolumeId RemoveCopy(Update& update, const ObjectId& id);
  void Commit(Update update);

  std::unique_ptr<KeyValueStore> store_;
  pb::CatalogRecord summary_;
  Function<void(VolumeId)> move_observer_;
  uint64_t change_count_ = 1;  // An earlier process may have left unsynced changes.
  uint64_t synced_change_count_ = 0;
};

}  // namespace firn
