#include "data/segment_store.h"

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
constexpr size_t kMaxOpenFileCount = 256;  // For the data directory. Each other disk has an eighth.
constexpr size_t kSearchPageSize = 1024;
constexpr Duration kSearchPause = 10ms;
constexpr Duration kSegmentRetryDelay = 10s;

bool HaveSameLocation(const pb::ChunkRecord& left, const pb::ChunkRecord& right) {
  return left.segment() == right.segment() && left.offset() == right.offset();
}

}  // namespace

std::string FormatChunkId(const ChunkId& id) { return fmt::format("{:x}:{}:{:x}", id.fid, id.epoch, id.nonce); }

SegmentStore::SegmentStore(Disk& disk, DiskNumber number, ChunkIndex& index, ChunkHandlers& handlers)
    : number_(number),
      index_(index),
      handlers_(handlers),
      files_(disk, "segments", number == kDataDirectoryDisk ? kMaxOpenFileCount : kMaxOpenFileCount / 8),
      space_guard_(disk),
      writer_(files_, number, index, space_guard_) {
  tasks_.Spawn(RunMaintenance());
  tasks_.Spawn(RetryDeferredSegments());
}

Task<Status> SegmentStore::Open() {
  const uint64_t close_count = close_count_;
  const Result<std::vector<uint64_t>> unknown_files = co_await files_.List(index_.GetDisk(number_).next_segment());
  FIRN_CO_RETURN_IF_ERROR(unknown_files);
  std::vector<SegmentId> segments = index_.ListOpenSegments(number_);
  for (const uint64_t file : *unknown_files) segments.push_back(MakeSegmentId(number_, file));
  for (const SegmentId segment : segments) {
    const Status status = co_await ReplayAndSeal(segment);
    if (status.code() == pb::NOT_SUPPORTED || close_count != close_count_)
      co_return status.ok() ? pb::IO_ERROR : status;
  }
  is_open_ = is_index_current_ = true;
  ScheduleMaintenance();
  co_return Status();
}

void SegmentStore::Close() {
  is_open_ = false;
  ++close_count_;
  files_.CloseAll();
  for (const SegmentId segment : index_.ListOpenSegments(number_)) writer_.TrySeal(segment);
}

Task<> SegmentStore::ReplayForgottenSegments() {
  const uint64_t close_count = close_count_;
  const Result<std::vector<uint64_t>> files = co_await files_.List(1);
  for (size_t index = 0; files.ok() && index < files->size() && is_open_ && close_count == close_count_; ++index) {
    const SegmentId segment = MakeSegmentId(number_, (*files)[index]);
    // A later number would collide with the writer's, and waits for the next Open.
    if ((*files)[index] >= index_.GetDisk(number_).next_segment()) co_return;
    if (!index_.IsSegmentOpen(segment) && !index_.FindSegment(segment)) std::ignore = co_await ReplayAndSeal(segment);
    if ((index + 1) % kSearchPageSize == 0) co_await Sleep(kSearchPause);
  }
}

Status SegmentStore::CheckIndexIsComplete() const {
  if (!is_index_current_)
    return {pb::IO_ERROR, fmt::format("the disk {} cannot be replayed", index_.GetDisk(number_).path())};
  if (unreplayed_segments_.empty()) return {};
  return {pb::IO_ERROR, fmt::format("{} cannot be replayed", GetPath(*unreplayed_segments_.begin()))};
}

std::string SegmentStore::GetPath(SegmentId segment) const {
  const std::string path = files_.GetPath(GetFileNumber(segment));
  return number_ == kDataDirectoryDisk ? path : fmt::format("{} of the disk {}", path, index_.GetDisk(number_).path());
}

Task<Status> SegmentStore::ReplayAndSeal(SegmentId segment) {
  index_.ReopenSegment(segment);
  const Status status = co_await ReplaySegment(segment);
  if (status.ok()) {
    unreplayed_segments_.erase(segment);
    index_.SealSegment(segment);
  } else {
    // It stays open, and so is not reclaimed: it may have acknowledged chunks that the index lacks.
    unreplayed_segments_.insert(segment);
    DeferSegment(segment, "replay", status);
  }
  co_return status;
}

Task<Status> SegmentStore::ReplaySegment(SegmentId segment) {
  const uint64_t start = index_.FindSegment(segment).value_or(pb::SegmentRecord()).size();
  std::string bytes;
  Result<std::vector<SegmentEntry>> entries = co_await ReadSegment(segment, start, bytes);
  FIRN_CO_RETURN_IF_ERROR(entries);
  std::erase_if(*entries, [](const SegmentEntry& entry) { return entry.record.is_bad(); });
  if (entries->empty()) co_return Status();

  // After a crash of only the process, these records may still be in the page cache alone.
  const Result<std::shared_ptr<File>> file = co_await files_.Open(GetFileNumber(segment));
  FIRN_CO_RETURN_IF_ERROR(file);
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Sync());
  FIRN_CO_RETURN_IF_ERROR(co_await files_.SyncName(GetFileNumber(segment)));
  index_.PutChunks(*entries);
  if (handlers_.handle_replayed_chunk) {
    for (const SegmentEntry& entry : *entries) handlers_.handle_replayed_chunk(entry.id);
  }
  co_return Status();
}

// Leaves the file's content from `offset` in `bytes`.
Task<Result<std::vector<SegmentEntry>>> SegmentStore::ReadSegment(SegmentId segment, uint64_t offset,
                                                                  std::string& bytes) {
  const Result<uint64_t> size = co_await files_.GetSize(GetFileNumber(segment));
  FIRN_CO_RETURN_IF_ERROR(size);
  if (*size <= offset) co_return std::vector<SegmentEntry>();
  Result<std::string> content = co_await files_.Read(GetFileNumber(segment), offset, *size - offset);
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

Task<Status> SegmentStore::Write(std::vector<ChunkWrite> writes) {
  if (!is_open_) co_return Status(pb::IO_ERROR, fmt::format("the disk {} is absent", index_.GetDisk(number_).path()));
  const size_t count = writes.size();
  const Status status = co_await writer_.Write(std::move(writes));
  if (!status.ok()) spdlog::error("cannot store {} chunks: {}", count, status.ToString());
  write_monitor_.RecordResult(status);
  co_return status;
}

Task<Status> SegmentStore::WriteProbe() {
  if (write_monitor_.IsFailing()) files_.CloseAll();  // So that the disk can be unmounted.
  if (is_open_) co_return co_await writer_.WriteProbe(/*reads_back=*/HasOtherDisks());
  co_return Status();  // The failure of an absent disk is known without this.
}

Task<Result<std::string>> SegmentStore::ReadRecord(const pb::ChunkRecord& record, uint64_t offset, uint64_t length,
                                                   ReadSource source) {
  const uint64_t first_block = offset / kChunkBlockSize;
  const uint64_t begin = first_block * kChunkBlockSize;
  const uint64_t end =
      std::min<uint64_t>(record.length(), ((offset + length - 1) / kChunkBlockSize + 1) * kChunkBlockSize);
  Result<std::string> data =
      co_await files_.Read(GetFileNumber(record.segment()), record.offset() + begin, end - begin, source);
  FIRN_CO_RETURN_IF_ERROR(data);
  if (!VerifyBlocks(record, first_block, *data)) {
    co_return Status(pb::CORRUPTED,
                     fmt::format("checksum mismatch in {} between offsets {} and {}", GetPath(record.segment()),
                                 record.offset() + begin, record.offset() + end));
  }
  data->resize(offset - begin + length);
  data->erase(0, offset - begin);
  co_return data;
}

bool SegmentStore::MarkBad(const ChunkId& id, const pb::ChunkRecord& failed_record, const Status& cause) {
  std::optional<pb::ChunkRecord> record = index_.FindChunk(id);
  // A repair may have appended a new copy to the same segment meanwhile.
  if (!record || !HaveSameLocation(*record, failed_record)) return false;
  if (!record->is_bad() && is_open_) {
    spdlog::warn("the copy of chunk {} is bad: {}", FormatChunkId(id), cause.ToString());
    ++bad_chunk_count_;
    // If the whole disk is bad, the repair must not write to it again.
    if (HasOtherDisks()) write_monitor_.RequestProbe();
    record->set_is_bad(true);
    index_.PutChunks({{id, *record}});
  }
  if (handlers_.handle_bad_chunk) handlers_.handle_bad_chunk(id);
  return true;
}

void SegmentStore::ClearBadMark(const ChunkId& id, const pb::ChunkRecord& verified_record) {
  std::optional<pb::ChunkRecord> record = index_.FindChunk(id);
  if (!record || !HaveSameLocation(*record, verified_record)) return;
  record->set_is_bad(false);
  index_.PutChunks({{id, *record}});
}

void SegmentStore::DeferSegment(SegmentId segment, std::string_view operation, const Status& cause) {
  spdlog::error("cannot {} segment {:#x}, which is kept for another attempt: {}", operation, segment, cause.ToString());
  deferred_segments_.insert(segment);
  segment_deferred_.NotifyAll();
}

Task<> SegmentStore::RetryDeferredSegments() {
  while (true) {
    while (deferred_segments_.empty()) co_await segment_deferred_.Wait();
    co_await Sleep(kSegmentRetryDelay);
    for (SegmentId segment : std::exchange(deferred_segments_, {})) {
      if (is_open_ && unreplayed_segments_.contains(segment)) std::ignore = co_await ReplayAndSeal(segment);
    }
    ScheduleMaintenance();
  }
}

void SegmentStore::ScheduleMaintenance() {
  needs_maintenance_ = true;
  maintenance_scheduled_.NotifyAll();
}

bool SegmentStore::HasEighthDeadSegment() const {
  return is_open_ && HasState(pb::DiskRecord::ACTIVE) &&
         !index_.ListSparseSegments(Sparseness::kEighthDead, MakeSegmentId(number_, 0), 1).empty();
}

Task<> SegmentStore::RunMaintenance() {
  while (true) {
    while (!needs_maintenance_ && !HasEighthDeadSegment()) co_await maintenance_scheduled_.Wait();
    if (!needs_maintenance_) co_await maintenance_scheduled_.Wait(GetNow() + kMaintenanceDelay);
    Status status;
    if (needs_maintenance_) {
      co_await Sleep(kMaintenanceDelay);
      needs_maintenance_ = false;
      if (is_open_ || HasState(pb::DiskRecord::REMOVED)) status = co_await ReclaimSegments(Sparseness::kHalfDead);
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
Task<Status> SegmentStore::ReclaimSegments(Sparseness sparseness) {
  const Result<DiskSpace> space = co_await space_guard_.GetUsableSpace();
  const bool is_paced = space.ok() && space->available_bytes >= kMinSpaceForPacing;
  const TimePoint pacing_deadline = is_paced ? GetNow() + kMaxPacingDuration : TimePoint();
  Status compaction_status;
  SegmentId cursor = MakeSegmentId(number_, 0);
  do {
    const std::vector<SegmentId> candidates = index_.ListSparseSegments(sparseness, cursor, kReclaimBatchSize);
    cursor = candidates.size() < kReclaimBatchSize ? 0 : candidates.back();
    std::vector<SegmentId> empty_segments;
    std::vector<SegmentId> sparse_segments;
    for (SegmentId segment : candidates) {
      if (deferred_segments_.contains(segment)) continue;
      const pb::SegmentRecord record = *index_.FindSegment(segment);
      if (!ChunkIndex::IsSparse(record, sparseness)) {
        index_.PostponeSegment(segment, sparseness);
      } else if (writer_.TrySeal(segment)) {
        if (record.live_bytes() == 0) {
          empty_segments.push_back(segment);
        } else if (HasState(pb::DiskRecord::ACTIVE)) {
          sparse_segments.push_back(segment);
        }
      }
    }
    FIRN_CO_RETURN_IF_ERROR(co_await RemoveSegments(std::move(empty_segments), pacing_deadline));
    for (SegmentId segment : sparse_segments) {
      if (Status status = co_await CompactSegment(segment); !status.ok()) compaction_status = std::move(status);
    }
    // A disk that has become read-only would fail, and log, each of its segments.
  } while (cursor != 0 && (!write_monitor_.IsFailing() || deferred_segments_.size() < kReclaimBatchSize));
  co_return compaction_status;
}

Task<Status> SegmentStore::RemoveSegments(std::vector<SegmentId> segments, TimePoint pacing_deadline) {
  // The index must not name a removed file after a crash.
  FIRN_CO_RETURN_IF_ERROR(co_await index_.Sync());
  std::map<uint64_t, Status> errors;
  if (is_open_ || !HasState(pb::DiskRecord::REMOVED)) {
    std::vector<uint64_t> files(segments.size());
    std::ranges::transform(segments, files.begin(), GetFileNumber);
    errors = co_await files_.Remove(std::move(files), pacing_deadline);
  }
  for (SegmentId segment : segments) {
    if (const auto error = errors.find(GetFileNumber(segment)); error == errors.end()) {
      index_.RemoveSegment(segment);
    } else if (is_open_) {
      DeferSegment(segment, "remove", error->second);
    }
  }
  co_return Status();
}

// May use the disk's reserve, since it frees more than it writes before it returns.
Task<Status> SegmentStore::CompactSegment(SegmentId segment) {
  if (!is_open_) co_return Status();
  std::string bytes;
  const Result<std::vector<SegmentEntry>> entries = co_await ReadSegment(segment, 0, bytes);
  if (!entries.ok()) {
    DeferSegment(segment, "compact", entries.status());
    co_return Status();
  }
  std::vector<ChunkWrite> writes;
  for (const auto& [id, record] : *entries) {
    const std::optional<pb::ChunkRecord> current = index_.FindChunk(id);
    if (!current || current->segment() != segment || current->offset() != record.offset()) continue;
    if (record.is_bad()) {
      MarkBad(id, *current, Status(pb::CORRUPTED, fmt::format("checksum mismatch in {}", GetPath(segment))));
    } else {
      writes.push_back({id, bytes.substr(record.offset(), record.length()), segment});
    }
  }
  FIRN_CO_RETURN_IF_ERROR(co_await writer_.Write(std::move(writes)));
  if (index_.FindSegment(segment)->live_bytes() == 0) co_return co_await RemoveSegments({segment});
  // What is left is bad or follows a bad header. It stays until repair or removal empties the segment.
  for (const Sparseness sparseness : {Sparseness::kHalfDead, Sparseness::kEighthDead})
    index_.PostponeSegment(segment, sparseness);
  co_return Status();
}

}  // namespace firn
