#include "data/segment_writer.h"

#include <algorithm>

namespace firn {
namespace {

constexpr uint64_t kLargeChunkSize = 1 * kMiB;
constexpr uint64_t kProbeSize = 4 * kKiB;
constexpr uint64_t kMaxGroupSize = 4 * kMiB;
constexpr uint64_t kSharedSegmentSize = 16 * kMiB;

}  // namespace

SegmentWriter::SegmentWriter(NumberedFiles& files, DiskNumber disk, ChunkIndex& index, const SpaceGuard& space_guard)
    : files_(files), disk_(disk), index_(index), space_guard_(space_guard) {
  tasks_.Spawn(RunGroupCommit());
}

Task<Status> SegmentWriter::Write(std::vector<ChunkWrite> writes) {
  std::vector<Task<Status>> tasks;
  std::vector<ChunkWrite> small_writes;
  for (ChunkWrite& write : writes) {
    if (write.data.size() >= kLargeChunkSize) {
      tasks.push_back(WriteLargeChunk(std::move(write)));
    } else {
      small_writes.push_back(std::move(write));
    }
  }
  if (!small_writes.empty()) tasks.push_back(WriteSmallChunks(std::move(small_writes)));
  if (tasks.size() == 1) co_return co_await tasks.front();
  for (const Status& status : co_await WhenAll(std::move(tasks))) FIRN_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> SegmentWriter::WriteProbe(bool reads_back) {
  const SegmentId segment = index_.AllocateSegment(disk_);
  const std::string content(kProbeSize, '\0');
  Status status = co_await WriteOwnSegment(segment, std::string(1, '\0'), content);
  if (status.ok() && reads_back) {
    const Result<std::string> stored = co_await files_.Read(GetFileNumber(segment), 1, kProbeSize, ReadSource::kMedium);
    status = !stored.ok() || *stored == content ? stored.status() : Status(pb::CORRUPTED, "a test write has changed");
  }
  index_.SealSegment(segment);
  co_return status;
}

bool SegmentWriter::TrySeal(SegmentId segment) {
  if (segment == shared_segment_ && !is_committing_) SealSharedSegment();
  return !index_.IsSegmentOpen(segment);
}

bool SegmentWriter::IsStillIn(const ChunkId& id, std::optional<SegmentId> source_segment) const {
  if (!source_segment) return true;
  const std::optional<pb::ChunkRecord> current = index_.FindChunk(id);
  return current && current->segment() == *source_segment;
}

Task<Status> SegmentWriter::WriteSmallChunks(std::vector<ChunkWrite> writes) {
  if (groups_.empty() || groups_.back().bytes.size() >= kMaxGroupSize) groups_.emplace_back();
  Group& group = groups_.back();
  for (const ChunkWrite& write : writes) {
    pb::ChunkRecord record = MakeChunkRecord(write.data);
    AppendChunkHeader(group.bytes, write.id, record);
    record.set_offset(group.bytes.size());
    group.bytes.append(write.data);
    group.entries.push_back({write.id, std::move(record)});
    group.source_segments.push_back(write.source_segment);
  }
  writes.clear();
  group_added_.NotifyAll();
  co_return co_await group.waiters.emplace_back().Take();
}

Task<Status> SegmentWriter::WriteLargeChunk(ChunkWrite write) {
  pb::ChunkRecord record = MakeChunkRecord(write.data);
  std::string header;
  AppendChunkHeader(header, write.id, record);
  record.set_segment(index_.AllocateSegment(disk_));
  record.set_offset(header.size());
  const Status status = co_await WriteOwnSegment(record.segment(), std::move(header), std::move(write.data));
  if (status.ok() && IsStillIn(write.id, write.source_segment)) index_.PutChunks({{write.id, record}});
  index_.SealSegment(record.segment());
  co_return status;
}

Task<Status> SegmentWriter::WriteOwnSegment(SegmentId segment, std::string header, std::string data) {
  const Result<std::shared_ptr<File>> file = co_await files_.Create(GetFileNumber(segment));
  FIRN_CO_RETURN_IF_ERROR(file);
  const uint64_t header_size = header.size();
  FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Write(0, std::move(header)));
  const Status status = co_await (*file)->WriteAndSync(header_size, std::move(data));
  FIRN_CO_RETURN_IF_ERROR(co_await TruncateOnError(status, **file, 0));
  co_return co_await files_.SyncName(GetFileNumber(segment));
}

Task<> SegmentWriter::RunGroupCommit() {
  while (true) {
    while (groups_.empty()) co_await group_added_.Wait();
    Group group = std::move(groups_.front());
    groups_.pop_front();
    is_committing_ = true;
    const Status status = co_await CommitGroup(group);
    is_committing_ = false;
    // Compacting a segment copies up to half of it, which must fit into the reserve of a full disk.
    const uint64_t size_limit = std::min(kSharedSegmentSize, space_guard_.GetReserve() / 2);
    // After a failed sync the file's state is unknown, so nothing more goes into it.
    if (!status.ok() || shared_size_ >= size_limit) SealSharedSegment();
    for (const Future<Status>& waiter : group.waiters) waiter.Set(status);
  }
}

Task<Status> SegmentWriter::CommitGroup(Group& group) {
  if (shared_segment_ == 0) FIRN_CO_RETURN_IF_ERROR(co_await OpenSharedSegment());
  const uint64_t start = shared_size_;
  shared_size_ += group.bytes.size();
  const Status status = co_await shared_file_->WriteAndSync(start, std::move(group.bytes));
  FIRN_CO_RETURN_IF_ERROR(co_await TruncateOnError(status, *shared_file_, start));

  std::vector<SegmentEntry> entries;
  for (size_t index = 0; index < group.entries.size(); ++index) {
    SegmentEntry& entry = group.entries[index];
    if (!IsStillIn(entry.id, group.source_segments[index])) continue;
    entry.record.set_segment(shared_segment_);
    entry.record.set_offset(start + entry.record.offset());
    entries.push_back(std::move(entry));
  }
  index_.PutChunks(entries);
  co_return Status();
}

Task<Status> SegmentWriter::OpenSharedSegment() {
  shared_segment_ = index_.AllocateSegment(disk_);
  const Result<std::shared_ptr<File>> file = co_await files_.Create(GetFileNumber(shared_segment_));
  FIRN_CO_RETURN_IF_ERROR(file);
  shared_file_ = *file;
  co_return co_await files_.SyncName(GetFileNumber(shared_segment_));
}

void SegmentWriter::SealSharedSegment() {
  index_.SealSegment(std::exchange(shared_segment_, 0));
  shared_file_.reset();
  shared_size_ = 0;
}

}  // namespace firn
