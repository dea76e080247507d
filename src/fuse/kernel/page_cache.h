#pragma once

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "client/expiring_map.h"
#include "common/limits.h"
#include "common/result.h"
#include "fuse/kernel/kernel_notifier.h"

namespace firn {

// How the kernel treats the size in a reply with attributes.
enum class ReplyKind {
  // It discards these three if they race an invalidation, a write or another reply.
  kLookup,
  kStatus,    // A GETATTR whose caller gets the attributes of the reply in any case.
  kFileSize,  // A GETATTR of read(2) or lseek(2), which then use the kernel's size.
  // It always applies these.
  kCreate,
  kLocked,    // The caller holds the inode's lock: a SETATTR or a LINK.
  kTruncate,  // The same, and the caller has changed the size.
};

// Keeps the kernel's size and cached pages of regular files coherent with the shard.
//
// When a reply changes the size, the calling thread later zeroes the cached page after that size, although the file may
// have grown again or a write may be sending that page. So the size is raised by notifications, never by replies; it is
// not raised while a reply that lowers it is being processed; and no reply lowers it while a cached read or write
// may be running. See journal/page-cache.md.
class PageCache {
 public:
  struct Handle {
    uint64_t open_version = 0;
    bool is_direct = false;
    bool is_readable = false;
    bool is_writable = false;
  };
  struct Write {
    pid_t thread = 0;
    uint64_t offset = 0;  // For an append, the kernel's size.
    uint64_t length = 0;
    bool is_direct = false;
    bool is_append = false;
  };

  // A read into the page cache.
  struct Fill {
    uint64_t offset = 0;
    uint64_t length = 0;
    TimePoint receive_time;

    bool IsReadAhead() const { return length > GetPageSize(); }
  };

  explicit PageCache(KernelNotifier& notifier);

  // ---- Replies with attributes

  bool NeedsPreparation(const pb::Attributes& attributes, ReplyKind kind);
  // The reply to `thread` must follow without a suspension. May replace the size in `attributes` by a newer one.
  Task<Status> PrepareReply(pb::Attributes& attributes, ReplyKind kind, pid_t thread);

  // Precedes a kFileSize reply. Applying any attributes makes the kernel ask for security.capability before the next
  // write, so after a write it is made to discard a reply that has its own size.
  void DiscardRedundantSize(const pb::Attributes& attributes);

  // Keep the result until a truncate or fallocate has its reply. Meanwhile the kernel ignores the size of a short read.
  [[nodiscard]] auto TrackSizeChange(Fid fid, bool changes_size) {
    if (changes_size) ++size_change_counts_[fid];
    return absl::Cleanup([this, fid, changes_size] {
      if (changes_size && --size_change_counts_.at(fid) == 0) size_change_counts_.erase(fid);
    });
  }

  // ---- Open files

  // Returns whether the kernel may keep its pages. If not, it drops them after it has the reply. `kind` is kCreate,
  // kTruncate for O_TRUNC, or else kLookup. RecordClose must follow, also after a failure.
  Task<Result<bool>> PrepareOpen(pb::Attributes& attributes, Handle handle, ReplyKind kind, pid_t thread);
  void RecordFlush(Fid fid, pid_t thread) { ConfirmThread(open_files_.at(fid), thread); }
  void RecordClose(Fid fid, const Handle& handle);

  // Precedes a read into the page cache.
  void RecordPageFill(Fid fid, const Handle& handle);
  // Precedes a short reply to it, which ends at `end`. The kernel pads the pages with zeros and lowers its size to
  // `end`, unless an invalidation races the read. Returns false if the read must fail, because a reader might then see
  // those zeros. The kernel repeats a failed read-ahead page by page.
  Task<bool> PrepareShortFill(Fid fid, Fill fill, uint64_t end, pid_t thread);
  // Follows any reply to a read into the page cache.
  void RecordFillReply(Fid fid, const Fill& fill, pid_t thread);

  // Whether a write with RWF_APPEND could have `offset`. The size may have been raised since the kernel read it.
  bool MayBeKernelSize(Fid fid, uint64_t offset) const;
  // Before Linux 6.6 a direct write leaves dirty pages in place, whose writeback would then undo it.
  bool NeedsWriteBack(Fid fid, const Write& write) const;
  // Whether the kernel may have changed the `data` of a cached write. Only if the mount cannot see its callers.
  bool MayHaveBeenZeroed(Fid fid, uint64_t offset, std::string_view data) const;
  // These enclose a write other than a writeback.
  void BeginWrite(Fid fid, const Write& write);
  Task<> FinishWrite(Fid fid, Write write);
  void RecordWriteBack(Fid fid) { open_files_.at(fid).was_written = true; }
  void RecordFailedWrite(Fid fid);
  // Returns whether the previous change to the file on this mount was a write that failed.
  bool RecordTruncate(Fid fid);

  // Whether the file has cached pages and was opened so that it can be mapped for writing.
  bool MayHaveDirtyPages(Fid fid) const;
  // Has the kernel write its dirty pages. A `length` of 0 means up to the end.
  Task<Status> WriteBack(Fid fid, TimePoint deadline = kNoDeadline, uint64_t offset = 0, uint64_t length = 0);
  // Raises the kernel's size to that in `attributes`. Returns false after 1 s.
  Task<bool> RaiseSize(const pb::Attributes& attributes);
  // The same during a write at the kernel's size that is going to fail, so that its repeat gets the new size.
  Task<> RaiseSizeBeforeFailedWrite(const pb::Attributes& attributes);
  // Brings all pages and the size of an open file up to `attributes`, as a file lock requires.
  Task<> Revalidate(pb::Attributes attributes);

 private:
  static constexpr uint64_t kUnknownVersion = UINT64_MAX;
  static constexpr size_t kMaxClosedFileCount = 65536;

  // A reply that `thread` may still be processing, and that must not meet a larger size. Most can lower the size.
  struct ResizingReply {
    pid_t thread;
    TimePoint send_time;
    bool precedes_writes;  // The kernel sends no write before it has processed the reply.
  };

  // An open file, or a closed one with cached pages.
  struct File {
    // The kernel's size is in this range. A cached page that ends in padding is not before the one of `min_size`.
    uint64_t min_size = 0;
    uint64_t max_size = 0;
    uint64_t size_version = 0;  // The newest data version that a reply has carried.
    uint64_t shrink_count = 0;
    std::vector<ResizingReply> resizing_replies;
    bool is_updating = false;
    bool is_notifying = false;  // The update has begun to send its notifications.
    TimePoint last_event_time;
    // The fills that have failed since the last event. They kept their pages locked, so a repeat is newer than it.
    std::vector<Fill> failed_fills;
    bool has_failed_page = false;          // A fill of one page has failed, and none has been accepted since.
    TimePoint update_resume_time;          // Until then a failed read is expected to be repeated.
    std::optional<uint64_t> reduced_size;  // The kernel's size after resizing_replies, if no event has raced them.
    // A lower size for a caller that may not hold the inode's lock, and until when writes are checked for its effect.
    std::pair<uint64_t, TimePoint> unguarded_shrink;

    uint64_t cached_version = kUnknownVersion;
    uint64_t pending_version = kUnknownVersion;  // Becomes cached_version once the kernel has dropped its pages.
    bool has_pages = false;                      // That a reader can see.

    int open_count = 0;
    int writer_count = 0;
    int cached_writer_count = 0;
    bool has_reader = false;
    bool may_have_dirty_pages = false;
    bool was_written = false;
    bool was_written_since_size_reply = false;
    bool has_failed_write = false;
    bool has_write_gap = false;  // The running write begins after max_size.
    // The kernel raises its size to written_end before the last write returns to writing_thread.
    pid_t writing_thread = 0;
    uint64_t written_end = 0;
    std::vector<uint64_t> former_sizes;  // From which the size has been raised since the last write or lock.
  };

  File* FindFile(Fid fid);
  // After an invalidation or a reply with attributes, the kernel discards the sizes in replies to earlier requests.
  void RecordSizeEvent(Fid fid);
  // A request of `thread` shows that the kernel has finished its earlier ones.
  static void ConfirmThread(File& file, pid_t thread, TimePoint receive_time = kNoDeadline);
  // A page fill or a close shows that the kernel has finished the open that saw `open_version`.
  static void ConfirmOpen(File& file, uint64_t open_version);
  static void ApplyReducedSize(File& file);
  static void RecordFormerSize(File& file, uint64_t new_size);
  static void RecordShrink(File& file, uint64_t size);
  static void AddResizingReply(File& file, pid_t thread, bool precedes_writes);
  static bool HasStalePages(const File& file, uint64_t data_version);

  // Waits until the kernel's size is at least `size`, and no page from before `data_version` is cached if
  // `drops_stale_pages`. Returns false at `deadline`.
  Task<bool> Synchronize(Fid fid, uint64_t size, uint64_t data_version, bool drops_stale_pages, TimePoint deadline);
  Task<> RunUpdate(Fid fid, uint64_t size, uint64_t data_version, bool drops_all_pages);
  Task<> WaitForResizingReplies(Fid fid, TimePoint deadline = kNoDeadline);
  // Whether a conditional reply may lower the size.
  Task<bool> MayShrink(Fid fid, uint64_t size, ReplyKind kind, pid_t thread);

  KernelNotifier& notifier_;
  absl::flat_hash_map<Fid, File> open_files_;
  ExpiringMap<Fid, File> closed_files_{kMaxClosedFileCount, 24h};
  absl::flat_hash_map<Fid, int> size_change_counts_;
  Notifier updated_;
  TaskScope updates_;
};

}  // namespace firn
