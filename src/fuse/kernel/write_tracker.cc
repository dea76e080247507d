#include "fuse/kernel/write_tracker.h"

namespace firn {
namespace {

// An invalidation waits for running reads of its pages, while the write holds the inode's lock.
constexpr Duration kInvalidationTimeout = 1s;
// A cached write keeps its last page locked until the reply, unless that page is valid.
constexpr Duration kLockedPageTimeout = 2ms;
constexpr Duration kPartialPageTimeout = 50ms;

}  // namespace

bool WriteTracker::MayBeKernelSize(Fid fid, uint64_t offset) const {
  const CachedFile& file = files_.GetOpenFile(fid);
  return (std::max(file.min_size, file.written_end) <= offset && offset <= file.max_size) ||
         std::ranges::find(file.former_sizes, offset) != file.former_sizes.end();
}

bool WriteTracker::MayBeLostSize(Fid fid, uint64_t offset) const {
  const CachedFile& file = files_.GetOpenFile(fid);
  return offset < std::max(file.min_size, file.written_end) &&
         (file.may_have_lost_size || file.may_have_older_size || file.has_regained_size);
}

Task<> WriteTracker::CheckForLostSize(Fid fid) {
  const uint64_t size = (co_await probes_.SampleSize(fid)).value_or(0);
  CachedFile& file = files_.GetOpenFile(fid);
  files_.ConfirmAppliedSize(fid);
  file.may_have_older_size = false;
  // RaiseSize must then send the size again.
  file.may_have_lost_size = size < std::max(file.min_size, file.written_end);
}

// The kernel raises its size at the end of the call, unless an update does so earlier.
Task<bool> WriteTracker::IsNewWriteCall(Fid fid, uint64_t offset) {
  if (co_await probes_.SampleSize(fid) != offset) co_return false;
  const CachedFile& file = files_.GetOpenFile(fid);
  co_return std::max(file.min_size, file.update_size) < offset;
}

void WriteTracker::BeginWrite(Fid fid, const PageWrite& write) {
  CachedFile& file = files_.GetOpenFile(fid);
  FIRN_CHECK(file.writer_count > 0, "FID {:#x} has a write without a writable handle", fid);
  if (file.resizing_thread == write.thread) file.ConfirmThread(write.thread);
  files_.RecordInodeLock(fid);
  files_.ConfirmAppliedSize(fid);
  file.cached_version = file.pending_version = CachedFile::kUnknownVersion;
  file.has_pages |= !write.is_direct && file.HasReader();
  file.has_new_pages |= file.has_pages && !write.has_other_writer;
  file.was_written = file.was_written_since_size_reply = true;
  // The next request of the same system call starts at the end of this one.
  std::erase_if(file.former_sizes, [&](uint64_t size) { return size != write.offset; });
  for (uint64_t& size : file.former_sizes) size += write.length;
  file.has_direct_writer |= write.has_direct_flag;
  file.has_cached_append |= write.is_append && !write.is_direct;
  file.has_failed_write = false;
  file.has_regained_size &= file.IsUpdating();
  file.has_running_write = true;
  file.has_write_gap = write.offset > file.max_size;
  file.has_partial_write = !write.is_direct && (write.offset % GetPageSize() != 0 || write.length % GetPageSize() != 0);
  file.writing_thread = write.thread;
  file.written_end = std::max(file.written_end, write.offset + write.length);
  file.max_size = std::max(file.max_size, file.written_end);
}

// The kernel then raises its size, which exposes the padding of a cached page where another mount may have written.
Task<> WriteTracker::FinishWrite(Fid fid, PageWrite write) {
  CachedFile& file = files_.GetOpenFile(fid);
  file.has_running_write = file.has_partial_write = false;
  if (!file.has_pages) co_return;
  const TimePoint deadline = GetNow() + (write.is_direct ? kInvalidationTimeout : kLockedPageTimeout);
  if (write.is_append || file.has_write_gap) {
    co_await notifier_.InvalidatePages(fid, std::min(file.min_size, write.offset), deadline);
  } else if (write.is_direct) {
    // Not every kernel drops these pages itself.
    co_await notifier_.InvalidatePages(fid, write.offset, deadline, write.length);
  }
}

// The write has made only those pages valid that it covers, and has unlocked them.
Task<> WriteTracker::DropWrittenPages(Fid fid, uint64_t offset, uint64_t length, TimePoint call_start_time) {
  files_.MarkPagesStale(fid);
  const uint64_t begin = (offset + GetPageSize() - 1) / GetPageSize() * GetPageSize();
  const uint64_t end = (offset + length) / GetPageSize() * GetPageSize();
  if (begin < end)
    std::ignore = co_await writebacks_.DropPages(fid, GetNow() + kInvalidationTimeout, begin, end - begin);
  // A partly written page may have been refilled since the copy too. Otherwise it may be locked until the reply.
  if (files_.GetOpenFile(fid).fill_time >= call_start_time && end - begin != length)
    std::ignore = co_await writebacks_.DropPages(fid, GetNow() + kPartialPageTimeout, offset, length);
}

// The kernel can reclaim a page at any time, so any fill by another thread may have followed the copy. But a write to a
// part of an absent page keeps that page locked. So the one fill that a drop causes does not cause the next drop.
Task<> WriteTracker::DropRefilledPages(Fid fid, PageWrite write, TimePoint call_start_time) {
  CachedFile& file = files_.GetOpenFile(fid);
  const uint64_t write_end = write.offset + write.length;
  const uint64_t page_offset = write.offset / GetPageSize() * GetPageSize();
  bool may_be_absent = std::exchange(file.dropped_page_offset, std::nullopt) == page_offset &&
                       write.length < GetPageSize() && write_end <= page_offset + GetPageSize();
  uint64_t begin = write_end;
  uint64_t end = 0;
  for (const PastFill& fill : std::exchange(file.past_fills, {})) {
    if (fill.end <= write.offset || write_end <= fill.begin) continue;
    const bool is_first_fill = std::exchange(may_be_absent, false) && fill.thread != 0;
    if (is_first_fill || fill.thread == write.thread || fill.receive_time < call_start_time) continue;
    begin = std::clamp(fill.begin, write.offset, begin);
    end = std::clamp(fill.end, end, write_end);
  }
  if (begin >= end) co_return;
  const Duration timeout = end % GetPageSize() == 0 ? kInvalidationTimeout : kPartialPageTimeout;
  if (co_await notifier_.InvalidatePages(fid, begin, GetNow() + timeout, end - begin) == 0)
    files_.GetOpenFile(fid).dropped_page_offset = (end - 1) / GetPageSize() * GetPageSize();
}

void WriteTracker::RecordFailedWrite(Fid fid) {
  CachedFile& file = files_.GetOpenFile(fid);
  file.has_failed_write = true;
  file.has_regained_size &= file.IsUpdating();
  file.has_running_write = file.has_partial_write = false;
  file.former_sizes.clear();
  file.written_end = 0;
}

}  // namespace firn
