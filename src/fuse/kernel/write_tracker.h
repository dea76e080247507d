#pragma once

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/inode_probes.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/writeback_tracker.h"

namespace firn {

// Follows the effects of writes on the kernel's size and pages.
class WriteTracker {
 public:
  WriteTracker(KernelNotifier& notifier, InodeProbes& probes, CachedFileTable& files, WritebackTracker& writebacks)
      : notifier_(notifier), probes_(probes), files_(files), writebacks_(writebacks) {}

  // Whether a write with RWF_APPEND could have `offset`. The size may have been raised since the kernel read it.
  bool MayBeKernelSize(Fid fid, uint64_t offset) const;
  // The same for a size below that of the file, which the kernel gets if it applies a reply late.
  bool MayBeLostSize(Fid fid, uint64_t offset) const;
  // Asks the kernel, during a write that holds the inode's lock. The result applies only to later writes, because a
  // stat may have corrected the size since this one has read it.
  Task<> CheckForLostSize(Fid fid);
  // For a write request whose predecessor has ended at `offset`. Returns true only if it starts a new system call.
  Task<bool> IsNewWriteCall(Fid fid, uint64_t offset);
  // These enclose a write other than a writeback.
  void BeginWrite(Fid fid, const PageWrite& write);
  Task<> FinishWrite(Fid fid, PageWrite write);
  // Follows a cached write beside another writer, whose changes the shard reports only for pages that were read. The
  // kernel has copied the data after `call_start_time`.
  Task<> DropWrittenPages(Fid fid, uint64_t offset, uint64_t length, TimePoint call_start_time);
  // The same for a file without another writer, whose pages stay unless one may have been refilled during the call.
  Task<> DropRefilledPages(Fid fid, PageWrite write, TimePoint call_start_time);
  void RecordFailedWrite(Fid fid);

 private:
  KernelNotifier& notifier_;
  InodeProbes& probes_;
  CachedFileTable& files_;
  WritebackTracker& writebacks_;
};

}  // namespace firn
