// The part of PageCache that passes changes of the size and of the data version to the kernel.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "fuse/callers/reply_progress.h"
#include "fuse/callers/thread_status.h"
#include "fuse/kernel/page_cache.h"

namespace firn {
namespace {

// An update waits for running reads of the pages that it drops. A lookup holds a directory's lock meanwhile.
constexpr Duration kLockedUpdateTimeout = 1s;
constexpr Duration kStoreTimeout = 250ms;
constexpr Duration kUpdateTimeout = kRequestTimeout / 2;

// A thread can take this long to process a reply, because it waits for a page that is being read.
constexpr Duration kMaxReplyProcessingTime = 2 * kRequestTimeout;

// For a thread to process a reply with attributes, or to queue a request that it has made.
constexpr Duration kRequestDelay = 10ms;
constexpr Duration kReadRetryTimeout = 20ms;
// A fill keeps its pages locked, and the thread that it waits for may be waiting for one of them.
constexpr Duration kFailedFillTimeout = 200ms;
constexpr size_t kMaxFailedFillCount = 64;

constexpr Duration kUnguardedShrinkDuration = 1s;

bool IsConditional(ReplyKind kind) {
  return kind == ReplyKind::kLookup || kind == ReplyKind::kStatus || kind == ReplyKind::kFileSize;
}

}  // namespace

void PageCache::ConfirmThread(File& file, pid_t thread, TimePoint receive_time) {
  const auto is_processed = [&](const ResizingReply& reply) {
    return (thread != 0 && reply.thread == thread && reply.send_time <= receive_time) ||
           reply.send_time + kMaxReplyProcessingTime < GetNow();
  };
  std::erase_if(file.resizing_replies, is_processed);
  if (thread != 0 && file.writing_thread == thread) {
    file.min_size = std::max(file.min_size, std::exchange(file.written_end, 0));
  }
}

void PageCache::RecordSizeEvent(Fid fid) {
  if (File* file = FindFile(fid)) {
    file->last_event_time = GetNow();
    file->failed_fills.clear();
    file->reduced_size.reset();
  }
}

Task<bool> PageCache::PrepareShortFill(Fid fid, Fill fill, uint64_t end, pid_t thread) {
  File& file = open_files_.at(fid);
  // A thread does not wait for its read-ahead, which may therefore be older than the last reply to that thread.
  ConfirmThread(file, thread, fill.IsReadAhead() ? TimePoint() : fill.receive_time);
  if (file.resizing_replies.empty()) ApplyReducedSize(file);
  if (end >= file.max_size) co_return true;
  if (size_change_counts_.contains(fid)) {
    // Not recorded as a failed fill: the reply to a truncation would wait for the repeat.
    co_await Sleep(kRequestDelay);
    co_return false;
  }
  if (end < std::max(file.min_size, file.written_end)) RecordShrink(file, end);
  const bool is_repeat = std::ranges::any_of(file.failed_fills, [&](const Fill& failed) {
    return failed.offset <= fill.offset && fill.offset < failed.offset + failed.length;
  });
  if (is_repeat && !fill.IsReadAhead() && !file.is_notifying && (!file.reduced_size || *file.reduced_size == end)) {
    RecordSizeEvent(fid);
    AddResizingReply(file, thread, /*precedes_writes=*/false);
    file.reduced_size = end;
    file.update_resume_time = {};
    file.has_failed_page = false;
    co_return true;
  }
  const TimePoint settle_time = std::max(GetNow(), file.last_event_time + kRequestDelay);
  file.update_resume_time = settle_time + kReadRetryTimeout;
  co_await SleepUntil(settle_time);
  if (open_files_.at(fid).reduced_size) co_await WaitForResizingReplies(fid, GetNow() + kFailedFillTimeout);
  File& current = open_files_.at(fid);
  current.has_failed_page |= !fill.IsReadAhead();
  if (GetNow() >= current.last_event_time + kRequestDelay) {
    if (current.failed_fills.size() == kMaxFailedFillCount) current.failed_fills.erase(current.failed_fills.begin());
    current.failed_fills.push_back(fill);
    current.update_resume_time = GetNow() + kReadRetryTimeout;
  }
  co_return false;
}

// A failed read-ahead leaves empty pages, which read(2) fills even beyond the size. Meanwhile it holds the page with
// the padding, which no invalidation takes from it, and afterwards it copies that page up to the size at that time.
void PageCache::RecordFillReply(Fid fid, const Fill& fill, pid_t thread) {
  File* file = FindFile(fid);
  if (file == nullptr || fill.IsReadAhead() || fill.offset == 0) return;
  if (fill.offset >= std::max(file->min_size, file->written_end)) {
    AddResizingReply(*file, thread, /*precedes_writes=*/false);
  }
}

void PageCache::ApplyReducedSize(File& file) {
  if (file.reduced_size) file.max_size = *std::exchange(file.reduced_size, std::nullopt);
}

void PageCache::RecordShrink(File& file, uint64_t size) {
  file.min_size = std::min(file.min_size, size);
  file.written_end = 0;
  file.reduced_size.reset();
  ++file.shrink_count;
}

void PageCache::AddResizingReply(File& file, pid_t thread, bool precedes_writes) {
  const ResizingReply reply = {thread, GetNow(), precedes_writes};
  const auto previous = std::ranges::find(file.resizing_replies, thread, &ResizingReply::thread);
  if (previous != file.resizing_replies.end()) {
    *previous = reply;
  } else {
    file.resizing_replies.push_back(reply);
  }
}

// This mount's own commits change the version too, and leave its pages valid.
bool PageCache::HasStalePages(const File& file, uint64_t data_version) {
  return file.open_count > 0 && file.has_pages && !file.was_written && file.cached_version != data_version &&
         file.pending_version != data_version;
}

bool PageCache::NeedsPreparation(const pb::Attributes& attributes, ReplyKind kind) {
  File* file = S_ISREG(attributes.mode()) ? FindFile(attributes.fid()) : nullptr;
  if (file == nullptr) return false;
  const bool needs_preparation = !IsConditional(kind) || file->is_updating || file->min_size != attributes.size() ||
                                 file->max_size != attributes.size() ||
                                 file->size_version != attributes.data_version() ||
                                 HasStalePages(*file, attributes.data_version());
  if (!needs_preparation) RecordSizeEvent(attributes.fid());
  return needs_preparation;
}

Task<Status> PageCache::PrepareReply(pb::Attributes& attributes, ReplyKind kind, pid_t thread) {
  const Fid fid = attributes.fid();
  const uint64_t size = attributes.size();
  const uint64_t version = attributes.data_version();
  File* file = FindFile(fid);
  if (file == nullptr) co_return Status();
  ConfirmThread(*file, thread);
  // This reply would make each repeat of a failed read(2) fail again. Without its empty page, the repeat begins with a
  // read-ahead, after whose failure the page's fill is accepted.
  if (kind == ReplyKind::kFileSize && std::exchange(file->has_failed_page, false)) {
    co_await notifier_.InvalidatePages(fid, 0, GetNow() + kLockedUpdateTimeout);
    file = FindFile(fid);
    if (file == nullptr) co_return Status();
  }

  bool may_shrink = !IsConditional(kind);
  if (size < file->max_size && version >= file->size_version) {
    // Any page may be from before a truncate and rewrite.
    if (size < file->min_size) file->was_written = false;
    if (size < std::max(file->min_size, file->written_end)) RecordShrink(*file, size);
    may_shrink = co_await MayShrink(fid, size, kind, thread);
  }
  // An invalidation would make the kernel discard a lower size. It drops the pages itself after a truncate.
  const bool drops_stale_pages = kind == ReplyKind::kStatus || (IsConditional(kind) && !may_shrink);
  const bool holds_no_lock = kind == ReplyKind::kStatus || kind == ReplyKind::kFileSize;
  const bool is_synchronized =
      co_await Synchronize(fid, kind == ReplyKind::kTruncate ? 0 : size, version, drops_stale_pages,
                           GetNow() + (holds_no_lock ? kUpdateTimeout : kLockedUpdateTimeout));
  if (!is_synchronized && kind == ReplyKind::kFileSize) {
    co_return Status(pb::TIMED_OUT, "slow reads keep the kernel's pages of the file locked");
  }

  file = FindFile(fid);
  if (file == nullptr) co_return Status();
  const bool is_current = is_synchronized && version >= file->size_version;
  const bool is_undisturbed = GetNow() >= file->last_event_time + kRequestDelay;
  RecordSizeEvent(fid);
  if (!IsConditional(kind)) {
    if (kind != ReplyKind::kTruncate && (!is_current || !may_shrink)) {
      attributes.set_size(is_synchronized ? file->max_size : file->min_size);
    }
    RecordShrink(*file, attributes.size());
    file->min_size = file->max_size = attributes.size();
    AddResizingReply(*file, thread, /*precedes_writes=*/true);
  } else if (!is_current || size > file->min_size || (size < file->max_size && !may_shrink)) {
    notifier_.InvalidateAttributes(fid);  // Makes the kernel discard the reply.
  } else if (size < file->max_size) {
    AddResizingReply(*file, thread, /*precedes_writes=*/false);
    if (is_undisturbed) file->reduced_size = size;
  }
  co_return Status();
}

void PageCache::DiscardRedundantSize(const pb::Attributes& attributes) {
  File* file = FindFile(attributes.fid());
  if (file == nullptr || !std::exchange(file->was_written_since_size_reply, false)) return;
  if (file->min_size == attributes.size() && file->max_size == attributes.size() && file->resizing_replies.empty()) {
    notifier_.InvalidateAttributes(attributes.fid());
  }
}

Task<bool> PageCache::MayShrink(Fid fid, uint64_t size, ReplyKind kind, pid_t thread) {
  const File& file = *FindFile(fid);
  const bool has_writer = file.cached_writer_count > 0;
  const bool has_reader = file.open_count > 0 && file.has_pages;
  if (kind == ReplyKind::kLocked || kind == ReplyKind::kTruncate || (!has_writer && !has_reader)) co_return true;
  if (kind == ReplyKind::kCreate) co_return file.open_count == 1;
  if (kind != ReplyKind::kFileSize) co_return false;
  // lseek(2) holds the inode's lock, which excludes writes. read(2) learns the size from its page fill.
  const int number = (co_await ReadSystemCall(thread)).number;
  if (number != SystemCall::kUnreadable) co_return number == SYS_lseek;
  File* current = FindFile(fid);
  if (has_writer && current != nullptr) current->unguarded_shrink = {size, GetNow() + kUnguardedShrinkDuration};
  co_return true;
}

// The kernel zeroes up to the end of the page, so the last byte of the write in that page shows it.
bool PageCache::MayHaveBeenZeroed(Fid fid, uint64_t offset, std::string_view data) const {
  const auto& [size, end_time] = open_files_.at(fid).unguarded_shrink;
  if (GetNow() >= end_time) return false;
  const uint64_t page_end = (size + GetPageSize() - 1) / GetPageSize() * GetPageSize();
  const uint64_t end = std::min(page_end, offset + data.size());
  return end > std::max(size, offset) && data[end - 1 - offset] == '\0';
}

Task<bool> PageCache::Synchronize(Fid fid, uint64_t size, uint64_t data_version, bool drops_stale_pages,
                                  TimePoint deadline) {
  bool has_updated = false;
  for (File* file = FindFile(fid); file != nullptr; file = FindFile(fid)) {
    if (file->is_updating) {
      if (!co_await updated_.Wait(deadline)) co_return false;
      continue;
    }
    const bool is_shrinking = file->reduced_size || GetNow() < file->update_resume_time;
    if (has_updated && !is_shrinking) break;
    // If a newer version has overtaken this one, its size is in the kernel.
    const bool is_current = data_version >= file->size_version;
    file->size_version = std::max(file->size_version, data_version);
    const bool drops_all_pages = is_current && drops_stale_pages && HasStalePages(*file, data_version);
    if ((!is_current || size <= file->min_size) && !drops_all_pages && !is_shrinking) break;
    has_updated = file->is_updating = true;
    updates_.Spawn(RunUpdate(fid, is_current ? size : 0, data_version, drops_all_pages));
  }
  co_return true;
}

Task<> PageCache::RunUpdate(Fid fid, uint64_t size, uint64_t data_version, bool drops_all_pages) {
  const uint64_t shrink_count = FindFile(fid)->shrink_count;
  File* file = FindFile(fid);
  // An invalidation or a larger size must not overtake a reply that lowers the size.
  while (file != nullptr && (!file->resizing_replies.empty() || GetNow() < file->update_resume_time)) {
    if (GetNow() < file->update_resume_time) co_await SleepUntil(file->update_resume_time);
    co_await WaitForResizingReplies(fid);
    file = FindFile(fid);
  }
  if (file != nullptr) ApplyReducedSize(*file);
  const bool is_growth = file != nullptr && size > file->min_size;
  if (file != nullptr && (is_growth || drops_all_pages)) {
    const uint64_t stale_offset = drops_all_pages ? 0 : file->min_size;
    if (file->has_pages) file->cached_version = kUnknownVersion;
    if (drops_all_pages) file->pending_version = data_version;
    file->max_size = std::max(file->max_size, size);
    file->is_notifying = true;
    RecordFormerSize(*file, size);
    int error_number = file->has_pages ? co_await notifier_.InvalidatePages(fid, stale_offset, kNoDeadline) : 0;
    if (error_number == 0 && is_growth) {
      co_await WaitForResizingReplies(fid);  // See RecordFillReply.
      error_number = co_await notifier_.RaiseSizeOfOpenFile(fid, size, kNoDeadline);
    }
    RecordSizeEvent(fid);
    if (error_number == ENOENT) closed_files_.Erase(fid);
    file = FindFile(fid);
  }
  if (file != nullptr) {
    file->is_updating = file->is_notifying = false;
    file->max_size = std::max(file->max_size, size);
    if (drops_all_pages) ConfirmOpen(*file, data_version);
    if (file->shrink_count == shrink_count) file->min_size = std::max(file->min_size, size);
  }
  updated_.NotifyAll();
}

Task<> PageCache::WaitForResizingReplies(Fid fid, TimePoint deadline) {
  if (FindFile(fid) == nullptr) co_return;
  const std::vector<ResizingReply> replies = FindFile(fid)->resizing_replies;
  for (const ResizingReply& reply : replies) {
    co_await WaitUntilReplyIsProcessed(reply.thread, reply.send_time,
                                       std::min(deadline, reply.send_time + kMaxReplyProcessingTime));
    File* file = FindFile(fid);
    if (file == nullptr || GetNow() >= deadline) co_return;
    const auto current = std::ranges::find(file->resizing_replies, reply.thread, &ResizingReply::thread);
    if (current != file->resizing_replies.end() && current->send_time == reply.send_time) {
      file->resizing_replies.erase(current);
    }
  }
}

Task<bool> PageCache::RaiseSize(const pb::Attributes& attributes) {
  return Synchronize(attributes.fid(), attributes.size(), attributes.data_version(), /*drops_stale_pages=*/false,
                     GetNow() + kLockedUpdateTimeout);
}

// The update cannot drop a page that the write keeps locked. That page is not valid, so it shows no padding. The store
// may wait for it too, but only after it has raised the size.
Task<> PageCache::RaiseSizeBeforeFailedWrite(const pb::Attributes& attributes) {
  if (co_await RaiseSize(attributes)) co_return;
  const File& file = open_files_.at(attributes.fid());
  if (!file.is_notifying || file.max_size < attributes.size()) co_return;
  co_await notifier_.RaiseSizeOfOpenFile(attributes.fid(), attributes.size(), GetNow() + kStoreTimeout);
}

Task<> PageCache::Revalidate(pb::Attributes attributes) {
  File& file = open_files_.at(attributes.fid());
  file.was_written = false;
  if (file.cached_version != attributes.data_version()) file.pending_version = kUnknownVersion;
  // A newer version may be unknown to the lock's reply, but the pages must be dropped in any case.
  const bool is_overtaken = attributes.data_version() < file.size_version;
  if (is_overtaken && file.has_pages) co_await notifier_.InvalidatePages(attributes.fid(), 0, kNoDeadline);
  co_await Synchronize(attributes.fid(), attributes.size(), attributes.data_version(), /*drops_stale_pages=*/true,
                       kNoDeadline);
  if (File* current = FindFile(attributes.fid())) current->former_sizes.clear();
}

}  // namespace firn
