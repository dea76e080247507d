#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/expiring_map.h"
#include "fuse/kernel/kernel_notifier.h"

namespace firn {

// Tracks which version of each file the kernel's page cache holds.
class PageCache {
 public:
  explicit PageCache(KernelNotifier& notifier) : notifier_(notifier) {}

  // Returns whether the kernel may keep its pages. If not, it drops them after it has the reply.
  bool RecordOpen(const pb::Attributes& attributes);
  // A page-fill read or a close shows that the kernel has finished the open that saw `open_version`.
  void RecordPageFill(Fid fid, uint64_t open_version);
  void RecordClose(Fid fid, uint64_t open_version);
  // `end` is 0 for an append, whose offset only the shard knows.
  void RecordWrite(Fid fid, uint64_t end, bool is_direct);
  void RecordFailedWrite(Fid fid) { open_files_.at(fid).has_failed_write = true; }
  // Returns whether the previous change to the file on this mount was a write that failed.
  bool RecordTruncate(Fid fid);
  // For all attributes that the kernel gets.
  void RecordSize(const pb::Attributes& attributes);

  // The kernel ignores the size in a reply that races a change by this mount, an invalidation or another reply. A
  // reader that opens a changing file would stop at a size from before the last close, unless it bypasses the page
  // cache.
  bool IsBeingChanged(Fid fid);
  // Follows a direct write, before which not every kernel drops the pages that other descriptors and mappings use.
  Task<> DropOverwrittenPages(Fid fid, uint64_t offset, uint64_t length);
  // The kernel extends the size by itself after an append, which exposes the padding of a cached last page.
  Task<> DropPagesForAppend(Fid fid);

  // The file can now be changed through a shared mapping, which the mount does not see until the kernel writes back.
  void RecordMappableOpen(Fid fid) { open_files_.at(fid).may_have_dirty_pages = true; }

  // These have the kernel write its dirty pages, or drop its pages unless they are of `data_version`.
  Task<> WriteBack(Fid fid, TimePoint deadline = kNoDeadline);
  Task<> Revalidate(Fid fid, uint64_t data_version);

  // The kernel discards a reply with attributes that races a write or an invalidation, and then ends reads at its old
  // size. Storing the file's last byte is the one way to raise that size for certain.
  bool HasConfirmedSize(const pb::Attributes& attributes) const;
  Task<> RaiseSize(Fid fid, uint64_t last_offset, char last_byte);

  // When another mount extends an open file, the kernel would show the zeros that pad its cached last page as data.
  // That page must be dropped before a reply reports the new size.
  bool HasStaleLastPage(const pb::Attributes& attributes) const;
  Task<> DropStaleLastPage(Fid fid, uint64_t new_size);

 private:
  static constexpr uint64_t kUnknownVersion = UINT64_MAX;
  static constexpr size_t kMaxClosedFiles = 65536;
  static constexpr size_t kMaxRecordedSizes = 16384;

  struct OpenFile {
    int open_count = 0;
    uint64_t cached_version = kUnknownVersion;
    uint64_t pending_version = kUnknownVersion;  // Becomes cached_version once the kernel has dropped its pages.
    uint64_t size = 0;
    uint64_t confirmed_size = 0;  // The kernel's size is at least this.
    bool has_pages = false;
    bool was_changed = false;  // By this mount, since the first open.
    bool may_have_dirty_pages = false;
    bool has_failed_write = false;
  };

  struct ReportedSize {
    uint64_t size = 0;
    TimePoint settle_time;  // Until then the kernel may have an earlier size.
  };

  OpenFile& ConfirmOpen(Fid fid, uint64_t open_version);

  KernelNotifier& notifier_;
  absl::flat_hash_map<Fid, OpenFile> open_files_;
  ExpiringMap<Fid, uint64_t> closed_versions_{kMaxClosedFiles, 24h};
  ExpiringMap<Fid, ReportedSize> reported_sizes_{kMaxRecordedSizes, 24h};
};

}  // namespace firn
