#include "fuse/kernel/writeback_tracker.h"

namespace firn {
namespace {

constexpr const char* kWriteBackFailure = "the kernel has not written back the dirty pages of the file";

}  // namespace

// The kernel writes a dirty page before it drops it.
Task<Status> WritebackTracker::WriteBack(Fid fid, TimePoint deadline, uint64_t offset, uint64_t length) {
  co_return files_.MayHaveDirtyPages(fid) ? co_await DropPages(fid, deadline, offset, length) : Status();
}

Task<Status> WritebackTracker::WriteBackAllPages(Fid fid) {
  if (!files_.MayHaveDirtyPages(fid)) co_return Status();
  const Future<int> result = notifier_.StartPageInvalidation(fid, 0, 0);
  for (TimePoint deadline = GetNow() + kFileIoTimeout; !co_await result.TakeUntil(deadline) && files_.IsOpen(fid);) {
    deadline = files_.GetOpenFile(fid).writeback_time + kFileIoTimeout;
    if (GetNow() >= deadline) co_return Status(pb::TIMED_OUT, kWriteBackFailure);
  }
  co_return Status();
}

Task<Status> WritebackTracker::DropPages(Fid fid, TimePoint deadline, uint64_t offset, uint64_t length) {
  if (!files_.HasPages(fid)) co_return Status();
  const int error_number = co_await notifier_.InvalidatePages(fid, offset, deadline, length);
  co_return error_number == ETIMEDOUT ? Status(pb::TIMED_OUT, kWriteBackFailure) : Status();
}

void WritebackTracker::EndWriteBack(Fid fid, const PageFill& pages) {
  std::vector<PageFill>& writebacks = files_.GetOpenFile(fid).running_writebacks;
  const auto position = std::ranges::find(writebacks, pages);
  if (position != writebacks.end()) writebacks.erase(position);
}

void WritebackTracker::RecordWriteBack(Fid fid, uint64_t offset, uint64_t length, bool is_alone) {
  files_.GetOpenFile(fid).was_written = true;
  const bool is_invalidation =
      files_.IsDroppingPages(fid) || GetNow() < files_.GetOpenFile(fid).truncation_writeback_end;
  if (is_alone && length == GetPageSize() && is_invalidation)
    writeback_calls_.StartWriteback(fid, offset + length, /*keeps_leases=*/!files_.IsDroppingPages(fid));
}

bool WritebackTracker::FinishWriteBack(Fid fid, TimePoint start_time) {
  TimePoint& end_time = files_.GetOpenFile(fid).truncation_writeback_end;
  if (start_time >= end_time) return false;
  end_time = GetNow() + CachedFile::kMaxWriteBackGap;
  if (!std::exchange(files_.GetOpenFile(fid).has_truncation_probe, true)) tasks_.Spawn(ProbeTruncation(fid));
  return true;
}

// The probe's request leads to EndTruncationWriteBacks.
Task<> WritebackTracker::ProbeTruncation(Fid fid) { co_await probes_.AcquireLock(fid); }

void WritebackTracker::EndTruncationWriteBacks(Fid fid) {
  if (CachedFile* file = files_.FindFile(fid)) {
    file->truncation_writeback_end = {};
    file->has_truncation_probe = false;
  }
}

void WritebackTracker::RecordFailedWriteBack(Fid fid, uint64_t offset, uint64_t length) {
  files_.MarkPagesStale(fid);
  notifier_.StartPageInvalidation(fid, offset, length);
}

}  // namespace firn
