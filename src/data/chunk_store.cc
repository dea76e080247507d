#include "data/chunk_store.h"

#include <algorithm>
#include <utility>

namespace firn {
namespace {

constexpr uint64_t kMaxVerifiedPageBytes = 16 * kMiB;

// Only the operator gives up the chunks of a disk.
Status MakeAbsenceError(const DataDisk& disk, const ChunkId& id) {
  return {disk.IsRemoved() ? pb::CORRUPTED : pb::IO_ERROR,
          fmt::format("chunk {} is on the disk {}, which is {}", FormatChunkId(id), disk.GetRecord().path(),
                      disk.IsRemoved() ? "removed" : "absent")};
}

}  // namespace

Task<Result<std::unique_ptr<ChunkStore>>> ChunkStore::Open(const Environment& environment) {
  Result<std::unique_ptr<ChunkIndex>> index = co_await ChunkIndex::Open(*environment.disk);
  FIRN_CO_RETURN_IF_ERROR(index);
  auto store = std::make_unique<ChunkStore>(environment, *std::move(index));
  FIRN_CO_RETURN_IF_ERROR(co_await store->attacher_.Start());
  co_return store;
}

ChunkStore::ChunkStore(const Environment& environment, std::unique_ptr<ChunkIndex> index)
    : index_(std::move(index)), disks_(environment, *index_, handlers_), attacher_(environment, *index_, disks_) {}

Task<Result<std::string>> ChunkStore::Read(ChunkId id, uint64_t offset, uint64_t length) {
  while (true) {
    const std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
    if (!record) {
      FIRN_CO_RETURN_IF_ERROR(CheckPresenceIsKnown(id));
      co_return Status(pb::NOT_FOUND, fmt::format("chunk {} is not on this node", FormatChunkId(id)));
    }
    if (offset >= record->length() || length > record->length() - offset) {
      co_return Status(pb::INVALID_ARGUMENT, fmt::format("offset {} and length {} exceed the {} bytes of chunk {}",
                                                         offset, length, record->length(), FormatChunkId(id)));
    }
    DataDisk& disk = disks_.GetDisk(record->segment());
    Result<std::string> data = pb::IO_ERROR;
    if (!disk.GetSegments().IsOpen()) {
      data = MakeAbsenceError(disk, id);
    } else {
      data = co_await disk.GetSegments().ReadRecord(*record, offset, length == 0 ? record->length() - offset : length,
                                                    ReadSource::kCache);
    }
    if (data.ok() || disk.GetSegments().MarkBad(id, *record, data.status())) co_return data;
  }
}

void ChunkStore::Remove(const std::vector<ChunkId>& ids) { removed_chunk_count_ += index_->RemoveChunks(ids); }

Status ChunkStore::CheckPresenceIsKnown(const ChunkId& id) const {
  if (const std::optional<pb::ChunkRecord> record = index_->FindChunk(id)) {
    const DataDisk& disk = disks_.GetDisk(record->segment());
    if (!disk.GetSegments().IsOpen()) return disk.IsRemoved() ? Status() : MakeAbsenceError(disk, id);
    if (record->is_bad() || !disks_.HasFailed(disk)) return {};
    return {pb::IO_ERROR, fmt::format("chunk {} is on the disk {}, which refuses writes", FormatChunkId(id),
                                      disk.GetRecord().path())};
  }
  const Status status = disks_.CheckIndexIsComplete();
  if (status.ok()) return {};
  return {pb::IO_ERROR, fmt::format("chunk {} may be on this node: {}", FormatChunkId(id), status.message())};
}

bool ChunkStore::IsIntact(const pb::ChunkRecord& record) const {
  return !record.is_bad() && !disks_.HasFailed(disks_.GetDisk(record.segment()));
}

bool ChunkStore::HasIntactChunk(const ChunkId& id) const {
  const std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
  return record && IsIntact(*record);
}

bool ChunkStore::HasBadChunk(const ChunkId& id) const {
  const std::optional<pb::ChunkRecord> record = index_->FindChunk(id);
  return record && !IsIntact(*record);
}

Task<pb::ListStoredChunksResponse> ChunkStore::List(ChunkId after, size_t limit, bool verify_content) {
  std::vector<SegmentEntry> entries = index_->ListChunks(after, limit);
  const size_t entry_count = entries.size();
  pb::ListStoredChunksResponse page = co_await CheckRecords(std::move(entries), verify_content);
  page.set_is_last_page(entry_count < limit && std::cmp_equal(page.chunks_size(), entry_count));
  co_return page;
}

Task<pb::ListStoredChunksResponse> ChunkStore::CheckRecords(std::vector<SegmentEntry> entries, bool verify_content) {
  pb::ListStoredChunksResponse page;
  std::map<SegmentId, Result<uint64_t>> file_sizes;
  uint64_t verified_bytes = 0;
  for (const auto& [id, record] : entries) {
    if (verified_bytes >= kMaxVerifiedPageBytes) break;
    pb::ListStoredChunksResponse::Chunk& chunk = *page.add_chunks();
    *chunk.mutable_id() = id.ToProto();
    chunk.set_length(record.length());
    SegmentStore& segments = disks_.GetDisk(record.segment()).GetSegments();
    if (!segments.IsOpen()) {
      chunk.set_is_bad(true);
      continue;
    }
    if (!file_sizes.contains(record.segment()))
      file_sizes.emplace(record.segment(), co_await segments.GetSegmentSize(record.segment()));
    const Result<uint64_t>& size = file_sizes.at(record.segment());
    Status status;
    if (!size.ok()) {
      status = size.status();
    } else if (*size < record.offset() + record.length()) {
      status = Status(pb::CORRUPTED, fmt::format("{} is missing or truncated", segments.GetPath(record.segment())));
    } else if (verify_content) {
      status = (co_await segments.ReadRecord(record, 0, record.length(), ReadSource::kMedium)).status();
      verified_bytes += record.length();
      if (status.ok() && record.is_bad()) segments.ClearBadMark(id, record);
    }
    chunk.set_is_bad(status.ok() ? record.is_bad() && !verify_content : segments.MarkBad(id, record, status));
  }
  co_return page;
}

Task<Result<pb::DataNodeStatus>> ChunkStore::GetStatus() {
  FIRN_CO_RETURN_IF_ERROR(co_await GetDataDirectory().MeasureSpace());
  pb::DataNodeStatus status;
  status.set_chunk_count(index_->GetSummary().chunk_count());
  status.set_bytes_used(index_->GetSummary().bytes_used());
  status.set_residual_bytes(index_->GetSummary().residual_bytes());
  status.set_chunks_collected(removed_chunk_count_);
  disks_.FillStatus(status);
  const pb::DiskList list = attacher_.ListDisks();
  for (const pb::DiskStatus& disk : list.disks()) {
    if (!disk.error().empty()) status.add_disk_errors(fmt::format("{}: {}", disk.path(), disk.error()));
  }
  status.set_disk_count(list.disks_size());
  status.set_failed_disk_count(status.disk_errors_size());
  co_return status;
}

}  // namespace firn
