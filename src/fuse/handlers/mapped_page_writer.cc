#include "fuse/handlers/mapped_page_writer.h"

#include <algorithm>

namespace firn {
namespace {

// A file has the snapshots of up to three generations.
constexpr uint64_t kMaxGenerationSize = 16 * kMiB;
// Each range becomes an extent, so a writeback with more is merged with the file's content if possible.
constexpr size_t kMaxSeparateRangeCount = 64;

uint64_t GetPageOffset(uint64_t offset) { return offset - offset % GetPageSize(); }

}  // namespace

std::shared_ptr<MappedPageWriter::File> MappedPageWriter::FindFile(Fid fid) const {
  const auto position = files_.find(fid);
  return position == files_.end() ? nullptr : position->second;
}

void MappedPageWriter::EraseLockedRanges(File& file, const pb::FileLock& lock) {
  auto range = file.locked_ranges.upper_bound(lock.begin());
  while (range != file.locked_ranges.end() && range->second < lock.end()) range = file.locked_ranges.erase(range);
}

Task<> MappedPageWriter::PrepareUnlock(Fid fid, pb::FileLock lock) {
  const std::shared_ptr<File> state = FindFile(fid);
  if (state && !lock.is_flock()) EraseLockedRanges(*state, lock);
  std::ignore = co_await page_cache_.WriteBack(fid);
  // Before Linux 6.16, that does not wait for a writeback that munmap has started.
  while (state && state->running_write_count > 0) co_await state->write_finished.Wait();
}

Task<> MappedPageWriter::RecordLock(Fid fid, FileHandle file, pb::FileLock lock, bool is_mapped) {
  if (!client_.MayHoldLocks(file)) {
    files_.erase(fid);
    co_return;
  }
  const bool is_partial = lock.begin() != 0 || lock.end() != kLockEndOfFile;
  if (is_mapped || !is_partial || lock.type() != pb::LOCK_EXCLUSIVE) co_return;
  std::shared_ptr<File>& state = files_[fid];
  if (!state) state = std::make_shared<File>();
  state->lock_handles.insert(file);
  EraseLockedRanges(*state, lock);
  state->locked_ranges[lock.end()] = lock.begin();
  std::ignore = co_await page_cache_.WriteBack(fid);  // Drops the pages that have no snapshot.
}

void MappedPageWriter::RecordFlush(Fid fid) {
  if (const std::shared_ptr<File> state = FindFile(fid)) state->locked_ranges.clear();
}

void MappedPageWriter::RecordClose(Fid fid, FileHandle file) {
  const std::shared_ptr<File> state = FindFile(fid);
  if (!state || state->lock_handles.erase(file) == 0) return;
  state->locked_ranges.clear();
  if (state->lock_handles.empty()) files_.erase(fid);
}

void MappedPageWriter::RecordFill(Fid fid, uint64_t offset, std::string_view data, uint64_t length) {
  const std::shared_ptr<File> state = FindFile(fid);
  if (!state) return;
  const uint64_t page_size = GetPageSize();
  for (uint64_t begin = 0; begin < length; begin += page_size) {
    const auto range = state->locked_ranges.lower_bound(offset + begin + page_size);
    if (range != state->locked_ranges.end() && range->second <= offset + begin) {
      state->snapshots.erase(offset + begin);
      continue;
    }
    Snapshot& snapshot = state->snapshots[offset + begin];
    snapshot.content = data.substr(std::min<uint64_t>(begin, data.size()), page_size);
    snapshot.content.resize(page_size);
    snapshot.generation = state->generation;
    state->generation_size += page_size;
  }
  if (state->generation_size > kMaxGenerationSize && !state->is_evicting) evictions_.Spawn(EvictSnapshots(fid, state));
}

// A snapshot must outlive its page. Before Linux 6.16 a writeback can arrive after its page has been dropped, so the
// generation that ends here is kept until the next eviction.
Task<> MappedPageWriter::EvictSnapshots(Fid fid, std::shared_ptr<File> state) {
  const uint64_t generation = state->generation++;
  state->generation_size = 0;
  state->is_evicting = true;
  std::ignore = co_await page_cache_.WriteBack(fid);
  absl::erase_if(state->snapshots, [&](const auto& entry) { return entry.second.generation < generation; });
  state->is_evicting = false;
}

void MappedPageWriter::RecordCachedWrite(Fid fid, uint64_t offset, std::string_view data) {
  const std::shared_ptr<File> state = FindFile(fid);
  if (!state) return;
  for (auto entry = state->snapshots.lower_bound(GetPageOffset(offset));
       entry != state->snapshots.end() && entry->first < offset + data.size(); ++entry) {
    const uint64_t begin = std::max(offset, entry->first);
    const std::string_view part = data.substr(begin - offset, entry->first + GetPageSize() - begin);
    entry->second.content.replace(begin - entry->first, part.size(), part);
  }
  // The kernel caches a page that a write covers without a fill.
  const uint64_t begin = GetPageOffset(offset + GetPageSize() - 1);
  const uint64_t end = GetPageOffset(offset + data.size());
  if (begin < end) RecordFill(fid, begin, data.substr(begin - offset), end - begin);
}

// The kernel drops the pages inside a hole, and zeroes the hole's part of the first and the last one.
void MappedPageWriter::RecordHole(Fid fid, uint64_t offset, uint64_t length) {
  const std::string zeros(std::min<uint64_t>(length, GetPageSize()), '\0');
  RecordCachedWrite(fid, offset, zeros);
  RecordCachedWrite(fid, offset + length - zeros.size(), zeros);
}

std::vector<MappedPageWriter::Range> MappedPageWriter::TakeChanges(File& file, uint64_t offset, std::string_view data) {
  std::vector<Range> changes;
  const auto add_change = [&](uint64_t begin, uint64_t end) {
    if (changes.empty() || changes.back().end != begin) changes.push_back({.begin = begin});
    changes.back().end = end;
  };
  for (uint64_t begin = 0; begin < data.size(); begin += GetPageSize()) {
    const std::string_view page = data.substr(begin, GetPageSize());
    const auto snapshot = file.snapshots.find(offset + begin);
    if (snapshot == file.snapshots.end()) {
      add_change(begin, begin + page.size());
      continue;
    }
    std::string& content = snapshot->second.content;
    for (size_t index = 0; index < page.size(); ++index) {
      if (std::exchange(content[index], page[index]) != page[index]) add_change(begin + index, begin + index + 1);
    }
  }
  return changes;
}

Task<Status> MappedPageWriter::WritePages(Fid fid, FileHandle file, uint64_t offset, std::string_view data) {
  client_.RecordMapping(file);
  const std::shared_ptr<File> state = FindFile(fid);
  if (!state) co_return co_await client_.Write(file, offset, data, {.is_writeback = true});
  ++state->running_write_count;
  const Status status = co_await WriteChanges(file, offset, std::string(data), TakeChanges(*state, offset, data));
  --state->running_write_count;
  state->write_finished.NotifyAll();
  co_return status;
}

Task<Status> MappedPageWriter::WriteChanges(FileHandle file, uint64_t offset, std::string data,
                                            std::vector<Range> changes) {
  // Like any byte-range lock on a mapped file, this one excludes other mounts' writers. No program can lock its range.
  pb::FileLock guard;
  guard.set_owner(++last_guard_owner_);
  guard.set_type(pb::LOCK_SHARED);
  guard.set_begin(kLockEndOfFile);
  guard.set_end(kLockEndOfFile + 1);
  bool has_guard = false;
  if (changes.size() > kMaxSeparateRangeCount) {
    const Result<LockResult> result = co_await client_.SetLock(file, guard, /*will_wait=*/true);
    has_guard = result.ok() && result->is_granted;
  }
  if (has_guard) {
    Result<std::string> content = co_await client_.Read(file, offset, data.size(), RestoreMode::kSkip);
    if (content.ok() && content->size() == data.size()) {
      for (const auto [begin, end] : changes) content->replace(begin, end - begin, data, begin, end - begin);
      data = std::move(*content);
      changes = {{0, data.size()}};
    }
  }
  Status status;
  for (const auto [begin, end] : changes) {
    status = co_await client_.Write(file, offset + begin, std::string_view(data).substr(begin, end - begin),
                                    {.is_writeback = true});
    if (!status.ok()) break;
  }
  guard.set_type(pb::LOCK_NONE);
  if (has_guard) std::ignore = co_await client_.SetLock(file, guard);
  co_return status;
}

}  // namespace firn
