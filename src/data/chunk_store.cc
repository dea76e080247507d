#include "data/chunk_store.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace firn {
namespace {

// Removals come in bursts, and a segment that empties within this delay needs no compaction.
constexpr Duration kMaintenanceDelay = 2s;
// Below this fraction of the disk, dead bytes must not take the space that the tiering policy counts as free.
constexpr uint64_t kShortageDivisor = 6;
constexpr size_t kReclaimBatchSize = 256;
// A pass paces its removals for at most this long, and only while the disk has more space than writers can fill
// meanwhile.
constexpr Duration kMaxPacingDuration = 25s;
constexpr uint64_t kMinSpaceForPacing = 32 * kGiB;
constexpr uint64_t kMaxVerifiedPageBytes = 16 * kMiB;
constexpr Duration kSegmentRetryDelay = 10s;

bool HaveSameLocation(const pb::ChunkRecord& left, const pb::ChunkRecord& right) {
  return left.segment() == right.segment() && left.offset() == right.offset();
}

std::string FormatChunkId(const ChunkId& id) { return fmt::format("{:x}:{}:{:x}", id.fid, id.epoch, id.nonce); }

}  // namespace

Task<Result<std::unique_ptr<ChunkStore>>> ChunkStore::Open(Disk& disk) {
  Result<std::unique_ptr<ChunkIndex>> index = co_await ChunkIndex::Open(disk);
  FIRN_CO_RETURN_IF_ERROR(index);
  auto store = std::make_unique<ChunkStore>(disk, *std::move(index));
  FIRN_CO_RETURN_IF_ERROR(co_await store->Recover());
  store->tasks_.Spawn(store->RunMaintenance());
  store->tasks_.Spawn(store->RetryDeferredSegments());
  co_return store;
}

ChunkStore::ChunkStore(Disk& disk, std::unique_ptr<ChunkIndex> index)
    : index_(std::move(index)), files_(disk, "segments"), space_guard_(disk), writer_(files_, *index_, space_guard_) {}

Task<Status> ChunkStore::Recover() {
  const pb::ChunkStoreRecord summary = index_->GetSummary();
  std::vector<SegmentId> segments(summary.open_segments().begin(), summary.open_segments().end());
  const Result<std::vector<uint64_t>> unknown_segments = co_await files_.List(summary.next_segment());
  FIRN_CO_RETURN_IF_ERROR(unknown_segments);
  segments.insert(segments.end(), unknown_segments->begin(), unknown_segments->end());
  for (SegmentId segment : segments) {
    index_->ReopenSegment(segment);
    const Status status = co_await ReplaySegment(segment);
    if (status.code() == pb::NOT_SUPPORTED) co_return status;
    if (!status.ok()) unreplayed_segments_.insert(segment);
    // After an error it stays open, and so is not reclaimed: it may have acknowledged chunks that the index lacks.
    status.ok() ? index_->SealSegment(segment) : DeferSegment(segment, "replay", status);
  }
  co_return Status();
}

Task<Status> ChunkStore::ReplaySegment(SegmentId segment) {
  const uint64_t start = index_->FindSegment(segment).value_or(pb::SegmentRecord()).size();
  std::string bytes;
  Result<std::vector<SegmentEntry>> entries = co_await ReadSegment(segment, start, bytes);
  FIRN_CO_RETURN_IF_ERROR(entries);
  std::erase_if(*entries, [](const SegmentEntry& entry) { return entry.record.is_bad(); });
  if (entries->empty()) co_return Status();

  // After a crash of only the process, these records may still be in the page cache alone.
  const Result<std::shared_ptr<File>> file = co_await files_.Open(segment);
  FIRN_CO_RETURN_IF_ERROR(file);
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Sync());
  FIRN_CO_RETURN_IF_ERROR(co_await files_.SyncName(segment));
  index_->PutChunks(*entries);
  if (replayed_chunk_handler_) {
    for (const SegmentEntry& entry : *entries) replayed_chunk_handler_(entry.id);
  }
  co_return Status();
}

// Leaves the file's content from `offset` in `bytes`.
Task<Result<std::vector<SegmentEntry>>> ChunkStore::ReadSegment(SegmentId segment, uint64_t offset,
                                                                std::string& bytes) {
  const Result<uint64_t> size = co_await files_.GetSize(segment);
  FIRN_CO_RETURN_IF_ERROR(size);
  if (*size <= offset) co_return std::vector<SegmentEntry>();
  Result<std::string> content = co_await files_.Read(segment, offset, *size - offset);
  FIRN_CO_RETURN_IF_ERROR(content);
  bytes = *std::move(content);
  Result<std::vector<SegmentEntry>> entries = ParseSegment(bytes);
  FIRN_CO_RETURN_IF_ERROR(entries);
  for (SegmentEntry& entry : *entries) {
    entry.record.set_segment(segment);
    entry.record.set_offset(offset + entry.record.offset());
  }
  co_return entries;
}

Task<Status> ChunkStore::Write(std::vector<ChunkWrite> writes) {
  uint64_t size = 0;
  for (const ChunkWrite& write : writes) size += GetChunkHeaderSize(write.data.size()) + write.data.size();
  FIRN_CO_RETURN_IF_ERROR(co_await space_guard_.Admit(size));
  const Status status = co_await writer_.Write(std::move(writes));
  if (!status.ok()) spdlog::error("cannot store {} bytes of chunks: {}", size, status.ToString());
  write_monitor_.RecordResult(status);
  ScheduleMaintenance();
  co_return status;
}

Task<Status> ChunkStore::ProbeDisk() {
  const Status status = co_await writer_.WriteProbe();
  ScheduleMaintenance();
  co_return status;
}

Task<Result<std::string>> ChunkStore::Read(ChunkId id, uint64_t offset, uint64_t length) {
  while (true) {
    const std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
    FIRN_CO_RETURN_IF_ERROR(CheckPresenceIsKnown(id));
    if (!record) co_return Status(pb::NOT_FOUND, fmt::format("chunk {} is not on this node", FormatChunkId(id)));
    if (offset >= record->length() || length > record->length() - offset) {
      co_return Status(pb::INVALID_ARGUMENT, fmt::format("offset {} and length {} exceed the {} bytes of chunk {}",
                                                         offset, length, record->length(), FormatChunkId(id)));
    }
    Result<std::string> data =
        co_await ReadRecord(*record, offset, length == 0 ? record->length() - offset : length, ReadSource::kCache);
    if (data.ok() || MarkBad(id, *record, data.status())) co_return data;
  }
}

Task<Result<std::string>> ChunkStore::ReadRecord(const pb::ChunkRecord& record, uint64_t offset, uint64_t length,
                                                 ReadSource source) {
  const uint64_t first_block = offset / kChunkBlockSize;
  const uint64_t begin = first_block * kChunkBlockSize;
  const uint64_t end =
      std::min<uint64_t>(record.length(), ((offset + length - 1) / kChunkBlockSize + 1) * kChunkBlockSize);
  Result<std::string> data = co_await files_.Read(record.segment(), record.offset() + begin, end - begin, source);
  FIRN_CO_RETURN_IF_ERROR(data);
  if (!VerifyBlocks(record, first_block, *data)) {
    co_return Status(pb::CORRUPTED,
                     fmt::format("checksum mismatch in {} between offsets {} and {}", files_.GetPath(record.segment()),
                                 record.offset() + begin, record.offset() + end));
  }
  data->resize(offset - begin + length);
  data->erase(0, offset - begin);
  co_return data;
}

bool ChunkStore::MarkBad(const ChunkId& id, const pb::ChunkRecord& failed_record, const Status& cause) {
  std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
  // A repair may have appended a new copy to the same segment meanwhile.
  if (!record || !HaveSameLocation(*record, failed_record)) return false;
  if (!record->is_bad()) {
    spdlog::warn("the copy of chunk {} is bad: {}", FormatChunkId(id), cause.ToString());
    ++bad_chunk_count_;
    record->set_is_bad(true);
    index_->PutChunks({{id, *record}});
  }
  if (bad_chunk_handler_) bad_chunk_handler_(id);
  return true;
}

void ChunkStore::ClearBadMark(const ChunkId& id, const pb::ChunkRecord& verified_record) {
  std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
  if (!record || !HaveSameLocation(*record, verified_record)) return;
  record->set_is_bad(false);
  index_->PutChunks({{id, *record}});
  ScheduleMaintenance();  // The bad chunk may have postponed the compaction of its segment.
}

void ChunkStore::DeferSegment(SegmentId segment, std::string_view operation, const Status& cause) {
  spdlog::error("cannot {} segment {:#x}, which is kept for another attempt: {}", operation, segment, cause.ToString());
  deferred_segments_.insert(segment);
  segment_deferred_.NotifyAll();
}

Task<> ChunkStore::RetryDeferredSegments() {
  while (true) {
    while (deferred_segments_.empty()) co_await segment_deferred_.Wait();
    co_await Sleep(kSegmentRetryDelay);
    for (SegmentId segment : std::exchange(deferred_segments_, {})) {
      if (!index_->IsSegmentOpen(segment)) continue;
      const Status status = co_await ReplaySegment(segment);
      if (status.ok()) unreplayed_segments_.erase(segment);
      status.ok() ? index_->SealSegment(segment) : DeferSegment(segment, "replay", status);
    }
    ScheduleMaintenance();
  }
}

void ChunkStore::Remove(const std::vector<ChunkId>& ids) {
  const size_t count = index_->RemoveChunks(ids);
  removed_chunk_count_ += count;
  if (count > 0) ScheduleMaintenance();
}

Status ChunkStore::CheckPresenceIsKnown(const ChunkId& id) const {
  if (unreplayed_segments_.empty() || index_->FindChunk(id)) return {};
  return {pb::IO_ERROR, fmt::format("chunk {} may be in {}, which cannot be replayed", FormatChunkId(id),
                                    files_.GetPath(*unreplayed_segments_.begin()))};
}

bool ChunkStore::HasIntactChunk(const ChunkId& id) const {
  const std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
  return record && !record->is_bad();
}

Task<pb::ListStoredChunksResponse> ChunkStore::List(ChunkId after, size_t limit, bool verify_content) {
  pb::ListStoredChunksResponse page;
  std::map<SegmentId, Result<uint64_t>> file_sizes;
  uint64_t verified_bytes = 0;
  const std::vector<SegmentEntry> entries = index_->ListChunks(after, limit);
  for (const auto& [id, record] : entries) {
    if (verified_bytes >= kMaxVerifiedPageBytes) break;
    if (!file_sizes.contains(record.segment())) {
      file_sizes.emplace(record.segment(), co_await files_.GetSize(record.segment()));
    }
    const Result<uint64_t>& size = file_sizes.at(record.segment());
    Status status;
    if (!size.ok()) {
      status = size.status();
    } else if (*size < record.offset() + record.length()) {
      status = Status(pb::CORRUPTED, fmt::format("{} is missing or truncated", files_.GetPath(record.segment())));
    } else if (verify_content) {
      status = (co_await ReadRecord(record, 0, record.length(), ReadSource::kMedium)).status();
      verified_bytes += record.length();
      if (status.ok() && record.is_bad()) ClearBadMark(id, record);
    }
    pb::ListStoredChunksResponse::Chunk& chunk = *page.add_chunks();
    *chunk.mutable_id() = id.ToProto();
    chunk.set_length(record.length());
    chunk.set_is_bad(status.ok() ? record.is_bad() && !verify_content : MarkBad(id, record, status));
  }
  page.set_is_last_page(entries.size() < limit && std::cmp_equal(page.chunks_size(), entries.size()));
  co_return page;
}

Task<Result<pb::DataNodeStatus>> ChunkStore::GetStatus() {
  const Result<DiskSpace> space = co_await space_guard_.GetUsableSpace();
  if (!space.ok()) co_return space.status();
  pb::DataNodeStatus status;
  status.set_chunk_count(index_->GetSummary().chunk_count());
  status.set_bytes_used(index_->GetSummary().bytes_used());
  status.set_residual_bytes(index_->GetSummary().residual_bytes());
  status.set_total_bytes(space->total_bytes);
  status.set_capacity_bytes(space->total_bytes - ComputeDiskReserve(space->total_bytes));
  status.set_available_bytes(space->available_bytes);
  status.set_chunks_collected(removed_chunk_count_);
  status.set_bad_chunks_found(bad_chunk_count_);
  write_monitor_.FillStatus(status);
  co_return status;
}

void ChunkStore::ScheduleMaintenance() {
  needs_maintenance_ = true;
  maintenance_scheduled_.NotifyAll();
}

bool ChunkStore::HasEighthDeadSegment() const {
  return !index_->ListSparseSegments(Sparseness::kEighthDead, 0, 1).empty();
}

Task<> ChunkStore::RunMaintenance() {
  while (true) {
    while (!needs_maintenance_ && !HasEighthDeadSegment()) co_await maintenance_scheduled_.Wait();
    if (!needs_maintenance_) co_await maintenance_scheduled_.Wait(GetNow() + kMaintenanceDelay);
    Status status;
    if (needs_maintenance_) {
      co_await Sleep(kMaintenanceDelay);
      needs_maintenance_ = false;
      status = co_await ReclaimSegments(Sparseness::kHalfDead);
    }
    const Result<DiskSpace> space = co_await space_guard_.GetUsableSpace();
    if (space.ok() && space->available_bytes < space->total_bytes / kShortageDivisor && HasEighthDeadSegment() &&
        status.ok())
      status = co_await ReclaimSegments(Sparseness::kEighthDead);
    if (!status.ok()) {
      spdlog::error("cannot reclaim segments: {}", status.ToString());
      needs_maintenance_ = true;
    }
  }
}

// Removes the empty segments and compacts the sparse ones. Every pass syncs the index,
// which also bounds the replay after a power loss.
Task<Status> ChunkStore::ReclaimSegments(Sparseness sparseness) {
  const Result<DiskSpace> space = co_await space_guard_.GetUsableSpace();
  const bool is_paced = space.ok() && space->available_bytes >= kMinSpaceForPacing;
  const TimePoint pacing_deadline = is_paced ? GetNow() + kMaxPacingDuration : TimePoint();
  Status compaction_status;
  SegmentId cursor = 0;
  do {
    const std::vector<SegmentId> candidates = index_->ListSparseSegments(sparseness, cursor, kReclaimBatchSize);
    cursor = candidates.size() < kReclaimBatchSize ? 0 : candidates.back();
    std::vector<SegmentId> empty_segments;
    std::vector<SegmentId> sparse_segments;
    for (SegmentId segment : candidates) {
      if (deferred_segments_.contains(segment)) continue;
      const pb::SegmentRecord record = *index_->FindSegment(segment);
      if (!ChunkIndex::IsSparse(record, sparseness)) {
        index_->PostponeSegment(segment, sparseness);
      } else if (writer_.TrySeal(segment)) {
        (record.live_bytes() == 0 ? empty_segments : sparse_segments).push_back(segment);
      }
    }
    FIRN_CO_RETURN_IF_ERROR(co_await RemoveSegments(std::move(empty_segments), pacing_deadline));
    for (SegmentId segment : sparse_segments) {
      if (Status status = co_await CompactSegment(segment); !status.ok()) compaction_status = std::move(status);
    }
  } while (cursor != 0);
  co_return compaction_status;
}

Task<Status> ChunkStore::RemoveSegments(std::vector<SegmentId> segments, TimePoint pacing_deadline) {
  // The index must not name a removed file after a crash.
  FIRN_CO_RETURN_IF_ERROR(co_await index_->Sync());
  const std::map<SegmentId, Status> errors = co_await files_.Remove(segments, pacing_deadline);
  for (SegmentId segment : segments) {
    errors.contains(segment) ? DeferSegment(segment, "remove", errors.at(segment)) : index_->RemoveSegment(segment);
  }
  co_return Status();
}

// May use the disk's reserve, since it frees more than it writes before it returns.
Task<Status> ChunkStore::CompactSegment(SegmentId segment) {
  std::string bytes;
  const Result<std::vector<SegmentEntry>> entries = co_await ReadSegment(segment, 0, bytes);
  if (!entries.ok()) {
    DeferSegment(segment, "compact", entries.status());
    co_return Status();
  }
  std::vector<ChunkWrite> writes;
  for (const auto& [id, record] : *entries) {
    const std::optional<pb::ChunkRecord> current = index_->FindChunk(id);
    if (!current || current->segment() != segment || current->offset() != record.offset()) continue;
    if (record.is_bad()) {
      MarkBad(id, *current, Status(pb::CORRUPTED, fmt::format("checksum mismatch in {}", files_.GetPath(segment))));
    } else {
      writes.push_back({id, bytes.substr(record.offset(), record.length()), segment});
    }
  }
  FIRN_CO_RETURN_IF_ERROR(co_await writer_.Write(std::move(writes)));
  needs_maintenance_ = true;  // Chunks that were removed meanwhile may have left the new segment sparse.
  if (index_->FindSegment(segment)->live_bytes() == 0) co_return co_await RemoveSegments({segment});
  // What is left is bad or follows a bad header. It stays until repair or removal empties the segment.
  for (const Sparseness sparseness : {Sparseness::kHalfDead, Sparseness::kEighthDead})
    index_->PostponeSegment(segment, sparseness);
  co_return Status();
}

}  // namespace firn
