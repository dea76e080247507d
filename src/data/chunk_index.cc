#include "data/chunk_index.h"

#include <array>

#include <absl/container/flat_hash_set.h>

#include "storage/record_store.h"

namespace firn {
namespace {

constexpr char kSegmentPrefix = 's';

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
      open_segments_(summary_.open_segments().begin(), summary_.open_segments().end()) {}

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
    summary_.set_chunk_count(summary_.chunk_count() + 1);
    summary_.set_bytes_used(summary_.bytes_used() + record.length());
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

SegmentId ChunkIndex::AllocateSegment() {
  const SegmentId segment = summary_.next_segment();
  ReopenSegment(segment);
  return segment;
}

void ChunkIndex::ReopenSegment(SegmentId segment) {
  open_segments_.insert(segment);
  summary_.set_next_segment(std::max(summary_.next_segment(), segment + 1));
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
  summary_.set_chunk_count(summary_.chunk_count() - 1);
  summary_.set_bytes_used(summary_.bytes_used() - record->length());
  return true;
}

void ChunkIndex::Commit(Update update) {
  for (auto& [segment, record] : update.segments) {
    const uint64_t residual_bytes = IsSparse(record, Sparseness::kEighthDead) ? 0 : record.size() - record.live_bytes();
    summary_.set_residual_bytes(summary_.residual_bytes() - record.residual_bytes() + residual_bytes);
    record.set_residual_bytes(residual_bytes);
    update.batch.Put(MakeRecordKey(kSegmentPrefix, segment), record.SerializeAsString());
    for (const Sparseness sparseness : kSparsenesses) {
      if (IsSparse(record, sparseness)) update.batch.Put(MakeSparseKey(sparseness, segment), {});
    }
  }
  summary_.mutable_open_segments()->Assign(open_segments_.begin(), open_segments_.end());
  update.batch.Put(std::string(kSummaryKey), summary_.SerializeAsString());
  store_->Write(update.batch);
}

}  // namespace firn
