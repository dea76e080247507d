#include "archive/catalog.h"

#include <algorithm>
#include <limits>

#include "archive/inventory_digest.h"
#include "common/checksum.h"
#include "common/limits.h"
#include "storage/record_store.h"

namespace firn {
namespace {

constexpr char kDigestPrefix = 'd';
constexpr char kDigestedShardPrefix = 'D';
constexpr char kEmptyVolumePrefix = 'e';
constexpr char kVolumePrefix = 'm';
constexpr char kPositionPrefix = 'p';
constexpr char kRepackPrefix = 'r';
constexpr char kLeftoverPrefix = 's';
constexpr char kTombstonePrefix = 't';
constexpr int kMaxUnidentifiedRangeCount = 1024;  // Of one volume. Further ones extend the last.

std::string MakeObjectKey(char prefix, const ObjectId& id) {
  return MakeRecordKey(prefix, id.fid, id.action_id, id.attempt);
}

ObjectId ParseObjectKey(std::string_view key) {
  return {ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint32_t>(key)};
}

// The id is part of the key because copies on an imported volume may be empty, or overlap.
std::string MakePositionKey(const ObjectId& id, const pb::CopyRecord& record) {
  return MakeRecordKey(kPositionPrefix, record.volume(), GetEndOffset(record), id.fid, id.action_id, id.attempt);
}

// `sign` is 1 to add the copy to its volume's counters, and -1 to subtract it.
void CountCopy(pb::VolumeRecord& volume, const pb::CopyRecord& copy, int64_t sign) {
  volume.set_copy_count(volume.copy_count() + sign);
  volume.set_live_bytes(volume.live_bytes() + sign * (GetEndOffset(copy) - copy.offset()));
  if (copy.is_bad()) volume.set_bad_copy_count(volume.bad_copy_count() + sign);
}

void AddToDigest(CatalogDigest& digest, const ObjectId& id, const pb::CopyRecord& copy, int64_t sign) {
  if (IsSyntheticVolume(copy.volume())) {
    digest.synthetic_count += sign;
    return;
  }
  const uint64_t hash = HashCopy(id, copy.volume(), copy.offset(), copy.size(), copy.checksum());
  digest.sum += sign * (copy.is_bad() ? MixBits(hash) : hash);
}

CatalogDigest ParseDigest(std::string_view value) {
  return {ConsumeBigEndian<uint64_t>(value), ConsumeBigEndian<uint64_t>(value)};
}

}  // namespace

Task<Result<std::unique_ptr<Catalog>>> Catalog::Open(Disk& disk) {
  Result<std::unique_ptr<KeyValueStore>> store = co_await disk.OpenStore("catalog", {.is_rebuildable = true});
  FIRN_CO_RETURN_IF_ERROR(store);
  Result<pb::CatalogRecord> summary = LoadSummary<pb::CatalogRecord>(**store, kVolumeFormatVersion, "catalog");
  FIRN_CO_RETURN_IF_ERROR(summary);
  auto catalog = std::make_unique<Catalog>(*std::move(store), *std::move(summary));
  if (!catalog->summary_.has_volume_counters()) catalog->ComputeVolumeCounters();
  if (!catalog->summary_.has_unique_position_keys()) catalog->RewritePositionKeys();
  co_return catalog;
}

// One atomic batch, so a crash repeats the whole migration.
void Catalog::ComputeVolumeCounters() {
  constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();
  Update update;
  for (auto& [volume, record] : ListVolumes(0, kNoLimit)) {
    record.clear_copy_count();
    update.volumes.emplace(volume, std::move(record));
  }
  ScanAfter(*store_, MakeRecordKey(kCopyPrefix), kNoLimit, [&update](std::string_view /*key*/, std::string_view value) {
    const auto copy = ParseStored<pb::CopyRecord>(value);
    CountCopy(update.volumes[copy.volume()], copy, 1);
  });
  summary_.set_has_volume_counters(true);
  Commit(std::move(update));
}

// The flag is written last, so a crash repeats the migration.
void Catalog::RewritePositionKeys() {
  for (std::vector<CatalogEntry> page = ListCopies({}, kMaxBatchSize); !page.empty();
       page = ListCopies(page.back().id, kMaxBatchSize)) {
    WriteBatch batch;
    for (const auto& [id, record] : page) {
      batch.Delete(MakeRecordKey(kPositionPrefix, record.volume(), GetEndOffset(record)));
      batch.Put(MakePositionKey(id, record), MakeObjectKey(kCopyPrefix, id));
    }
    store_->Write(batch);
  }
  summary_.set_has_unique_position_keys(true);
  Commit({});
}

Task<Status> Catalog::Sync() {
  const uint64_t change_count = change_count_;
  if (synced_change_count_ < change_count) FIRN_CO_RETURN_IF_ERROR(co_await store_->Sync());
  synced_change_count_ = std::max(synced_change_count_, change_count);
  co_return Status();
}

std::optional<pb::CopyRecord> Catalog::FindCopy(const ObjectId& id) const {
  return FindRecord<pb::CopyRecord>(*store_, MakeObjectKey(kCopyPrefix, id));
}

std::vector<CatalogEntry> Catalog::ListCopies(const ObjectId& after, size_t limit, Fid end_fid) const {
  std::vector<CatalogEntry> entries;
  if (after.fid >= end_fid) return entries;
  store_->Scan(MakeObjectKey(kCopyPrefix, after) + '\0', MakeRecordKey(kCopyPrefix, end_fid),
               [&](std::string_view key, std::string_view value) {
                 entries.push_back({ParseObjectKey(key.substr(1)), ParseStored<pb::CopyRecord>(value)});
                 return entries.size() < limit;
               });
  return entries;
}

std::vector<CatalogEntry> Catalog::ListVolumeCopies(VolumeId volume, const std::optional<CatalogEntry>& after,
                                                    size_t limit) const {
  std::vector<CatalogEntry> entries;
  store_->Scan(after ? MakePositionKey(after->id, after->record) + '\0' : MakeRecordKey(kPositionPrefix, volume),
               MakeRecordKey(kPositionPrefix, volume + 1), [&](std::string_view /*key*/, std::string_view copy_key) {
                 entries.push_back({.id = ParseObjectKey(copy_key.substr(1))});
                 return entries.size() < limit;
               });
  for (CatalogEntry& entry : entries) entry.record = *FindCopy(entry.id);
  return entries;
}

void Catalog::PutCopies(const std::vector<CatalogEntry>& copies) {
  Update update;
  for (const auto& [id, record] : copies) {
    const VolumeId source = RemoveCopy(update, id);
    if (source != 0 && source != record.volume() && move_observer_) move_observer_(source);
    pb::VolumeRecord& volume = EditVolume(update, record.volume());
    CountCopy(volume, record, 1);
    AddToDigest(EditDigest(update, id.fid), id, record, 1);
    volume.set_size(std::max(volume.size(), GetEndOffset(record)));
    summary_.set_copy_count(summary_.copy_count() + 1);
    summary_.set_bytes_stored(summary_.bytes_stored() + record.size());
    update.batch.Put(MakeObjectKey(kCopyPrefix, id), record.SerializeAsString());
    update.batch.Put(MakePositionKey(id, record), MakeObjectKey(kCopyPrefix, id));
  }
  Commit(std::move(update));
}

void Catalog::ForgetCopy(const ObjectId& id) {
  Update update;
  RemoveCopy(update, id);
  Commit(std::move(update));
}

bool Catalog::HasDigests(ShardId shard) const {
  return store_->Get(MakeRecordKey(kDigestedShardPrefix, uint32_t{shard})).has_value();
}

void Catalog::SetHasDigests(ShardId shard) {
  Update update;
  update.batch.Put(MakeRecordKey(kDigestedShardPrefix, uint32_t{shard}), {});
  Commit(std::move(update));
}

std::vector<ShardId> Catalog::ListShardsWithDigests() const {
  std::vector<ShardId> shards;
  ScanAfter(
      *store_, MakeRecordKey(kDigestedShardPrefix), std::numeric_limits<size_t>::max(),
      [&](std::string_view key, std::string_view /*value*/) { shards.push_back(ConsumeBigEndian<uint32_t>(key)); });
  return shards;
}

std::map<uint64_t, CatalogDigest> Catalog::ListDigests(uint64_t begin, uint64_t end, size_t limit) const {
  std::map<uint64_t, CatalogDigest> digests;
  store_->Scan(MakeRecordKey(kDigestPrefix, begin), MakeRecordKey(kDigestPrefix, end),
               [&](std::string_view key, std::string_view value) {
                 key.remove_prefix(1);
                 digests.emplace(ConsumeBigEndian<uint64_t>(key), ParseDigest(value));
                 return digests.size() < limit;
               });
  return digests;
}

Catalog::Recomputation Catalog::RecomputeDigests(uint64_t begin, uint64_t end, size_t limit) {
  Recomputation result{.next_range = end};
  Update update;
  store_->Scan(MakeRecordKey(kCopyPrefix, GetFirstFid(begin)), MakeRecordKey(kCopyPrefix, GetFirstFid(end)),
               [&](std::string_view key, std::string_view value) {
                 const ObjectId id = ParseObjectKey(key.substr(1));
                 const uint64_t range = GetDigestRange(id.fid);
                 if (result.record_count >= limit && !update.digests.contains(range)) {
                   result.next_range = range;
                   return false;
                 }
                 ++result.record_count;
                 AddToDigest(update.digests[range], id, ParseStored<pb::CopyRecord>(value), 1);
                 return true;
               });
  for (const auto& [range, stored] : ListDigests(begin, result.next_range, std::numeric_limits<size_t>::max())) {
    if (update.digests[range] == stored) update.digests.erase(range);
  }
  result.changed_count = update.digests.size();
  if (result.changed_count > 0) Commit(std::move(update));
  return result;
}

void Catalog::PurgeCopies(const std::set<ObjectId>& ids, WallTime now) {
  std::string purge_time;
  AppendBigEndian(purge_time, static_cast<uint64_t>(now));
  Update update;
  for (const ObjectId& id : ids) {
    RemoveCopy(update, id);
    update.batch.Put(MakeObjectKey(kTombstonePrefix, id), purge_time);
  }
  Commit(std::move(update));
}

bool Catalog::IsPurged(const ObjectId& id) const {
  return store_->Get(MakeObjectKey(kTombstonePrefix, id)).has_value();
}

void Catalog::RemoveTombstone(const ObjectId& id) {
  if (!IsPurged(id)) return;
  Update update;
  update.batch.Delete(MakeObjectKey(kTombstonePrefix, id));
  Commit(std::move(update));
}

pb::ListCopiesResponse Catalog::ListTombstones(const ObjectId& after) const {
  pb::ListCopiesResponse page;
  ScanAfter(*store_, MakeObjectKey(kTombstonePrefix, after), kMaxBatchSize,
            [&](std::string_view key, std::string_view /*value*/) {
              *page.add_copies()->mutable_id() = ParseObjectKey(key).ToProto();
            });
  page.set_is_last_page(page.copies_size() < kMaxBatchSize);
  return page;
}

std::optional<ObjectId> Catalog::ExpireTombstones(const ObjectId& cursor, WallTime cutoff, size_t limit) {
  std::optional<ObjectId> last_id;
  WriteBatch batch;
  ScanAfter(*store_, MakeObjectKey(kTombstonePrefix, cursor), limit, [&](std::string_view key, std::string_view value) {
    last_id = ParseObjectKey(key);
    if (static_cast<WallTime>(ConsumeBigEndian<uint64_t>(value)) < cutoff) {
      batch.Delete(MakeObjectKey(kTombstonePrefix, *last_id));
    }
  });
  if (!batch.operations.empty()) store_->Write(batch);
  return last_id;
}

std::optional<pb::VolumeRecord> Catalog::FindVolume(VolumeId volume) const {
  return FindRecord<pb::VolumeRecord>(*store_, MakeRecordKey(kVolumePrefix, volume));
}

std::optional<VolumeId> Catalog::FindNextVolume(VolumeId after) const {
  std::optional<VolumeId> volume;
  ScanAfter(*store_, MakeRecordKey(kVolumePrefix, after), 1,
            [&](std::string_view key, std::string_view /*value*/) { volume = ConsumeBigEndian<uint64_t>(key); });
  return volume;
}

std::vector<VolumeEntry> Catalog::ListVolumes(VolumeId after, size_t limit) const {
  std::vector<VolumeEntry> volumes;
  ScanAfter(*store_, MakeRecordKey(kVolumePrefix, after), limit, [&](std::string_view key, std::string_view value) {
    volumes.push_back({ConsumeBigEndian<uint64_t>(key), ParseStored<pb::VolumeRecord>(value)});
  });
  return volumes;
}

bool Catalog::HasOwnVolumeWithCopies(bool is_stored) const {
  for (std::vector<VolumeEntry> page = ListVolumes(0, kMaxBatchSize); !page.empty();
       page = ListVolumes(page.back().id, kMaxBatchSize)) {
    for (const auto& [volume, record] : page) {
      if (!IsImportedVolume(volume) && record.copy_count() > 0 && record.has_stored() == is_stored) return true;
    }
  }
  return false;
}

bool Catalog::MatchesVolumeFiles(const std::vector<VolumeId>& volumes) const {
  return std::ranges::any_of(volumes, [this](VolumeId volume) { return FindVolume(volume).has_value(); }) ||
         !HasOwnVolumeWithCopies(/*is_stored=*/false);
}

bool Catalog::HasStoredVolumes() const { return HasOwnVolumeWithCopies(/*is_stored=*/true); }

void Catalog::SetStoredVolume(VolumeId volume, const std::optional<pb::StoredVolume>& stored) {
  Update update;
  pb::VolumeRecord& record = EditVolume(update, volume);
  record.clear_stored();
  if (stored) {
    *record.mutable_stored() = *stored;
    record.set_size(std::max(record.size(), stored->size()));
  }
  Commit(std::move(update));
}

void Catalog::MarkLeftover(VolumeId volume) {
  Update update;
  update.batch.Put(MakeRecordKey(kLeftoverPrefix, volume), {});
  Commit(std::move(update));
}

bool Catalog::IsLeftover(VolumeId volume) const {
  return store_->Get(MakeRecordKey(kLeftoverPrefix, volume)).has_value();
}

void Catalog::SetBackendFingerprint(uint64_t fingerprint) {
  summary_.set_backend_fingerprint(fingerprint);
  Commit({});
}

void Catalog::SetHasVolumeIdentity(bool has_volume_identity) {
  if (summary_.has_volume_identity() == has_volume_identity) return;
  summary_.set_has_volume_identity(has_volume_identity);
  Commit({});
}

void Catalog::SetLedgerEnd(uint64_t entry_count, VolumeId last_block) {
  summary_.set_ledger_entry_count(entry_count);
  summary_.set_last_ledger_block(last_block);
  Commit({});
}

void Catalog::SetVolumeOpen(VolumeId volume, bool is_open) {
  Update update;
  EditVolume(update, volume).set_is_open(is_open);
  Commit(std::move(update));
}

void Catalog::AddUnidentifiedRange(VolumeId volume, uint64_t begin, uint64_t end) {
  Update update;
  auto& ranges = *EditVolume(update, volume).mutable_unidentified_ranges();
  // A scan that a crash has interrupted finds the ranges after its last copy again.
  while (!ranges.empty() && ranges.rbegin()->begin() >= begin) ranges.RemoveLast();
  if (ranges.size() >= kMaxUnidentifiedRangeCount) {
    begin = ranges.rbegin()->begin();
    ranges.RemoveLast();
  }
  pb::VolumeRecord::Range& range = *ranges.Add();
  range.set_begin(begin);
  range.set_end(end);
  Commit(std::move(update));
}

void Catalog::ClearUnidentifiedRanges(VolumeId volume) {
  Update update;
  EditVolume(update, volume).clear_unidentified_ranges();
  Commit(std::move(update));
}

void Catalog::RemoveVolume(VolumeId volume) {
  Update update;
  const pb::VolumeRecord record = *FindVolume(volume);
  CountVolume(volume, record, -1);
  if (record.repack_reason() != pb::REPACK_NONE) update.batch.Delete(MakeRecordKey(kRepackPrefix, volume));
  if (IsLeftover(volume)) update.batch.Delete(MakeRecordKey(kLeftoverPrefix, volume));
  update.batch.Delete(MakeRecordKey(kVolumePrefix, volume));
  update.batch.Delete(MakeRecordKey(kEmptyVolumePrefix, volume));
  AdjustVolumeCount(volume, -1);
  Commit(std::move(update));
}

std::vector<VolumeId> Catalog::ListEmptyVolumes() const { return ListIndexedVolumes(kEmptyVolumePrefix); }

void Catalog::SetRepackReason(VolumeId volume, pb::RepackReason reason) {
  Update update;
  EditVolume(update, volume).set_repack_reason(reason);
  update.batch.Put(MakeRecordKey(kRepackPrefix, volume), {});
  Commit(std::move(update));
}

std::vector<VolumeId> Catalog::ListVolumesToRepack() const { return ListIndexedVolumes(kRepackPrefix); }

std::vector<VolumeId> Catalog::ListIndexedVolumes(char prefix) const {
  std::vector<VolumeId> volumes;
  ScanAfter(
      *store_, MakeRecordKey(prefix), std::numeric_limits<size_t>::max(),
      [&](std::string_view key, std::string_view /*value*/) { volumes.push_back(ConsumeBigEndian<uint64_t>(key)); });
  return volumes;
}

void Catalog::SetScrubCursor(VolumeId volume) {
  summary_.set_scrub_cursor(volume);
  Commit({});
}

void Catalog::AdjustVolumeCount(VolumeId volume, int64_t difference) {
  if (IsSiteVolume(volume)) {
    summary_.set_site_object_count(summary_.site_object_count() + difference);
  } else {
    summary_.set_volume_count(summary_.volume_count() + difference);
  }
}

void Catalog::CountVolume(VolumeId volume, const pb::VolumeRecord& record, int64_t sign) {
  // The other bytes of an imported volume are not Firn's to free.
  if (!IsImportedVolume(volume)) {
    summary_.set_dead_bytes(summary_.dead_bytes() +
                            sign * (record.size() - std::min(record.size(), record.live_bytes())));
  }
  if (record.repack_reason() == pb::REPACK_NONE) return;
  summary_.set_volumes_to_repack(summary_.volumes_to_repack() + sign);
  summary_.set_bytes_to_repack(summary_.bytes_to_repack() + sign * record.live_bytes());
}

// Takes the volume out of the summary's sums until Commit.
pb::VolumeRecord& Catalog::EditVolume(Update& update, VolumeId volume) {
  const auto [entry, is_new] = update.volumes.try_emplace(volume);
  if (!is_new) return entry->second;
  if (std::optional<pb::VolumeRecord> record = FindVolume(volume)) {
    CountVolume(volume, *record, -1);
    entry->second = *std::move(record);
  } else {
    AdjustVolumeCount(volume, 1);
  }
  if (entry->second.copy_count() == 0) update.batch.Delete(MakeRecordKey(kEmptyVolumePrefix, volume));
  return entry->second;
}

CatalogDigest& Catalog::EditDigest(Update& update, Fid fid) const {
  const auto [entry, is_new] = update.digests.try_emplace(GetDigestRange(fid));
  if (!is_new) return entry->second;
  if (const auto value = store_->Get(MakeRecordKey(kDigestPrefix, entry->first))) entry->second = ParseDigest(*value);
  return entry->second;
}

VolumeId Catalog::RemoveCopy(Update& update, const ObjectId& id) {
  const std::optional<pb::CopyRecord> record = FindCopy(id);
  if (!record) return 0;
  CountCopy(EditVolume(update, record->volume()), *record, -1);
  AddToDigest(EditDigest(update, id.fid), id, *record, -1);
  summary_.set_copy_count(summary_.copy_count() - 1);
  summary_.set_bytes_stored(summary_.bytes_stored() - record->size());
  update.batch.Delete(MakeObjectKey(kCopyPrefix, id));
  update.batch.Delete(MakePositionKey(id, *record));
  return record->volume();
}

void Catalog::Commit(Update update) {
  for (const auto& [volume, record] : update.volumes) {
    CountVolume(volume, record, 1);
    update.batch.Put(MakeRecordKey(kVolumePrefix, volume), record.SerializeAsString());
    if (record.copy_count() == 0) update.batch.Put(MakeRecordKey(kEmptyVolumePrefix, volume), {});
  }
  for (const auto& [range, digest] : update.digests) {
    std::string value;
    AppendBigEndian(value, digest.sum);
    AppendBigEndian(value, digest.synthetic_count);
    std::string key = MakeRecordKey(kDigestPrefix, range);
    digest == CatalogDigest() ? update.batch.Delete(std::move(key))
                              : update.batch.Put(std::move(key), std::move(value));
  }
  update.batch.Put(std::string(kSummaryKey), summary_.SerializeAsString());
  store_->Write(update.batch);
  ++change_count_;
}

}  // namespace firn
