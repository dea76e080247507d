#include "client/file_writer.h"

#include <spdlog/spdlog.h>

#include "common/content_change.h"
#include "common/permissions.h"

namespace firn {
namespace {

constexpr uint64_t kBatchSize = 4 * kMaxChunkSize;
constexpr Duration kCommitDelay = 2s;

// A series of incomplete appends stays in one batch up to this size. It cannot wait for buffer space, which only its
// own commit may free, so all such series together may exceed the client's limit by kMaxExcessBytes.
constexpr uint64_t kMaxAtomicAppendSize = 256 * kMiB;
constexpr uint64_t kMaxExcessBytes = 3 * kMaxAtomicAppendSize;

// A write adds two ranges at most for each chunk that it touches.
constexpr size_t kMaxRangesPerBatch = kMaxBatchSize - 2 * kMaxAtomicAppendSize / kMaxChunkSize;

// Batches are committed one after another, and a flush waits for all of them. So the file's budget must bound their
// number also if they are full of tiny ranges.
constexpr uint64_t kRangeCost = kBatchSize / kMaxRangesPerBatch / 2;

bool SetsOnlyTimes(const pb::SetAttributes& change) {
  return !change.has_mode() && !change.has_uid() && !change.has_gid() && !change.has_size();
}

}  // namespace

FileWriter::~FileWriter() {
  tasks_.CancelAll();
  while (!batches_.empty()) PopBatch();
}

void FileWriter::ObserveLayout(const pb::Layout& layout) {
  if (fragment_count_ == 0) fragment_count_ = std::ranges::count_if(layout.extents(), Compactor::IsFragment);
}

Task<Status> FileWriter::Write(const pb::Credentials& writer, std::optional<uint64_t> offset, std::string_view data,
                               const WriteOptions& options) {
  const uint64_t start = offset.value_or(GetExpectedSize());
  if (start > kMaxFileSize || data.size() > kMaxFileSize - start) co_return pb::FILE_TOO_LARGE;
  if (data.size() > kMaxAtomicAppendSize) {
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("write size {} exceeds {}", data.size(), kMaxAtomicAppendSize));
  }
  if (data.empty()) {
    if (has_incomplete_append_ && !options.is_incomplete) SealBatch();
    co_return Status();
  }
  // The earlier writes should not be refused together with this one.
  if (!IsClean() && !has_incomplete_append_ && MayExceedQuota(offset, data.size())) SealBatch();
  uncommitted_end_ = std::max(GetUncommittedEnd(), start + data.size());
  if (IsClean() || !IsSuperuser(writer)) writer_ = writer;

  const uint64_t client_ticket = context_.write_budget.Charge(data.size());
  Batch& batch = GetOpenBatch(!offset);
  batch.write_time = std::max(GetWallTime(), min_write_time_);
  min_write_time_ = batch.write_time + 1;
  if (options.must_not_replace) {
    std::vector<Range>& ranges = batch.unwritten_ranges;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != start) ranges.push_back({.offset = start});
    ranges.back().length += data.size();
  }
  const size_t previous_range_count = batch.range_count;
  AddData(batch, offset.value_or(batch.byte_count), data);
  const uint64_t file_ticket =
      file_budget_.Charge(data.size() + (batch.range_count - previous_range_count) * kRangeCost);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(CommitBatches());

  has_incomplete_append_ = options.is_incomplete && batch.byte_count < kMaxAtomicAppendSize &&
                           context_.write_budget.HasCapacity(client_ticket, kMaxExcessBytes);
  if (has_incomplete_append_) {
    batch.seal_time = std::max(batch.seal_time, GetNow() + kCommitDelay / 2);
    co_return Status();
  }
  const bool has_capacity = file_budget_.HasCapacity(file_ticket) && context_.write_budget.HasCapacity(client_ticket);
  if (!has_capacity || is_flush_waiting_ || batch.byte_count >= kBatchSize ||
      std::max(batch.range_count, batch.unwritten_ranges.size()) >= kMaxRangesPerBatch) {
    SealBatch();
  }
  if (has_capacity) co_return Status();
  const TimePoint deadline = GetNow() + kRequestTimeout;
  if (co_await file_budget_.WaitForCapacity(file_ticket, deadline) &&
      co_await context_.write_budget.WaitForCapacity(client_ticket, deadline)) {
    co_return Status();
  }
  co_return Status(pb::TIMED_OUT, "the write buffer is full, and the cluster accepts no data");
}

Task<Status> FileWriter::Flush(TimePoint deadline) {
  if (IsClean()) co_return Status();
  is_flush_waiting_ = has_incomplete_append_;
  if (!is_flush_waiting_) SealBatch();
  const uint64_t sequence = batches_.back().sequence;
  while (!IsClean() && batches_.front().sequence <= sequence) {
    if (!co_await committed_.Wait(deadline)) co_return Status(pb::TIMED_OUT, "buffered writes are not committed yet");
  }
  co_return Status();
}

// A commit has no deadline, so it may be applied long after this call has timed out. That is harmless for the times,
// which the commit overwrites anyway, but it could undo another client's chmod.
Task<std::optional<Result<pb::Attributes>>> FileWriter::FlushAndSetTimes(const pb::Credentials& caller,
                                                                         const pb::SetAttributes& change,
                                                                         TimePoint deadline) {
  if (IsClean() || batches_.back().is_sealed || has_incomplete_append_) co_return std::nullopt;
  if (!SetsOnlyTimes(change) || caller.uid() != writer_.uid() || GetNow() >= deadline) co_return std::nullopt;
  const auto time_change = std::make_shared<TimeChange>(change, caller);
  batches_.back().time_change = time_change;
  std::ignore = co_await Flush(deadline);
  co_return time_change->result;
}

bool FileWriter::HasUncommittedData(uint64_t offset, uint64_t length) const {
  const auto is_overlapping = [&](const Range& range) {
    return range.offset < offset + length && offset < range.offset + range.length;
  };
  return std::ranges::any_of(batches_, [&](const Batch& batch) {
    return batch.is_append || std::ranges::any_of(batch.chunks, [&](const Chunk& chunk) {
             return std::ranges::any_of(chunk.ranges, is_overlapping);
           });
  });
}

void FileWriter::RecordCommittedState(const pb::Attributes& attributes) {
  if (attributes.data_version() < known_data_version_) return;  // Responses can arrive out of order.
  known_data_version_ = attributes.data_version();
  known_size_ = attributes.size();
  min_write_time_ = std::max(min_write_time_, GetMinWriteTime(attributes));
}

void FileWriter::ApplyUncommittedWrites(pb::Attributes& attributes) {
  RecordCommittedState(attributes);
  if (attributes.data_version() < last_commit_.data_version()) {  // A commit has overtaken the read.
    attributes.set_size(last_commit_.size());
    attributes.set_hole_bytes(last_commit_.hole_bytes());
    attributes.set_mtime(last_commit_.mtime());
    attributes.set_ctime(std::max(attributes.ctime(), last_commit_.ctime()));
    attributes.set_data_version(last_commit_.data_version());
  }
  if (IsClean()) return;
  attributes.set_size(std::max(attributes.size(), uncommitted_end_));
  attributes.clear_hole_bytes();
  if (!IsSuperuser(writer_)) attributes.set_mode(attributes.mode() & ~GetPrivilegeBits(writer_, attributes));
  // The read may have overtaken the response to the last commit.
  const WallTime write_time = batches_.back().write_time;
  if (attributes.mtime() != write_time) ApplyWriteTime(write_time, GetWallTime(), attributes);
  attributes.set_is_dirty(attributes.is_archived());
}

FileWriter::Batch& FileWriter::GetOpenBatch(bool is_append) {
  if (!IsClean() && batches_.back().is_append != is_append) SealBatch();
  if (IsClean() || batches_.back().is_sealed) {
    Batch& batch = batches_.emplace_back();
    batch.sequence = ++last_sequence_;
    batch.is_append = is_append;
    batch.seal_time = GetNow() + kCommitDelay;
  }
  return batches_.back();
}

void FileWriter::AddData(Batch& batch, uint64_t offset, std::string_view data) {
  batch.byte_count += data.size();
  batch.end = std::max(batch.end, offset + data.size());
  while (!data.empty()) {
    if (batch.chunks.empty() || batch.chunks.back().is_sealed) batch.chunks.emplace_back();
    Chunk& chunk = batch.chunks.back();
    const std::string_view part = data.substr(0, kMaxChunkSize - chunk.data->size());
    if (chunk.data->size() + part.size() > kMaxChunkSize / 8) chunk.data->reserve(kMaxChunkSize);
    chunk.data->append(part);
    if (chunk.ranges.empty() || chunk.ranges.back().offset + chunk.ranges.back().length != offset) {
      chunk.ranges.push_back({.offset = offset});
      ++batch.range_count;
    }
    chunk.ranges.back().length += part.size();
    offset += part.size();
    data.remove_prefix(part.size());
    if (chunk.data->size() == kMaxChunkSize) SealChunk(batch);
  }
}

void FileWriter::SealChunk(Batch& batch) {
  Chunk& chunk = batch.chunks.back();
  if (!std::exchange(chunk.is_sealed, true)) batch.stores.Spawn(StoreChunk(chunk));
}

// The offset of an append is not known before its commit.
bool FileWriter::CanStoreInline(const Batch& batch) const {
  const uint64_t size = std::max({known_size_, uncommitted_end_, batch.end, batch.byte_count});
  return !batch.is_append && size <= context_.sessions.GetSession(fid_).GetMaxInlineFileSize();
}

void FileWriter::SealBatch() {
  has_incomplete_append_ = is_flush_waiting_ = false;
  Batch& batch = batches_.back();
  if (std::exchange(batch.is_sealed, true)) return;
  batch.seal_time = GetNow();
  batch.is_inline = CanStoreInline(batch);
  if (!batch.is_inline) SealChunk(batch);
  sealed_.NotifyAll();
}

void FileWriter::PopBatch() {
  file_budget_.Release(batches_.front().byte_count + batches_.front().range_count * kRangeCost);
  context_.write_budget.Release(batches_.front().byte_count);
  batches_.pop_front();
  committed_.NotifyAll();
}

Task<> FileWriter::StoreChunk(Chunk& chunk) { chunk.id = co_await context_.uploader.Store(fid_, chunk.data); }

Task<> FileWriter::CommitBatches() {
  while (!IsClean()) {
    Batch& batch = batches_.front();
    while (!batch.is_sealed && GetNow() < batch.seal_time) co_await sealed_.Wait(batch.seal_time);
    if (!batch.is_sealed) SealBatch();
    Status status = co_await CommitBatch(batch);
    PopBatch();
    if (status.ok()) continue;
    // Committing later batches would leave a gap that reads as zeros.
    spdlog::warn("buffered writes to FID {:#x} were discarded: {}", fid_, status.ToString());
    while (!IsClean()) PopBatch();
    has_incomplete_append_ = is_flush_waiting_ = false;
    last_error_ = std::move(status);
    ++error_count_;
  }
}

Task<Status> FileWriter::CommitBatch(Batch& batch) {
  while (true) {
    co_await batch.stores.WaitUntilAtMost(0);
    Result<pb::Mutation> mutation = BuildCommit(batch);
    FIRN_CO_RETURN_IF_ERROR(mutation);
    const uint64_t data_version = known_data_version_;
    const auto response = co_await SendCommit(batch, std::move(*mutation));
    if (response.ok()) {
      context_.pacer.SetRateLimit(response->write_rate_limit());
      ObserveQuota(*response);
      RecordCommit(batch, response->attributes());
      co_return Status();
    }
    if (response.code() == pb::QUOTA_EXCEEDED) GetHandles().SetQuotaSizeLimit(fid_, known_size_);
    if (response.code() == pb::SPACE_PENDING) {
      if (GetNow() >= batch.seal_time + kSpaceTimeout) co_return pb::NO_SPACE;
      co_await Sleep(kSpaceRetryDelay);
      continue;
    }
    // Repeating an applied commit would add an append twice, or overwrite what another client has written since.
    if (response.code() == pb::TIMED_OUT) {
      FIRN_CO_RETURN_IF_ERROR(co_await CheckUnchanged(data_version));
    } else if (response.code() != pb::EPOCH_FENCED) {
      co_return response.status();
    }
    if (batch.is_inline) continue;
    FIRN_CO_RETURN_IF_ERROR(co_await context_.uploader.RefreshEpoch(fid_));
    for (Chunk& chunk : batch.chunks) batch.stores.Spawn(StoreChunk(chunk));
  }
}

Task<Result<pb::MutateResponse>> FileWriter::SendCommit(const Batch& batch, pb::Mutation mutation) {
  const std::shared_ptr<TimeChange> time_change = batch.time_change.lock();
  if (time_change) {
    *mutation.mutable_commit_write()->mutable_set_times() = time_change->change;
    time_change->result = Status(pb::TIMED_OUT, "the commit that sets the times has not been answered");
  }
  // Without a deadline the outcome is unknown only if the session expires.
  Result<pb::MutateResponse> response = co_await context_.sessions.Mutate(
      Caller(time_change ? time_change->caller : writer_), std::move(mutation), kNoDeadline);
  if (time_change && response.code() != pb::TIMED_OUT) {
    time_change->result.reset();
    if (response.ok() && response->items_size() == 1 && response->items(0).error() == pb::OK)
      time_change->result = response->attributes();
  }
  co_return response;
}

Task<Status> FileWriter::CheckUnchanged(uint64_t data_version) {
  const auto inode = co_await context_.reader.FetchInode(fid_, pb::LEASE_NONE, std::nullopt, kNoDeadline);
  if (inode.ok() && inode->attributes().data_version() == data_version) co_return Status();
  co_return Status(pb::TIMED_OUT, "the session expired during a commit, which may have been applied");
}

Result<pb::Mutation> FileWriter::BuildCommit(const Batch& batch) const {
  pb::Mutation mutation;
  pb::CommitWrite& commit = *mutation.mutable_commit_write();
  commit.set_fid(fid_);
  commit.set_is_append(batch.is_append);
  for (const Range& range : batch.unwritten_ranges) {
    pb::ByteRange& unwritten = *commit.add_unwritten_ranges();
    unwritten.set_offset(range.offset);
    unwritten.set_length(range.length);
  }
  commit.set_write_time(batch.write_time);
  commit.set_lock_session_id(lock_session_id_);
  // The file may have been renamed since it was opened.
  const pb::HsmFile latest_hint = context_.names.Find(fid_);
  *commit.mutable_name_hint() = latest_hint.parent() != 0 ? latest_hint : name_hint_;
  for (const Chunk& chunk : batch.chunks) {
    if (!batch.is_inline) FIRN_RETURN_IF_ERROR(*chunk.id);
    uint64_t chunk_offset = 0;
    for (const Range& range : chunk.ranges) {
      pb::Extent& extent = *commit.add_extents();
      extent.set_offset(range.offset);
      extent.set_length(range.length);
      if (batch.is_inline) {
        extent.set_inline_data(chunk.data->data() + chunk_offset, range.length);
      } else {
        *extent.mutable_chunk() = (*chunk.id)->ToProto();
        extent.set_chunk_offset(chunk_offset);
      }
      chunk_offset += range.length;
    }
  }
  return mutation;
}

void FileWriter::RecordCommit(const Batch& batch, const pb::Attributes& attributes) {
  last_commit_ = attributes;
  RecordCommittedState(attributes);
  uncommitted_end_ = known_size_;  // Other clients may have appended or truncated.
  for (const Batch& later : batches_) {
    if (&later == &batch) continue;
    uncommitted_end_ = later.is_append ? uncommitted_end_ + later.end : std::max(uncommitted_end_, later.end);
  }
  const bool is_fragmented = batch.byte_count / batch.range_count < kMaxChunkSize / Compactor::kMinExtentCount;
  if (is_fragmented) fragment_count_ += batch.range_count;
  if (fragment_count_ < Compactor::kMinExtentCount) return;
  fragment_count_ = 0;
  context_.compactor.Schedule(fid_, writer_);
}

}  // namespace firn
