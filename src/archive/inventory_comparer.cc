#include "archive/inventory_comparer.h"

#include <algorithm>

#include "archive/inventory_digest.h"

namespace firn {
namespace {

constexpr size_t kPageSize = 1024;
constexpr int64_t kMigratedRecordsPerSecond = 500'000;
constexpr Duration kMinVerificationPause = 6h;
constexpr int kVerificationPauseFactor = 10;  // As a multiple of the last pass's duration.

// Whether an object of `digest` may have a RedundancyFault that `node` can repair, other than one that unpaired_count
// shows. A digest tells neither imported locations from own ones, nor which holders have the same objects.
bool MayLackRedundancy(const pb::ClusterMap& map, const pb::RangeDigest& digest, NodeId node) {
  if (!Contains(map.archive_nodes(), node)) return false;
  std::vector<NodeId> holders;
  for (const pb::RangeDigest::Holder& holder : digest.holders()) {
    if (holder.node() == node || !Contains(map.archive_nodes(), holder.node())) continue;
    // Without a sum, all its copies are synthetic ones.
    if (holder.sum() != 0 && holder.sole_count() > holder.unpaired_count()) return true;
    if (CountDomainConflicts(map, holder.node(), holders) > 0 && CountDomainConflicts(map, node, {holder.node()}) == 0)
      return true;
    holders.push_back(holder.node());
  }
  return false;
}

}  // namespace

InventoryComparer::InventoryComparer(VolumeStore& store, ShardRouter& router, HistoryTracker& history,
                                     Quarantine<ObjectId>& quarantine, CopyRepairer& repairer,
                                     SoleCopyTracker& sole_copies, VolumeWatcher& watcher)
    : store_(store),
      router_(router),
      history_(history),
      quarantine_(quarantine),
      repairer_(repairer),
      sole_copies_(sole_copies),
      watcher_(watcher),
      migration_pacer_(kMigratedRecordsPerSecond) {
  tasks_.Spawn(RunVerification());
  tasks_.Spawn(RunRedundancyChecks());
}

Task<Status> InventoryComparer::CompareShard(ShardId shard) {
  corrected_shards_.erase(shard);
  pb::ListDigestsResponse page = co_await CallUntilAnswered(router_, shard, methods::kListDigests, {});
  if (!page.is_indexed()) {
    const Status status = co_await CheckStoredCopies(MakeFid(shard, 0), MakeFid(shard + 1, 0));
    co_await FindMissingCopies(MakeFid(shard, 0), MakeFid(shard + 1, 0));
    co_return status;
  }
  // The shard's feature level keeps out the programs that would change the catalog without its digests.
  if (!store_.GetCatalog().HasDigests(shard)) {
    co_await RecomputeDigests(shard, migration_pacer_);
    store_.GetCatalog().SetHasDigests(shard);
    std::ignore = co_await store_.GetCatalog().Sync();  // Otherwise the next start may compute them again.
  }
  // A copy whose volume is missing or truncated must be marked as bad first, which changes its digest.
  const Status volume_status = has_checked_volumes_ ? Status() : co_await watcher_.CheckVolumes();
  has_checked_volumes_ |= volume_status.ok();
  const Status status = co_await CompareDigests(shard, std::move(page));
  co_await CheckQuarantinedCopies(shard);
  co_return volume_status.ok() ? status : volume_status;
}

Task<Status> InventoryComparer::CompareDigests(ShardId shard, pb::ListDigestsResponse page) {
  const TimePoint start_time = GetNow();
  const uint64_t shard_end = GetDigestRange(MakeFid(shard + 1, 0));
  Status status;
  pb::ListDigestsRequest request;
  request.set_first_range(GetDigestRange(MakeFid(shard, 0)));
  while (true) {
    if (!page.is_indexed()) co_return Status(pb::UNAVAILABLE, "the shard's metadata has been replaced");
    uint64_t end = page.next_range() != 0 ? page.next_range() : shard_end;
    std::map<uint64_t, CatalogDigest> own_digests =
        store_.GetCatalog().ListDigests(request.first_range(), end, kPageSize);
    if (own_digests.size() == kPageSize) end = own_digests.rbegin()->first + 1;
    std::map<uint64_t, RangeCheck> checks;
    for (const auto& [range, digest] : own_digests) checks[range] = PlanRangeCheck({}, digest);
    for (const pb::ListDigestsResponse::Entry& entry : page.entries()) {
      if (entry.range() < end) checks[entry.range()] = PlanRangeCheck(entry.digest(), own_digests[entry.range()]);
    }
    co_await ThrottleScan(page.entries_size());

    for (const auto& [range, check] : checks) {
      if (check.checks_stored) {
        if (Status error = co_await CheckStoredCopies(GetFirstFid(range), GetFirstFid(range + 1)); !error.ok())
          status = std::move(error);
      }
      // One sole copy is enough for `safe-to-stop`, and an import can have a billion.
      if (check.finds_missing || (check.has_sole_copy && !sole_copies_.HasAnySince(shard, start_time)))
        co_await FindMissingCopies(GetFirstFid(range), GetFirstFid(range + 1));
      if (check.may_lack_redundancy && !check.finds_missing && unchecked_ranges_.insert(range).second)
        range_added_.NotifyAll();
    }
    if (end == shard_end) co_return status;
    request.set_first_range(end);
    page = co_await CallUntilAnswered(router_, shard, methods::kListDigests, request);
  }
}

InventoryComparer::RangeCheck InventoryComparer::PlanRangeCheck(const pb::RangeDigest& digest,
                                                                const CatalogDigest& own_digest) const {
  const pb::ClusterMap& map = router_.GetMap();
  RangeCheck check;
  uint64_t expected_sum = 0;
  for (const pb::RangeDigest::Holder& holder : digest.holders()) {
    if (holder.node() == store_.GetNode()) {
      expected_sum = holder.sum();
      check.has_sole_copy = holder.sole_count() > 0;
    } else if (map.archive_placement_version() != 0 && Contains(map.archive_nodes(), store_.GetNode())) {
      // See FindReplacedNode.
      check.finds_missing |= holder.unpaired_count() > 0 || !Contains(map.archive_nodes(), holder.node());
    }
  }
  check.may_lack_redundancy = MayLackRedundancy(map, digest, store_.GetNode());
  const bool differs = expected_sum != own_digest.sum;
  check.checks_stored = differs || own_digest.synthetic_count > 0;
  check.finds_missing |= differs;
  return check;
}

// Also finds the copies whose volume files are missing or truncated.
Task<Status> InventoryComparer::CheckStoredCopies(Fid begin, Fid end) {
  for (ObjectId cursor{begin - 1, UINT64_MAX, UINT32_MAX};;) {
    std::vector<CatalogEntry> copies = store_.GetCatalog().ListCopies(cursor, kPageSize, end);
    if (copies.empty()) co_return Status();
    const VolumeStore::VolumeErrors errors = co_await store_.CheckVolumeSizes(copies);
    if (!errors.empty()) co_return errors.begin()->second;
    std::vector<ObjectId> ids(copies.size());
    std::ranges::transform(copies, ids.begin(), &CatalogEntry::id);
    quarantine_.Add(co_await FindUnnamedCopies(GetShard(begin), ids));
    co_await ThrottleScan(std::ssize(ids));
    if (ids.size() < kPageSize) co_return Status();
    cursor = ids.back();
  }
}

Task<> InventoryComparer::FindMissingCopies(Fid begin, Fid end) {
  return ScanObjects(
      router_, GetShard(begin), [this](const pb::ListObjectsResponse& page) { return CheckObjects(page); }, begin - 1,
      end - 1);
}

Task<> InventoryComparer::CheckObjects(const pb::ListObjectsResponse& page) {
  for (const pb::ArchiveObject& object : page.objects()) repairer_.CheckObject(object);
  co_await ThrottleScan(page.scanned_count());
  co_await repairer_.WaitForCapacity();
}

// The range of a copy that the shard names again has equal digests.
Task<> InventoryComparer::CheckQuarantinedCopies(ShardId shard) {
  for (ObjectId cursor{.fid = MakeFid(shard, 0)};;) {
    const std::vector<ObjectId> ids = quarantine_.ListItems(cursor, kPageSize);
    if (ids.empty()) co_return;
    co_await FindUnnamedCopies(shard, ids);
    co_await ThrottleScan(std::ssize(ids));
    cursor = ids.back();
  }
}

Task<std::vector<ObjectId>> InventoryComparer::FindUnnamedCopies(ShardId shard, const std::vector<ObjectId>& ids) {
  pb::CheckObjectsRequest request;
  for (const ObjectId& id : ids) *request.add_objects() = id.ToProto();
  const pb::CheckObjectsResponse response =
      co_await CallUntilConfirmed(router_, history_, shard, methods::kCheckObjects, request);
  std::vector<ObjectId> unnamed_ids;
  std::vector<ObjectId> other_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    const bool is_unnamed =
        GetVerdict(response, index) == pb::VERDICT_GARBAGE && store_.GetCatalog().FindCopy(ids[index]);
    (is_unnamed ? unnamed_ids : other_ids).push_back(ids[index]);
  }
  quarantine_.Release(other_ids);
  co_return unnamed_ids;
}

Task<> InventoryComparer::ThrottleScan(int64_t record_count) {
  record_count_ += record_count;
  return pacer_.ThrottleScan(record_count);
}

Task<uint64_t> InventoryComparer::RecomputeDigests(ShardId shard, ScanPacer& pacer) {
  const uint64_t end = GetDigestRange(MakeFid(shard + 1, 0));
  uint64_t changed_count = 0;
  for (uint64_t range = GetDigestRange(MakeFid(shard, 0)); range < end;) {
    const Catalog::Recomputation result = store_.GetCatalog().RecomputeDigests(range, end, kPageSize);
    range = result.next_range;
    changed_count += result.changed_count;
    if (result.changed_count > 0 && store_.GetCatalog().HasDigests(shard)) corrected_shards_.insert(shard);
    co_await pacer.ThrottleScan(static_cast<int64_t>(result.record_count));
    co_await Sleep(0s);
  }
  co_return changed_count;
}

// Not a part of the comparison, because most of these ranges have no fault and an import can have a billion objects.
Task<> InventoryComparer::RunRedundancyChecks() {
  while (true) {
    while (unchecked_ranges_.empty()) co_await range_added_.Wait();
    const TimePoint start_time = GetNow();
    const uint64_t previous_count = record_count_;
    for (const uint64_t range : std::exchange(unchecked_ranges_, {}))
      co_await FindMissingCopies(GetFirstFid(range), GetFirstFid(range + 1));
    // By the records and not by the duration, which includes the outages of shards.
    const auto record_count = static_cast<int64_t>(record_count_ - previous_count);
    co_await SleepUntil(start_time + Duration(1s) / kScannedRecordsPerSecond * record_count * kVerificationPauseFactor);
  }
}

// Equal digests would hide the records that a damaged catalog has lost. This reads all of them, without a shard.
Task<> InventoryComparer::RunVerification() {
  ScanPacer pacer(kScannedRecordsPerSecond);
  while (true) {
    const TimePoint start_time = GetNow();
    for (const ShardId shard : store_.GetCatalog().ListShardsWithDigests()) {
      if (const uint64_t count = co_await RecomputeDigests(shard, pacer); count > 0)
        spdlog::error("the catalog's records of shard {} did not match {} of their digests", shard, count);
    }
    co_await Sleep(std::max(kMinVerificationPause, kVerificationPauseFactor * (GetNow() - start_time)));
  }
}

}  // namespace firn
