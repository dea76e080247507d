#include "data/chunk_index.h"

#include <algorithm>
#include <array>

#include <absl/container/flat_hash_set.h>

#include "cluster/disk_paths.h"
#include "storage/record_store.h"

namespace firn {
namespace {

constexpr char kSegmentPrefix = 's';
constexpr char kDiskPrefix = 'd';

std::string MakeChunkKey(const ChunkId& id) {
  return MakeRecordKey(ChunkIndex::kChunkPrefix, id.fid, id.epoch, id.nonce);
}

constexpr std::array kSparsenesses = {ChunkIndex::Sparseness::kHalfDead, ChunkIndex::Sparseness::kEighthDead};

std::string MakeSparseKey(ChunkIndex::Sparseness sparseness, SegmentId segment) {
  return MakeRecordKey(static_cast<char>(sparseness), segment);
}

uint64_t GetStoredSize(const pb::ChunkRecord& record) { return GetChunkHeaderSize(record.length()) + record.length(); }

}  // namespace

Task<Result<std::unique_ptr<ChunkIndex>>> ChunkIndex::Open(Disk& disk) {
  Result<std::unique_ptr<KeyValueStore>> store = co_await disk.OpenStore("index", {.is_rebuildable = true});
  FIRN_CO_RETURN_IF_ERROR(store);
  Result<pb::ChunkStoreRecord> summary = LoadSummary<pb::ChunkStoreRecord>(**store, kChunkFormatVersion, "index");
  FIRN_CO_RETURN_IF_ERROR(summary);
  if (summary->next_segment() == 0) summary->set_next_segment(1);
  co_return std::make_unique<ChunkIndex>(*std::move(store), *std::move(summary));
}

ChunkIndex::ChunkIndex(std::unique_ptr<KeyValueStore> store, pb::ChunkStoreRecord summary)
    : store_(std::move(store)),
      summary_(std::move(summary)),
      open_segments_(summary_.open_segments().begin(), summary_.open_segments().end()) {
  ScanAfter(*store_, MakeRecordKey(kDiskPrefix), SIZE_MAX, [this](std::string_view key, std::string_view value) {
    disks_[ConsumeBigEndian<DiskNumber>(key)] = ParseStored<pb::DiskRecord>(value);
  });
  pb::DiskRecord& directory = disks_[kDataDirectoryDisk];
  directory.set_path(std::string(kDataDirectoryPath));
  directory.set_next_segment(summary_.next_segment());
  directory.set_chunk_count(summary_.chunk_count());
  directory.set_bytes_used(summary_.bytes_used());
  for (const auto& [number, disk] : disks_) {
    if (number == kDataDirectoryDisk) continue;
    directory.set_chunk_count(directory.chunk_count() - disk.chunk_count());
    directory.set_bytes_used(directory.bytes_used() - disk.bytes_used());
  }
}

std::optional<pb::ChunkRecord> ChunkIndex::FindChunk(const ChunkId& id) const {
  return FindRecord<pb::ChunkRecord>(*store_, MakeChunkKey(id));
}

std::vector<SegmentEntry> ChunkIndex::ListChunks(const ChunkId& after, size_t limit) const {
  std::vector<SegmentEntry> entries;
  ScanAfter(*store_, MakeChunkKey(after), limit, [&entries](std::string_view key, std::string_view value) {
    const ChunkId id{ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint64_t>(key), ConsumeBigEndian<uint64_t>(key)};
    entries.push_back({id, ParseStored<pb::ChunkRecord>(value)});
  });
  return entries;
}

void ChunkIndex::PutChunks(const std::vector<SegmentEntry>& entries) {
  Update update;
  absl::flat_hash_set<ChunkId> seen;  // Lookups do not see the batch, so a repeated id would be counted twice.
  for (const auto& [id, record] : entries) {
    pb::SegmentRecord& segment = EditSegment(update, record.segment());
    segment.set_size(std::max(segment.size(), record.offset() + record.length()));
    if (!seen.insert(id).second) continue;
    RemoveChunk(update, id);
    segment.set_live_bytes(segment.live_bytes() + GetStoredSize(record));
    CountChunk(record, 1);
    update.batch.Put(MakeChunkKey(id), record.SerializeAsString());
  }
  Commit(std::move(update));
}

size_t ChunkIndex::RemoveChunks(const std::vector<ChunkId>& ids) {
  Update update;
  size_t removed_count = 0;
  for (const ChunkId& id : std::set(ids.begin(), ids.end())) {
    if (!RemoveChunk(update, id)) continue;
    update.batch.Delete(MakeChunkKey(id));
    ++removed_count;
  }
  if (removed_count > 0) Commit(std::move(update));
  return removed_count;
}

void ChunkIndex::SetScrubCursor(const ChunkId& id) {
  if (ChunkId::FromProto(summary_.scrub_cursor()) == id) return;
  *summary_.mutable_scrub_cursor() = id.ToProto();
  Commit({});
}

DiskNumber ChunkIndex::AddDisk(uint64_t id, const std::string& path) {
  const DiskNumber number = disks_.rbegin()->first + 1;
  disks_[number].set_number(number);
  EditDisk(number, [&](pb::DiskRecord& record) {
    record.set_id(id);
    record.set_path(path);
    record.set_next_segment(1);
  });
  return number;
}

void ChunkIndex::EditDisk(DiskNumber disk, FunctionRef<void(pb::DiskRecord&)> edit) {
  edit(disks_.at(disk));
  Update update;
  PutDisk(update.batch, disk);
  Commit(std::move(update));
}

void ChunkIndex::SwapDiskPaths(DiskNumber first, DiskNumber second) {
  disks_.at(first).mutable_path()->swap(*disks_.at(second).mutable_path());
  Update update;
  for (const DiskNumber disk : {first, second}) PutDisk(update.batch, disk);
  Commit(std::move(update));
}

SegmentId ChunkIndex::AllocateSegment(DiskNumber disk) {
  const SegmentId segment = MakeSegmentId(disk, GetDisk(disk).next_segment());
  ReopenSegment(segment);
  return segment;
}

std::vector<SegmentId> ChunkIndex::ListOpenSegments(DiskNumber disk) const {
  std::vector<SegmentId> segments;
  std::ranges::copy_if(open_segments_, std::back_inserter(segments),
                       [disk](SegmentId segment) { return GetDiskNumber(segment) == disk; });
  return segments;
}

void ChunkIndex::ReopenSegment(SegmentId segment) {
  open_segments_.insert(segment);
  pb::DiskRecord& disk = disks_.at(GetDiskNumber(segment));
  disk.set_next_segment(std::max(disk.next_segment(), GetFileNumber(segment) + 1));
}

void ChunkIndex::SealSegment(SegmentId segment) {
  open_segments_.erase(segment);
  Update update;
  EditSegment(update, segment);  // A segment without chunks gets a record too, so that its file is reclaimed.
  Commit(std::move(update));
}

std::optional<pb::SegmentRecord> ChunkIndex::FindSegment(SegmentId segment) const {
  return FindRecord<pb::SegmentRecord>(*store_, MakeRecordKey(kSegmentPrefix, segment));
}

void ChunkIndex::RemoveSegment(SegmentId segment) {
  WriteBatch batch;
  batch.Delete(MakeRecordKey(kSegmentPrefix, segment));
  for (const Sparseness sparseness : kSparsenesses) batch.Delete(MakeSparseKey(sparseness, segment));
  store_->Write(batch);
}

bool ChunkIndex::IsSparse(const pb::SegmentRecord& record, Sparseness sparseness) {
  return record.live_bytes() * 8 <= record.size() * (sparseness == Sparseness::kHalfDead ? 4 : 7);
}

std::vector<SegmentId> ChunkIndex::ListSparseSegments(Sparseness sparseness, SegmentId after, size_t limit) const {
  std::vector<SegmentId> segments;
  ScanAfter(*store_, MakeSparseKey(sparseness, after), limit, [&segments](std::string_view key, std::string_view) {
    segments.push_back(ConsumeBigEndian<uint64_t>(key));
  });
  std::erase_if(segments, [after](SegmentId segment) { return GetDiskNumber(segment) != GetDiskNumber(after); });
  return segments;
}

void ChunkIndex::PostponeSegment(SegmentId segment, Sparseness sparseness) {
  WriteBatch batch;
  batch.Delete(MakeSparseKey(sparseness, segment));
  store_->Write(batch);
}

pb::SegmentRecord& ChunkIndex::EditSegment(Update& update, SegmentId segment) const {
  const auto [entry, is_new] = update.segments.try_emplace(segment);
  if (is_new) entry->second = FindSegment(segment).value_or(pb::SegmentRecord());
  return entry->second;
}

// Subtracts the chunk from the counters. The caller deletes or overwrites its key.
bool ChunkIndex::RemoveChunk(Update& update, const ChunkId& id) {
  const std::optional<pb::ChunkRecord> record = FindChunk(id);
  if (!record) return false;
  pb::SegmentRecord& segment = EditSegment(update, record->segment());
  segment.set_live_bytes(segment.live_bytes() - GetStoredSize(*record));
  CountChunk(*record, -1);
  return true;
}

void ChunkIndex::CountChunk(const pb::ChunkRecord& record, int64_t count) {
  const auto add = [&](auto& totals) {
    totals.set_chunk_count(totals.chunk_count() + count);
    totals.set_bytes_used(totals.bytes_used() + count * record.length());
  };
  add(summary_);
  add(disks_.at(GetDiskNumber(record.segment())));
}

void ChunkIndex::PutDisk(WriteBatch& batch, DiskNumber disk) const {
  batch.Put(MakeRecordKey(kDiskPrefix, disk), GetDisk(disk).SerializeAsString());
}

void ChunkIndex::Commit(Update update) {
  std::set<DiskNumber> changed_disks;
  for (auto& [segment, record] : update.segments) {
    changed_disks.insert(GetDiskNumber(segment));
    const uint64_t residual_bytes = IsSparse(record, Sparseness::kEighthDead) ? 0 : record.size() - record.live_bytes();
    summary_.set_residual_bytes(summary_.residual_bytes() - record.residual_bytes() + residual_bytes);
    record.set_residual_bytes(residual_bytes);
    update.batch.Put(MakeRecordKey(kSegmentPrefix, segment), record.SerializeAsString());
    for (const Sparseness sparseness : kSparsenesses) {
      if (IsSparse(record, sparseness)) update.batch.Put(MakeSparseKey(sparseness, segment), {});
    }
  }
  for (const DiskNumber disk : changed_disks) {
    if (disk != kDataDirectoryDisk) PutDisk(update.batch, disk);
    if (change_handler_) change_handler_(disk);
  }
  summary_.set_next_segment(GetDisk(kDataDirectoryDisk).next_segment());
  summary_.mutable_open_segments()->Assign(open_segments_.begin(), open_segments_.end());
  update.batch.Put(std::string(kSummaryKey), summary_.SerializeAsString());
  store_->Write(update.batch);
}

}  // namespace firn
