#pragma once

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/resizer.h"

namespace firn {

// Raises the kernel's size and drops stale pages, by notifications.
class SizeUpdater {
 public:
  static constexpr Duration kUpdateTimeout = kRequestTimeout / 2;

  SizeUpdater(KernelNotifier& notifier, CachedFileTable& files, Resizer& resizer)
      : notifier_(notifier), files_(files), resizer_(resizer) {}

  // Waits until the kernel's size is at least `size`, and no page from before `data_version` is cached if
  // `drops_stale_pages`. Returns false at `deadline`.
  Task<bool> Synchronize(Fid fid, uint64_t size, uint64_t data_version, bool drops_stale_pages, TimePoint deadline);
  Task<> WaitForResizingReplies(Fid fid);
  // Raises the kernel's size of an open file without a request. It goes on in the background after 1 s.
  Task<> FollowVersion(Fid fid, FileVersion version, bool drops_stale_pages);
  // Raises the kernel's size to that in `attributes`. Returns false after 1 s.
  Task<bool> RaiseSize(const pb::Attributes& attributes);
  // The same during a write at the kernel's size that is going to fail, so that its repeat gets the new size.
  Task<> RaiseSizeBeforeFailedWrite(const pb::Attributes& attributes);
  // Precedes the reply to a fallocate, after which the kernel would raise its size to `end` without dropping a page.
  Task<> PrepareAllocation(Fid fid, uint64_t end);
  // Brings all pages and the size of an open file up to `attributes`, as a file lock requires.
  Task<> Revalidate(pb::Attributes attributes);

  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }

 private:
  Task<> RunUpdate(Fid fid, uint64_t size, uint64_t data_version, bool drops_all_pages);

  KernelNotifier& notifier_;
  CachedFileTable& files_;
  Resizer& resizer_;
  TaskScope tasks_;
};

}  // namespace firn
