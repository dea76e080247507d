#include "fuse/handlers/mapped_page_writer.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace firn {
namespace {

// A file has the snapshots of up to three generations.
constexpr uint64_t kMaxGenerationSize = 16 * kMiB;

constexpr Duration kWriteBackTimeout = kRequestTimeout / 2;
// A failed write keeps its last page locked until the reply, unless that page is valid.
constexpr Duration kLockedPageTimeout = 100ms;

uint64_t GetPageOffset(uint64_t offset) { return offset - offset % GetPageSize(); }

}  // namespace

MappedPageWriter::WriteScope::WriteScope(MappedPageWriter& writer, Fid fid, ByteInterval range, bool bypasses_pages)
    : file_(writer.MayUndoChange(fid) ? writer.GetOrCreateFile(fid) : nullptr), bypasses_pages_(bypasses_pages) {
  if (file_) position_ = file_->running_writes.BeginWrite(range);
}

MappedPageWriter::WriteScope::~WriteScope() {
  if (!file_) return;
  for (auto entry = file_->snapshots.lower_bound(GetPageOffset(position_->begin));
       bypasses_pages_ && entry != file_->snapshots.end() && entry->first < position_->end; ++entry) {
    entry->second.is_bypassed = true;
  }
  file_->running_writes.EndWrite(position_);
}

MappedPageWriter::MappedPageWriter(Client& client, PageCache& page_cache) : client_(client), page_cache_(page_cache) {
  client.SetDataChangeCallback([this](Fid fid) { HandleDataChange(fid); });
}

MappedPageWriter::~MappedPageWriter() { client_.SetDataChangeCallback(nullptr); }

std::shared_ptr<MappedPageWriter::File> MappedPageWriter::GetOrCreateFile(Fid fid) {
  std::shared_ptr<File>& state = files_[fid];
  if (!state) state = std::make_shared<File>();
  return state;
}

std::shared_ptr<MappedPageWriter::File> MappedPageWriter::FindFile(Fid fid) const {
  const auto position = files_.find(fid);
  return position == files_.end() ? nullptr : position->second;
}

Task<Status> MappedPageWriter::StartSnapshots(Fid fid, TimePoint deadline) {
  const std::shared_ptr<File> state = GetOrCreateFile(fid);
  state->takes_snapshots = true;
  if (!state->has_all_snapshots) invalidations_.Spawn(DropPagesWithoutSnapshot(fid, state));
  if (!state->is_starting_snapshots || co_await state->snapshots_started.Wait(deadline)) co_return Status();
  co_return Status(pb::TIMED_OUT, "the kernel has not dropped the cached pages of the file");
}

Task<> MappedPageWriter::DropPagesWithoutSnapshot(Fid fid, std::shared_ptr<File> state) {
  if (std::exchange(state->is_starting_snapshots, true)) co_return;
  state->takes_snapshots = true;
  std::ignore = co_await page_cache_.writebacks.DropPages(fid);
  state->has_all_snapshots = true;
  state->is_starting_snapshots = false;
  state->snapshots_started.NotifyAll();
}

Task<bool> MappedPageWriter::PrepareRecall(Fid fid, TimePoint deadline) {
  co_return !page_cache_.files.MayBeMappedForWriting(fid) || (co_await StartSnapshots(fid, deadline)).ok();
}

// After a session has expired, no recall precedes the change.
void MappedPageWriter::HandleDataChange(Fid fid) {
  page_cache_.files.MarkPagesStale(fid);
  const std::shared_ptr<File> state = FindFile(fid);
  if (state) state->changed_version = client_.GetKnownDataVersion(fid);
  if (state && state->has_writable_open && !state->has_all_snapshots)
    invalidations_.Spawn(DropPagesWithoutSnapshot(fid, state));
}

bool MappedPageWriter::RecordOpen(Fid fid) {
  File& state = *GetOrCreateFile(fid);
  if (!std::exchange(state.has_writable_open, true)) client_.RecordCurrentPages(fid);
  if (!client_.MayHaveOtherWriter(fid)) return false;
  state.takes_snapshots = true;
  return !state.has_all_snapshots;
}

// Before Linux 6.6 a direct write leaves dirty pages in place.
Task<Status> MappedPageWriter::PrepareUncachedChange(Fid fid, uint64_t offset, uint64_t length) {
  if (!MayUndoChange(fid)) co_return Status();
  const TimePoint deadline = GetNow() + kWriteBackTimeout;
  GetOrCreateFile(fid)->has_uncached_change = true;
  FIRN_CO_RETURN_IF_ERROR(co_await StartSnapshots(fid, deadline));
  co_return co_await page_cache_.writebacks.WriteBack(fid, deadline, offset, length);
}

Task<> MappedPageWriter::DiscardRange(Fid fid, std::shared_ptr<File> state, Range range, TimePoint deadline,
                                      Future<bool> is_done) {
  const auto position = state->invalid_ranges.insert(state->invalid_ranges.end(), range);
  std::ignore = co_await page_cache_.writebacks.DropPages(fid, deadline, range.begin, range.end - range.begin);
  state->invalid_ranges.erase(position);
  is_done.Set(true);
}

Task<> MappedPageWriter::UndoCachedWrite(Fid fid, uint64_t offset, uint64_t length, TimePoint deadline) {
  if (!page_cache_.files.HasPages(fid)) co_return;
  page_cache_.files.MarkPagesStale(fid);
  const Future<bool> is_done;
  invalidations_.Spawn(DiscardRange(fid, GetOrCreateFile(fid), {offset, offset + length}, kNoDeadline, is_done));
  co_await is_done.TakeUntil(std::min(deadline, GetNow() + kLockedPageTimeout));
}

Task<Status> MappedPageWriter::HoldWritebacks(File& file, TimePoint deadline) {
  ++file.hold_count;
  while (file.running_write_count > 0) {
    if (!co_await file.write_finished.Wait(deadline))
      co_return Status(pb::UNAVAILABLE, "a writeback of the file is not committed yet");
  }
  co_return Status();
}

void MappedPageWriter::ReleaseWritebacks(File& file) {
  --file.hold_count;
  file.hold_ended.NotifyAll();
}

Task<Status> MappedPageWriter::RunAllocation(Fid fid, Task<Status> allocation) {
  if (!page_cache_.files.MayBeMappedForWriting(fid)) co_return co_await allocation;
  const std::shared_ptr<File> state = GetOrCreateFile(fid);
  Status status = co_await HoldWritebacks(*state, GetNow() + kRequestTimeout);
  if (status.ok()) status = co_await allocation;
  ReleaseWritebacks(*state);
  co_return status;
}

// No page can become dirty again before the reply, because a fill beyond the new size waits for the inode's lock.
Task<Result<pb::Attributes>> MappedPageWriter::RunTruncation(Fid fid, Task<Result<pb::Attributes>> truncation) {
  truncated_fids_.insert(fid);
  const absl::Cleanup end_truncation = [&] { truncated_fids_.erase(truncated_fids_.find(fid)); };
  if (!page_cache_.files.MayBeMappedForWriting(fid)) co_return co_await truncation;
  const std::shared_ptr<File> state = GetOrCreateFile(fid);
  const Status status = co_await HoldWritebacks(*state, GetNow() + kWriteBackTimeout);
  Result<pb::Attributes> attributes = status.ok() ? co_await truncation : Result<pb::Attributes>(status);
  const Future<bool> is_done;
  if (attributes.ok())
    invalidations_.Spawn(DiscardRange(fid, state, {0, kMaxFileSize}, GetNow() + kWriteBackTimeout, is_done));
  ReleaseWritebacks(*state);
  if (attributes.ok()) co_await is_done.Take();
  co_return attributes;
}

Task<> MappedPageWriter::PrepareUnlock(Fid fid) {
  const std::shared_ptr<File> state = FindFile(fid);
  std::ignore = co_await (state && state->takes_snapshots ? page_cache_.writebacks.DropPages(fid)
                                                          : page_cache_.writebacks.WriteBack(fid));
  // Before Linux 6.16, that does not wait for a writeback that munmap has started.
  while (state && state->running_write_count > 0) co_await state->write_finished.Wait();
}

Task<> MappedPageWriter::RecordLock(Fid fid, FileHandle file, pb::FileLock lock, bool is_mapped) {
  if (!client_.MayHoldLocks(file)) co_return;
  const bool is_partial = lock.begin() != 0 || lock.end() != kLockEndOfFile;
  if (is_mapped || !is_partial || lock.type() != pb::LOCK_EXCLUSIVE) co_return;
  // Snapshots follow holes and direct writes only in a file that may be mapped.
  if (!MayUndoChange(fid)) co_return;
  std::ignore = co_await StartSnapshots(fid, kNoDeadline);
}

void MappedPageWriter::RecordClose(Fid fid) {
  page_cache_.dropped_pages.RecordClose(fid);
  if (!page_cache_.files.IsOpen(fid)) files_.erase(fid);
}

void MappedPageWriter::RecordFill(Fid fid, uint64_t offset, std::string_view data, uint64_t length,
                                  uint64_t data_version) {
  const std::shared_ptr<File> state = FindFile(fid);
  if (!state || !state->takes_snapshots) return;
  const uint64_t page_size = GetPageSize();
  for (uint64_t begin = 0; begin < length; begin += page_size) {
    Snapshot& snapshot = state->snapshots[offset + begin];
    snapshot.content = data.substr(std::min<uint64_t>(begin, data.size()), page_size);
    snapshot.content.resize(page_size);
    snapshot.generation = state->generation;
    snapshot.data_version = data_version;
    snapshot.is_bypassed = false;
    state->generation_size += page_size;
  }
  if (state->generation_size <= kMaxGenerationSize || state->is_evicting) return;
  if (state->has_uncached_change || client_.MayHaveOtherWriter(fid) || page_cache_.files.IsDroppingPages(fid)) {
    invalidations_.Spawn(EvictSnapshots(fid, state));
  } else {
    state->takes_snapshots = state->has_all_snapshots = false;
    state->snapshots.clear();
    state->generation_size = 0;
    client_.RecordCurrentPages(fid);
  }
}

// A snapshot must outlive its page. Before Linux 6.16 a writeback can arrive after its page has been dropped, so the
// generation that ends here is kept until the next eviction.
Task<> MappedPageWriter::EvictSnapshots(Fid fid, std::shared_ptr<File> state) {
  const uint64_t generation = state->generation++;
  state->generation_size = 0;
  state->is_evicting = true;
  std::ignore = co_await page_cache_.writebacks.DropPages(fid);
  absl::erase_if(state->snapshots, [&](const auto& entry) { return entry.second.generation < generation; });
  state->is_evicting = false;
}

void MappedPageWriter::UpdateSnapshots(File& file, uint64_t offset, std::string_view data) {
  for (auto entry = file.snapshots.lower_bound(GetPageOffset(offset));
       entry != file.snapshots.end() && entry->first < offset + data.size(); ++entry) {
    const uint64_t begin = std::max(offset, entry->first);
    const std::string_view part = data.substr(begin - offset, entry->first + GetPageSize() - begin);
    entry->second.content.replace(begin - entry->first, part.size(), part);
  }
}

void MappedPageWriter::RecordCachedWrite(Fid fid, uint64_t offset, std::string_view data) {
  const std::shared_ptr<File> state = FindFile(fid);
  if (!state) return;
  UpdateSnapshots(*state, offset, data);
  // The kernel caches a page that a write covers without a fill.
  const uint64_t begin = GetPageOffset(offset + GetPageSize() - 1);
  const uint64_t end = GetPageOffset(offset + data.size());
  if (begin < end) RecordFill(fid, begin, data.substr(begin - offset), end - begin, client_.GetKnownDataVersion(fid));
}

std::vector<MappedPageWriter::Range> MappedPageWriter::FindChanges(const File& file, uint64_t offset,
                                                                   std::string_view data) {
  std::vector<Range> changes;
  const auto is_invalid = [&](uint64_t position) {
    return std::ranges::any_of(file.invalid_ranges,
                               [&](const Range& range) { return range.begin <= position && position < range.end; });
  };
  for (uint64_t begin = 0; begin < data.size(); begin += GetPageSize()) {
    const std::string_view page = data.substr(begin, GetPageSize());
    const auto snapshot = file.snapshots.find(offset + begin);
    const bool has_snapshot = snapshot != file.snapshots.end();
    if (!has_snapshot && file.invalid_ranges.empty()) {
      AppendInterval({begin, begin + page.size()}, changes);
      continue;
    }
    for (size_t index = 0; index < page.size(); ++index) {
      if ((!has_snapshot || snapshot->second.content[index] != page[index]) && !is_invalid(offset + begin + index))
        AppendInterval({begin + index, begin + index + 1}, changes);
    }
  }
  return changes;
}

Task<Status> MappedPageWriter::WritePages(Fid fid, FileHandle file, uint64_t offset, std::string_view data,
                                          TimePoint read_deadline) {
  client_.RecordMapping(file);
  const std::shared_ptr<File> state = GetOrCreateFile(fid);
  page_cache_.writebacks.RecordWriteBack(fid, offset, data.size(), /*is_alone=*/state->running_write_count == 0);
  const PageFill pages = {.offset = offset, .length = data.size()};
  page_cache_.writebacks.BeginWriteBack(fid, pages);
  Writeback writeback = {.fid = fid, .file = file, .offset = offset, .data = std::string(data)};
  TaskScope references;
  references.Spawn(page_cache_.dropped_pages.RecordWriteback(fid, offset, data, client_.MayHaveOtherWriter(fid)));
  while (state->hold_count > 0) co_await state->hold_ended.Wait();
  ++state->running_write_count;
  const Status status = co_await CommitPages(*state, std::move(writeback), read_deadline);
  co_await references.WaitUntilAtMost(0);
  page_cache_.writebacks.EndWriteBack(fid, pages);
  --state->running_write_count;
  state->write_finished.NotifyAll();
  if (status.ok()) {
    page_cache_.writebacks.RecordCommittedWriteBack(fid);
  } else {
    spdlog::warn("the writeback of {} bytes at offset {} of FID {:#x} failed: {}", data.size(), offset, fid,
                 status.ToString());
  }
  co_return status;
}

}  // namespace firn
