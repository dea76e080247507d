#include "mover/temporary_file_writer.h"

#include <algorithm>

#include "cluster/hsm_methods.h"
#include "common/checksum.h"
#include "common/extents.h"
#include "common/sparse_map.h"

namespace firn::mover {
namespace {

constexpr uint64_t kMaxBytesInFlight = 128 * kMiB;
constexpr size_t kMaxWritesInFlight = 2048;
constexpr Duration kWriteTimeout = 20s;
constexpr Duration kLayoutTimeout = 3s;
constexpr Duration kMaxUnverifiedChunkAge = 3s;
constexpr size_t kMaxVerificationsInFlight = 32;

// Each sync of a data node delays the syncs of a log on the same disk. See journal/restore-writes.md.
constexpr Duration kBatchInterval = 100ms;
constexpr uint64_t kMaxBatchedChunkSize = 1 * kMiB;  // A larger chunk has its own file and sync anyway.
// A full batch does not wait, so the interval does not limit the throughput.
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
constexpr size_t kMaxBatchChunkCount = kMaxWritesInFlight / 8;

bool IsAllZeros(std::string_view data) {
  return data.empty() || (data.front() == '\0' && data.substr(1) == data.substr(0, data.size() - 1));
}

void AddChunkIndex(pb::RestoredContent& content, uint64_t index) {
  auto& runs = *content.mutable_runs();
  if (runs.empty() || runs.rbegin()->first_index() + runs.rbegin()->count() != index)
    runs.Add()->set_first_index(index);
  runs.rbegin()->set_count(runs.rbegin()->count() + 1);
}

void CompleteClaim(TemporaryFile& file) {
  pb::Completion completion;
  *completion.mutable_restored() = file.content;
  if (!file.encoded_lengths.empty() &&
      !completion.mutable_restored()->mutable_ranges()->ParseFromString(file.encoded_lengths)) {
    completion.set_error(pb::CORRUPTED);
  }
  file.claim->Complete(std::move(completion));
}

}  // namespace

TemporaryFile::TemporaryFile(std::unique_ptr<ActiveClaim> restore_claim) : claim(std::move(restore_claim)) {
  content.set_first_nonce(GetRandom());
  content.set_chunk_size(kMaxChunkSize);
  const pb::Claim::Restore& restore = claim->message().restore();
  content.set_length(std::min(restore.released_length(), GetDataSize(restore.object())));
}

Task<> TemporaryFileWriter::WaitForCapacity() {
  while (bytes_in_flight_ >= kMaxBytesInFlight) co_await write_finished_.Wait();
  co_await writes_.WaitUntilAtMost(kMaxWritesInFlight);
}

void TemporaryFileWriter::AddPiece(const std::shared_ptr<TemporaryFile>& file, CopyPiece piece) {
  if (file->claim->HasEnded()) return;
  if (file->content.runs().empty()) file->content.set_placement_version(router_.GetMap().chunk_placement_version());
  // The shard would refuse the completion.
  if (file->content.placement_version() < router_.GetMap().fenced_placement_version())
    return file->claim->Fail(pb::CANCELED);
  const uint64_t data_size = GetDataSize(file->claim->message().restore().object());
  if (piece.offset + piece.data.size() > data_size) {
    file->encoded_lengths.append(piece.data, data_size - std::min(data_size, piece.offset));
  }
  // The bytes of a truncated file beyond its length were read only for the checksum.
  const uint64_t length = file->content.length();
  piece.data.resize(std::min<uint64_t>(piece.data.size(), length - std::min(length, piece.offset)));
  const pb::Claim& claim = file->claim->message();
  // An imported object cannot tell holes from zeros. In any other, zeros are data.
  const bool is_hole = claim.restore().object().id().action_id() == 0 ? IsAllZeros(piece.data) : piece.data.empty();
  if (!is_hole) {
    const uint64_t index = piece.offset / kMaxChunkSize;
    const ChunkId id{claim.attempt().fid(), claim.restore().temporary_epoch(), file->content.first_nonce() + index};
    AddChunkIndex(file->content, index);
    writes_.Spawn(WriteChunk(file, id, piece.offset, std::move(piece.data)));
  }
  file->is_verified = piece.is_last;
  if (piece.is_last && file->claim->message().restore().object().checksum() == kUnknownChecksum) {
    file->content.set_computed_checksum(piece.checksum);
  }
  CompleteIfDurable(file);
}

void TemporaryFileWriter::CancelClaims() {
  for (TemporaryFile* file : writing_files_) file->claim->Fail(pb::CANCELED);
}

Task<> TemporaryFileWriter::WaitForBatch(uint64_t size) {
  batch_bytes_ += size;
  // The deadline is a multiple of the interval in wall time, so that the batches of all movers share the syncs.
  if (batch_chunk_count_++ == 0) batch_deadline_ = GetNow() + kBatchInterval - Duration(GetWallTime()) % kBatchInterval;
  const bool is_full = batch_bytes_ >= kMaxBatchBytes || batch_chunk_count_ >= kMaxBatchChunkCount;
  if (!is_full && co_await batch_released_.Wait(batch_deadline_)) co_return;
  batch_bytes_ = 0;
  batch_chunk_count_ = 0;
  batch_released_.NotifyAll();
}

Task<bool> TemporaryFileWriter::IsOverwritten(TemporaryFile& file, uint64_t begin, uint64_t end) {
  const pb::Claim& claim = file.claim->message();
  // An overwritten end would have lowered released_length. The offsets of a sparse object are known only at its end.
  if (end == file.content.length() || claim.restore().object().has_sparse()) co_return false;
  pb::GetClaimedLayoutRequest request;
  *request.mutable_attempt() = claim.attempt();
  while (begin < file.known_gap.begin || begin >= file.known_gap.end) {
    request.set_offset(begin);
    const Result<pb::Layout> layout = co_await router_.Call(GetShard(claim.attempt().fid()), methods::kGetClaimedLayout,
                                                            request, GetNow() + kLayoutTimeout);
    if (!layout.ok()) break;
    auto extent = layout->extents().begin();
    for (; extent != layout->extents().end() && extent->offset() <= begin; ++extent) begin = GetEnd(*extent);
    if (begin >= end) co_return true;
    file.known_gap = {begin, extent != layout->extents().end() ? extent->offset() : layout->end()};
  }
  co_return false;
}

Task<> TemporaryFileWriter::WriteChunk(std::shared_ptr<TemporaryFile> file, ChunkId id, uint64_t offset,
                                       std::string data) {
  const uint64_t size = data.size();
  bytes_in_flight_ += size;
  ++file->pending_write_count;
  const auto entry = writing_files_.insert(writing_files_.end(), file.get());
  if (size < kMaxBatchedChunkSize && !file->claim->message().restore().has_blocked_reader())
    co_await WaitForBatch(size);
  // The restore has reserved no space for overwritten bytes. Their chunk stays in the runs, where the swap ignores it.
  Status status;
  if (!co_await IsOverwritten(*file, offset, offset + size)) {
    status = co_await chunks_.WriteChunk(id, std::move(data), GetNow() + kWriteTimeout);
    file->stored_chunks.emplace_back(id, GetNow());
  }
  writing_files_.erase(entry);
  --file->pending_write_count;
  bytes_in_flight_ -= size;
  write_finished_.NotifyAll();
  if (status.ok()) {
    CompleteIfDurable(file);
  } else {
    file->claim->Fail(status.code() == pb::NO_SPACE ? pb::NO_SPACE : pb::UNAVAILABLE);
  }
}

void TemporaryFileWriter::CompleteIfDurable(const std::shared_ptr<TemporaryFile>& file) {
  if (file->is_verified && file->pending_write_count == 0) writes_.Spawn(VerifyChunksAndComplete(file));
}

Task<> TemporaryFileWriter::VerifyChunksAndComplete(std::shared_ptr<TemporaryFile> file) {
  const TimePoint cutoff = GetNow() - kMaxUnverifiedChunkAge;
  TaskScope reads;
  for (const auto& [id, store_time] : file->stored_chunks) {
    if (store_time > cutoff || file->claim->HasEnded()) break;
    reads.Spawn(VerifyChunk(*file, id));
    co_await reads.WaitUntilAtMost(kMaxVerificationsInFlight - 1);
  }
  co_await reads.WaitUntilAtMost(0);
  CompleteClaim(*file);
}

Task<> TemporaryFileWriter::VerifyChunk(TemporaryFile& file, ChunkId id) {
  if (!(co_await chunks_.ReadChunk(id, /*offset=*/0, /*length=*/1, GetNow() + kWriteTimeout)).ok())
    file.claim->Fail(pb::UNAVAILABLE);
}

}  // namespace firn::mover
