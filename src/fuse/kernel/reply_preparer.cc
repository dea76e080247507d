#include "fuse/kernel/reply_preparer.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include "fuse/callers/thread_status.h"

namespace firn {
namespace {

// The thread of a truncation may process the reply, or begin another truncation, for this long after the reply.
constexpr Duration kTruncationWindow = 1s;
constexpr Duration kRunningTruncationTimeout = kRequestTimeout / 4;

// For the result of a ResizeCall: the file's shard was out of reach.
bool IsTransientError(int error_number) { return error_number == EAGAIN || error_number == ETIMEDOUT; }
// During a truncation the kernel writes back no dirty page, and so cannot drop one.
constexpr Duration kDirtyPageTimeout = 50ms;

bool IsConditional(ReplyKind kind) {
  return kind == ReplyKind::kLookup || kind == ReplyKind::kStatus || kind == ReplyKind::kFileSize;
}

bool IsResize(ReplyKind kind) { return kind == ReplyKind::kResize || kind == ReplyKind::kReadOnlyResize; }

}  // namespace

Task<Result<bool>> ReplyPreparer::PrepareOpen(pb::Attributes& attributes, CachedHandle handle, ReplyKind kind,
                                              pid_t thread) {
  const Fid fid = attributes.fid();
  if (!files_.IsOpen(fid)) {
    CachedFile& file = files_.AddOpenFile(attributes, thread);
    // Nothing reads or writes the pages of a closed file, so this does not block. The reply has them dropped.
    if (!file.IsUpdating() && file.resizing_replies.empty() && !resizer_.HasResizeReply(fid) &&
        file.size_version <= handle.open_version) {
      const bool keeps_pages = file.cached_version == handle.open_version;
      if (kind == ReplyKind::kLookup && !keeps_pages) notifier_.RaiseSizeOfClosedFile(fid, attributes.size());
      file.min_size = attributes.size();
      file.max_size = std::max(file.max_size, file.min_size);
      file.size_version = handle.open_version;
    }
  }
  const bool is_cached_writer = handle.is_writable && !handle.is_direct;
  CachedFile* file = &files_.GetOpenFile(fid);
  file->AddHandle(handle);
  file->ConfirmThread(thread);

  if (kind == ReplyKind::kLookup && attributes.size() < file->max_size && handle.open_version >= file->size_version) {
    co_await resizer_.WaitForResize(fid, attributes.size(), GetNow() + Resizer::kOptionalResizeTimeout);
    file = &files_.GetOpenFile(fid);
  }
  if (handle.is_writable && file->writer_count == 1) {
    // An append would begin at the size of an earlier reply, whose thread holds the inode's lock until it has applied
    // it.
    file->may_have_older_size = files_.MayApplyLowerSize(fid, std::max(attributes.size(), file->max_size));
    if (file->may_have_older_size && co_await notifier_.ProbeInodeLock(fid, GetNow() + Resizer::kLockedUpdateTimeout)) {
      files_.ConfirmAppliedSize(fid);
      files_.GetOpenFile(fid).may_have_older_size = false;
      files_.GetOpenFile(fid).may_have_lost_size = true;
    }
    file = &files_.GetOpenFile(fid);
  }
  if (is_cached_writer && file->min_size < file->max_size) co_await updater_.WaitForResizingReplies(fid);
  if (kind != ReplyKind::kLookup) {
    FIRN_CO_RETURN_IF_ERROR(co_await PrepareReply(attributes, kind, thread));
  } else if (!co_await updater_.Synchronize(fid, attributes.size(), handle.open_version, /*drops_stale_pages=*/false,
                                            GetNow() + kRequestTimeout / 2)) {
    co_return Status(pb::TIMED_OUT, "slow reads keep the kernel's pages of the file locked");
  }
  if (const FileVersion* version = files_.FindUnappliedVersion(fid);
      version != nullptr && version->data_version > handle.open_version && kind == ReplyKind::kLookup) {
    co_await updater_.FollowVersion(fid, *version, /*drops_stale_pages=*/false);
  }
  file = &files_.GetOpenFile(fid);
  if (handle.is_writable && file->writer_count == 1) {
    file->former_sizes.clear();
    file->has_regained_size = false;
  }
  if (file->cached_version == handle.open_version) co_return true;
  // The kernel would write each dirty page separately. The write has shown that an earlier open is complete. Without
  // has_pages, nothing has followed the pages that write-only descriptors have left.
  if (kind == ReplyKind::kLookup && file->was_written && file->has_pages && file->IsMappable() &&
      !file->is_marked_stale && !file->IsUpdating()) {
    co_return true;
  }
  file->cached_version = CachedFile::kUnknownVersion;
  file->pending_version = handle.open_version;
  co_return false;
}

bool ReplyPreparer::NeedsPreparation(const pb::Attributes& attributes, ReplyKind kind, pid_t thread) {
  if (kind == ReplyKind::kStatus && MayReplaceSize(attributes, thread)) return true;
  CachedFile* file = S_ISREG(attributes.mode()) ? files_.FindFile(attributes.fid()) : nullptr;
  if (file == nullptr) return false;
  return !IsConditional(kind) || file->IsUpdating() || file->min_size != attributes.size() ||
         file->MayBeBelow(attributes.size()) || file->GetSizeBound() != attributes.size() ||
         file->size_version != attributes.data_version() || file->HasStalePages(attributes.data_version()) ||
         file->MustHideMtime(attributes) || files_.HidesDirtyPages(attributes);
}

Task<Status> ReplyPreparer::PrepareReply(pb::Attributes& attributes, ReplyKind kind, pid_t thread) {
  const Fid fid = attributes.fid();
  const uint64_t size = attributes.size();
  const uint64_t version = attributes.data_version();
  if (kind == ReplyKind::kStatus && MayReplaceSize(attributes, thread)) {
    if (CachedFile* file = files_.FindFile(fid)) file->ConfirmThread(thread);
    co_await ResizeBesideTruncation(fid, version);
  }
  if (!IsConditional(kind) && files_.MayHaveDirtyPages(fid) && size != files_.GetOpenFile(fid).min_size)
    co_await notifier_.PrepareKernelDrop(fid);
  CachedFile* file = files_.FindFile(fid);
  if (file == nullptr) co_return Status();
  file->ConfirmThread(thread);
  if (kind == ReplyKind::kResize) files_.RecordInodeLock(fid);
  // An update would wait for the threads of earlier replies, which may be waiting for the lock that lseek(2) holds.
  if (kind == ReplyKind::kFileSize && std::ranges::any_of(file->resizing_replies, &ResizingReply::precedes_writes) &&
      (size > file->min_size || file->IsUpdating() || file->HasStalePages(version))) {
    if ((co_await ReadSystemCall(thread)).number == SYS_lseek) files_.RecordInodeLock(fid);
    file = files_.FindFile(fid);
    if (file == nullptr) co_return Status();
  }

  // A cached append may have read the kernel's size, and would copy its data over the bytes that a raise exposes.
  // lseek(2) holds the inode's lock itself, and a lookup may hold a lock that the ResizeCall needs.
  if (file->has_cached_append && size > file->min_size &&
      (kind == ReplyKind::kStatus || kind == ReplyKind::kFileSize)) {
    const SystemCall call =
        kind == ReplyKind::kFileSize ? co_await ReadSystemCall(thread) : SystemCall{SystemCall::kNone};
    if (call.number != SYS_lseek && !call.IsUnknown()) co_await resizer_.RaiseSizeUnderInodeLock(fid, size);
    file = files_.FindFile(fid);
    if (file == nullptr) co_return Status();
  }

  bool may_shrink = !IsConditional(kind);
  const uint64_t size_bound = file->has_read_only_resize && IsConditional(kind) ? file->GetSizeBound() : file->max_size;
  if (size < size_bound && version >= file->size_version) {
    // Any page may be from before a truncate and rewrite.
    if (size < file->min_size) file->was_written = false;
    if (size < std::max(file->min_size, file->written_end)) file->RecordShrink(size);
    const Result<bool> decision = co_await MayShrink(fid, size, kind, thread);
    FIRN_CO_RETURN_IF_ERROR(decision);
    may_shrink = *decision;
  }
  const TimePoint truncation_time = GetNow();
  if (!IsConditional(kind) && may_shrink) co_await ProtectLastPage(fid, size, kind);
  // The kernel drops the pages itself after a SETATTR that changes the size.
  const bool drops_stale_pages = kind == ReplyKind::kStatus || (IsConditional(kind) && !may_shrink);
  const bool holds_no_lock = kind == ReplyKind::kStatus || kind == ReplyKind::kFileSize;
  const TimePoint start_time = GetNow();
  bool is_synchronized = co_await updater_.Synchronize(
      fid, kind == ReplyKind::kTruncate ? 0 : size, version, drops_stale_pages,
      start_time + (holds_no_lock ? SizeUpdater::kUpdateTimeout : Resizer::kLockedUpdateTimeout));
  // The kernel applies this reply only when its thread runs again, and other mounts can write below `size` before that.
  // If a dirty page blocks the update, IsSizeOutdated delays them instead.
  if (is_synchronized && kind == ReplyKind::kTruncate) {
    const Duration timeout = files_.MayHaveDirtyPages(fid) ? kDirtyPageTimeout : Resizer::kLockedUpdateTimeout;
    co_await updater_.Synchronize(fid, size, version, /*drops_stale_pages=*/false, truncation_time + timeout);
  }
  // A read waits as long for dirty pages as for data. lseek(2) holds the inode's lock.
  if (!is_synchronized && kind == ReplyKind::kFileSize && files_.MayHaveDirtyPages(fid) &&
      (co_await ReadSystemCall(thread)).number != SYS_lseek) {
    is_synchronized = co_await updater_.Synchronize(fid, size, version, drops_stale_pages, start_time + kFileIoTimeout);
  }
  if (!is_synchronized && kind == ReplyKind::kFileSize) {
    co_return Status(pb::TIMED_OUT, "slow reads keep the kernel's pages of the file locked");
  }

  file = files_.FindFile(fid);
  if (file == nullptr) co_return Status();
  const bool is_current = is_synchronized && version >= file->size_version;
  if (!IsConditional(kind)) {
    if (kind != ReplyKind::kTruncate && (!is_current || !may_shrink)) {
      attributes.set_size(is_synchronized ? file->max_size : std::max(file->min_size, file->written_end));
    }
    file->kernel_mtime = attributes.mtime();
    if (file->has_pages && (attributes.size() != file->min_size || attributes.size() != file->max_size))
      file->truncation_writeback_end = GetNow() + CachedFile::kMaxWriteBackGap;
    const uint64_t bound = file->GetSizeBound();
    file->unconfirmed_size = attributes.size() < bound ? bound : 0;
    file->pending_size = attributes.size() < bound ? std::optional(attributes.size()) : std::nullopt;
    file->RecordShrink(attributes.size());
    file->min_size = file->max_size = attributes.size();
    file->has_read_only_resize = kind == ReplyKind::kReadOnlyResize;
    if (kind == ReplyKind::kResize || kind == ReplyKind::kTruncate) file->former_sizes.clear();
    if (IsResize(kind)) {
      resizer_.RecordResizeReply(fid);
    } else {
      file->AddResizingReply(thread, /*precedes_writes=*/true);
    }
    resizer_.RecordResizingReply(fid, *file, IsResize(kind) ? 0 : thread);
  } else if (!is_current || size > file->min_size || file->MustHideMtime(attributes) ||
             (size < file->GetSizeBound() && (!may_shrink || file->open_count > 0))) {
    files_.DiscardSizes(fid);
  } else if (size < file->max_size) {
    // The kernel may discard this reply to a closed file, so kernel_inodes_ keeps the upper bound.
    file->max_size = size;
    file->AddResizingReply(thread, /*precedes_writes=*/false);
  }
  co_return Status();
}

Task<FillAction> ReplyPreparer::PrepareFillReply(Fid fid, PageFill fill, uint64_t end, pid_t thread,
                                                 uint64_t earlier_bound, TimePoint deadline) {
  CachedFile* file = &files_.GetOpenFile(fid);
  if (file->IsSafeFill(fill, end)) co_return FillAction::kReply;
  // A thread does not wait for its read-ahead, which may therefore be older than the last reply to that thread.
  if (!fill.IsReadAhead()) file->ConfirmThread(thread, fill.receive_time);
  if (file->IsSafeFill(fill, end)) co_return FillAction::kReply;
  if (file->GetSizeBound() > earlier_bound) co_return FillAction::kReadAgain;

  if (end < fill.offset + fill.length && end < std::max(file->min_size, file->written_end)) file->RecordShrink(end);
  const Future<int> result = resizer_.StartResize(fid);
  resizer_.RecordResizeReader(fid, thread);
  while (!result.IsReady() && co_await files_.GetNotifier().Wait(deadline)) {
    if (files_.GetOpenFile(fid).IsSafeFill(fill, end)) co_return FillAction::kReply;
  }
  if (result.IsReady()) {
    const int error_number = co_await result.Take();
    if (IsTransientError(error_number)) co_return FillAction::kTimeOut;
    co_return error_number == 0 ? FillAction::kReadAgain : FillAction::kFail;
  }
  // The file has changed again, and an update or the running call waits for this fill's pages.
  file = &files_.GetOpenFile(fid);
  const bool is_blocking = file->GetSizeBound() <= earlier_bound &&
                           (file->IsNotifying() || (resizer_.HasResizeReply(fid) && file->unconfirmed_size == 0));
  co_return is_blocking ? FillAction::kUnlockPages : FillAction::kReadAgain;
}

void ReplyPreparer::DiscardRedundantSize(const pb::Attributes& attributes) {
  CachedFile* file = files_.FindFile(attributes.fid());
  if (file == nullptr || !std::exchange(file->was_written_since_size_reply, false)) return;
  if (file->min_size == attributes.size() && file->max_size == attributes.size() && file->resizing_replies.empty()) {
    notifier_.InvalidateAttributes(attributes.fid());
  }
}

void ReplyPreparer::BeginTruncation(Fid fid, pid_t thread) {
  Truncation& truncation = truncations_.Update(fid);
  truncation.thread = thread;
  truncation.end_time = kNoDeadline;
}

Task<Result<bool>> ReplyPreparer::MayShrink(Fid fid, uint64_t size, ReplyKind kind, pid_t thread) {
  const CachedFile& file = *files_.FindFile(fid);
  if (kind == ReplyKind::kCreate) {
    co_return file.open_count == 1 || (file.cached_writer_count == 0 && !file.has_pages);
  }
  if (!IsConditional(kind) || file.open_count == 0) co_return true;
  if (kind == ReplyKind::kLookup) {
    resizer_.StartResize(fid);  // Its own lookup can wait for the directory's lock that this one holds.
    co_return false;
  }
  // lseek(2) holds the inode's lock, so a ResizeCall has to follow it. read(2) learns the size from its page fill.
  const SystemCall call =
      kind == ReplyKind::kFileSize ? co_await ReadSystemCall(thread) : SystemCall{SystemCall::kNone};
  const bool is_seek = call.number == SYS_lseek;
  // An unknown call fails at the deadline, because it may be lseek(2).
  const Duration timeout = call.IsUnknown() ? Resizer::kLockedUpdateTimeout : Resizer::kOptionalResizeTimeout;
  const TimePoint deadline = GetNow() + (is_seek ? Duration::zero() : timeout);
  if (kind == ReplyKind::kFileSize) {
    resizer_.StartResize(fid);
    resizer_.RecordResizeReader(fid, thread);
  }
  co_await resizer_.WaitForResize(fid, size, deadline);
  // Until that call has a thread, each restart of the lseek(2) would fail again at once.
  for (const TimePoint queue_deadline = GetNow() + 1s; is_seek && GetNow() < queue_deadline;) {
    if (!resizer_.IsWaitingForThread(fid)) break;
    co_await Sleep(ResizeCall::GetPollInterval());
  }
  CachedFile* current = files_.FindFile(fid);
  // On a read-only mount the kernel may have discarded the reply to the first call.
  if (call.IsUnknown() && current != nullptr && current->GetSizeBound() > size && !current->has_failed_resize) {
    co_await resizer_.WaitForResize(fid, size, deadline);
    current = files_.FindFile(fid);
  }
  if ((is_seek || call.IsUnknown()) && current != nullptr && current->GetSizeBound() > size) {
    if (std::exchange(current->has_failed_resize, false) && !current->has_skipped_search) {
      co_return Status(pb::IO_ERROR, "the kernel's size of the file cannot be lowered");
    }
    co_return Status(pb::STALE, "another mount has truncated the file");
  }
  co_return false;
}

// The kernel zeroes the page at a lower size, although a reader that has seen the earlier size may be copying from it.
// A larger size exposes the padding of the last page. A reader keeps the content of a page that has been dropped.
Task<> ReplyPreparer::ProtectLastPage(Fid fid, uint64_t size, ReplyKind kind) {
  if (!files_.IsOpen(fid) || !files_.GetOpenFile(fid).has_pages) co_return;
  CachedFile& file = files_.GetOpenFile(fid);
  // The invalidation has made the kernel discard the previous reply.
  if (kind == ReplyKind::kReadOnlyResize && file.pending_size == size) co_return;
  const bool is_shrink = size < file.GetSizeBound();
  if (!is_shrink && (kind != ReplyKind::kTruncate || size == file.min_size)) co_return;
  const uint64_t offset = is_shrink ? size : file.min_size;
  if (offset % GetPageSize() == 0) co_return;
  if (is_shrink) {
    file.pending_size = size;
  } else {
    file.max_size = size;
  }
  resizer_.RecordResizingReply(fid, file, 0);
  const bool may_block = kind == ReplyKind::kTruncate && file.IsMappable();
  co_await DropPageUnlessFilling(fid, offset,
                                 GetNow() + (may_block ? kDirtyPageTimeout : Resizer::kLockedUpdateTimeout));
}

// A page that is being filled is not valid, so no reader has it, and IsSafeFill holds back its data.
Task<> ReplyPreparer::DropPageUnlessFilling(Fid fid, uint64_t offset, TimePoint deadline) {
  const auto is_filling = [&] {
    const CachedFile* file = files_.FindFile(fid);
    return file == nullptr || std::ranges::any_of(file->running_fills, [&](const PageFill& fill) {
             return fill.offset <= offset && offset < fill.offset + fill.length;
           });
  };
  if (is_filling()) co_return;
  const Future<int> result = notifier_.StartPageInvalidation(fid, offset, 1);
  while (!co_await result.TakeUntil(GetNow() + ResizeCall::kPollInterval)) {
    if (is_filling() || GetNow() >= deadline) break;
  }
}

// The size of an open file is followed in any case, but a running truncation delays the ResizeCall that lowers it.
bool ReplyPreparer::MayReplaceSize(const pb::Attributes& attributes, pid_t thread) {
  const Truncation* truncation = truncations_.Find(attributes.fid());
  if (truncation == nullptr || truncation->resized_version == attributes.data_version()) return false;
  if (files_.IsOpen(attributes.fid()))
    return truncation->end_time == kNoDeadline && attributes.size() < files_.GetSizeBound(attributes.fid());
  return truncation->end_time > GetNow() - kTruncationWindow && thread != truncation->thread;
}

// Unless a truncation holds the inode's lock, the request may be the permission check of that lock's holder.
Task<> ReplyPreparer::ResizeBesideTruncation(Fid fid, uint64_t data_version) {
  const TimePoint start_time = GetNow();
  // A call that is already running may have read an older size.
  for (int call_count = resizer_.IsResizing(fid) ? 2 : 1; call_count > 0; --call_count) {
    const Future<int> result = resizer_.StartResize(fid);
    while (!result.IsReady()) {
      const Truncation* truncation = truncations_.Find(fid);
      if (truncation == nullptr) co_return;
      const TimePoint deadline = std::clamp(truncation->end_time, start_time, start_time + kRunningTruncationTimeout) +
                                 Resizer::kOptionalResizeTimeout;
      if (GetNow() >= deadline) co_return;
      co_await files_.GetNotifier().Wait(std::min(deadline, GetNow() + Resizer::kOptionalResizeTimeout));
    }
  }
  if (Truncation* truncation = truncations_.Find(fid)) truncation->resized_version = data_version;
}

}  // namespace firn
