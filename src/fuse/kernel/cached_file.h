#pragma once

#include <optional>
#include <vector>

#include "client/file_context.h"
#include "client/types.h"
#include "common/limits.h"
#include "fuse/kernel/fuse_api.h"
#include "io/future.h"

namespace firn {

// How the kernel treats the size in a reply with attributes.
enum class ReplyKind {
  // It discards these three if they race an invalidation, a write or another reply.
  kLookup,
  kStatus,    // A GETATTR whose caller gets the attributes of the reply, but see BeginTruncation.
  kFileSize,  // A GETATTR of read(2) or lseek(2), which then use the kernel's size.
  // It always applies these.
  kCreate,
  kLocked,    // The caller holds the inode's lock: a SETATTR or a LINK.
  kTruncate,  // The same, and the caller has changed the size.
  kResize,    // The SETATTR of a ResizeCall.
  // Its GETATTR on a read-only mount. If the kernel discards the reply, another call follows.
  kReadOnlyResize,
};

struct CachedHandle {
  uint64_t open_version = 0;
  bool is_direct = false;
  bool is_readable = false;
  bool is_writable = false;
  bool has_direct_flag = false;  // O_DIRECT, which a cached handle can have too.
  bool has_untraceable_writer = false;

  void Transfer(auto& archive) {
    archive(open_version, is_direct, is_readable, is_writable, has_direct_flag, has_untraceable_writer);
  }
};

struct PageWrite {
  pid_t thread = 0;
  uint64_t offset = 0;  // For an append, the kernel's size.
  uint64_t length = 0;
  bool is_direct = false;
  bool is_append = false;
  bool has_direct_flag = false;
  bool has_other_writer = false;  // DropWrittenPages follows, unless the write bypasses the pages.
};

// A read into the page cache.
struct PageFill {
  uint64_t offset = 0;
  uint64_t length = 0;
  TimePoint receive_time;

  bool IsReadAhead() const { return length > GetPageSize(); }
  bool operator==(const PageFill&) const = default;
};

// One fill of [begin, end) by `thread`, or with thread 0 several fills within it.
struct PastFill {
  uint64_t begin = 0;
  uint64_t end = 0;
  pid_t thread = 0;
  TimePoint receive_time;

  void Transfer(auto& archive) { archive(begin, end, thread, receive_time); }
};

// A reply that `thread` may still be processing, and that must not meet a larger size. Most can lower the size.
struct ResizingReply {
  pid_t thread;
  TimePoint send_time;
  bool precedes_writes;  // The inode's lock has no other holder before the kernel has processed the reply.

  bool operator==(const ResizingReply&) const = default;

  void Transfer(auto& archive) { archive(thread, send_time, precedes_writes); }
};

// The invalidation of the pages in [begin, end).
struct RangeDrop {
  uint64_t begin = 0;
  uint64_t end = 0;
  Future<int> result;
};

// An open file, or a closed one with cached pages.
struct CachedFile {
  // The most that any handle has allowed since the file was last closed. A mapping outlives its descriptor.
  enum class State { kClosed, kWriteOnly, kReadable, kMappable };
  // Of the one update that SizeUpdater runs at a time.
  enum class UpdateState { kIdle, kWaiting, kNotifying };

  static constexpr uint64_t kUnknownVersion = UINT64_MAX;
  // A thread can take this long to process a reply, because it waits for a page that is being read.
  static constexpr Duration kMaxReplyProcessingTime = 2 * kRequestTimeout;
  static constexpr Duration kMaxWriteBackGap = 1s;  // Between two writebacks of one invalidation.

  State state = State::kClosed;
  // The kernel's size is in this range once it has processed the replies. A cached page that ends in padding is not
  // before the one of `min_size`.
  uint64_t min_size = 0;
  uint64_t max_size = 0;
  // Until `resizing_thread` has processed its reply, the size can still be `unconfirmed_size`, and the kernel may
  // zero the rest of the page at `pending_size` under a reader.
  uint64_t unconfirmed_size = 0;
  std::optional<uint64_t> pending_size;
  pid_t resizing_thread = 0;
  bool has_failed_resize = false;
  bool has_skipped_search = false;    // That resize has missed the mount, and has not tried RunOnOpenFile.
  bool has_read_only_resize = false;  // The kernel may have discarded the last reply that has set max_size.
  uint64_t update_size = 0;           // To which the running update raises the size.
  std::vector<PageFill> running_fills;
  TimePoint fill_time;                          // When the latest fill arrived.
  std::vector<PastFill> past_fills;             // Since the last cached write. The last entry can stand for many.
  std::optional<uint64_t> dropped_page_offset;  // Of a page that DropRefilledPages has dropped after that write.
  std::vector<PageFill> running_writebacks;
  std::optional<Future<int>> content_drop;  // Of all pages, by the latest InvalidateContent that had any.
  std::vector<RangeDrop> range_drops;       // Of the pages that other mounts have changed.
  FileVersion announced_version;            // The newest that InvalidateContent has got.
  std::optional<TimePoint> outdated_time;   // Since which WaitForContent has timed out.
  uint64_t size_version = 0;                // The newest data version that a reply has carried.
  uint64_t shrink_count = 0;
  uint64_t lowest_size = UINT64_MAX;  // Of RecordShrink, since DroppedPageMonitor has last taken it.
  std::vector<ResizingReply> resizing_replies;
  // The kernel may apply the size of a reply from before an open after that; see RecordAppliedSize.
  bool may_have_older_size = false;
  bool may_have_lost_size = false;  // It may have applied one, and no further one can follow.
  bool has_regained_size = false;   // An update has mended that, but the next write may have read the size before.
  UpdateState update_state = UpdateState::kIdle;

  uint64_t cached_version = kUnknownVersion;
  uint64_t pending_version = kUnknownVersion;  // Becomes cached_version once the kernel has dropped its pages.
  bool has_pages = false;                      // That a reader can see.
  bool has_new_pages = false;                  // Since the last InvalidateContent.
  bool is_marked_stale = false;                // From MarkPagesStale until an update begins to drop all pages.

  WallTime kernel_mtime = 0;  // As of the first open, or the last reply that the kernel always applies.
  int open_count = 0;
  int writer_count = 0;
  int cached_writer_count = 0;
  bool has_direct_writer = false;
  bool has_untraceable_writer = false;
  TimePoint writeback_time;  // Of the last commit of a writeback.
  // After a reply that changes the size, the kernel drops all pages. A later writeback is no part of that.
  TimePoint truncation_writeback_end;
  bool has_truncation_probe = false;
  bool was_written = false;
  bool was_written_since_size_reply = false;
  bool has_cached_append = false;  // A write with RWF_APPEND has gone through the page cache.
  bool has_failed_write = false;
  bool has_running_write = false;  // Its caller holds the inode's lock.
  bool has_write_gap = false;      // The running write begins after max_size.
  bool has_partial_write = false;  // The running write covers a part of a page, which it may keep locked.
  // The kernel raises its size to written_end before the last write returns to writing_thread.
  pid_t writing_thread = 0;
  uint64_t written_end = 0;
  // From which the kernel's size has been raised since a write or a ResizeCall last held the inode's lock.
  std::vector<uint64_t> former_sizes;

  void AddHandle(const CachedHandle& handle);
  void RemoveHandle(const CachedHandle& handle);
  // A request of `thread` shows that the kernel has finished its earlier ones.
  void ConfirmResize();
  void ConfirmThread(pid_t thread, TimePoint receive_time = kNoDeadline);
  // A page fill or a close shows that the kernel has finished the open that saw `open_version`.
  void ConfirmOpen(uint64_t open_version);
  void RecordFormerSize(uint64_t new_size);
  void RecordShrink(uint64_t size);
  void AddResizingReply(pid_t thread, bool precedes_writes);
  bool NeedsLockToGrow() const;
  bool HasStalePages(uint64_t data_version) const;
  bool IsSizeOutdated() const;
  bool IsSafeFill(const PageFill& fill, uint64_t end) const;

  bool HasReader() const { return state >= State::kReadable; }
  bool IsMappable() const { return state == State::kMappable; }
  bool IsUpdating() const { return update_state != UpdateState::kIdle; }
  bool IsNotifying() const { return update_state == UpdateState::kNotifying; }
  uint64_t GetSizeBound() const { return std::max({max_size, unconfirmed_size, update_size}); }
  bool HasAnnouncedTruncation() const {
    return HasReader() && announced_version.data_version > size_version && announced_version.size < min_size;
  }
  bool MayBeBelow(uint64_t size) const { return size > min_size || (size > 0 && may_have_lost_size); }
  // The kernel drops all pages if it applies a new mtime, also one of this mount's own writes.
  // It would write each dirty one separately while the caller waits.
  bool MustHideMtime(const pb::Attributes& attributes) const {
    return has_pages && writer_count > 0 && (was_written || (IsMappable() && attributes.mtime() != kernel_mtime));
  }

  void Transfer(auto& archive) {
    archive(state, min_size, max_size, unconfirmed_size, pending_size, resizing_thread, has_failed_resize,
            has_skipped_search, has_read_only_resize, update_size, fill_time, past_fills, dropped_page_offset,
            announced_version, outdated_time, size_version, shrink_count, resizing_replies, may_have_older_size,
            may_have_lost_size, has_regained_size, cached_version, pending_version, has_pages, has_new_pages,
            is_marked_stale, kernel_mtime, open_count, writer_count, cached_writer_count, has_direct_writer,
            has_untraceable_writer, writeback_time, truncation_writeback_end, was_written, was_written_since_size_reply,
            has_cached_append, has_failed_write, has_write_gap, has_partial_write, writing_thread, written_end,
            former_sizes);
  }
};

}  // namespace firn
