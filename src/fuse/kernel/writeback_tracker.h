#pragma once

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/inode_probes.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/writeback_calls.h"

namespace firn {

// Has the kernel write back and drop pages, and follows those writebacks.
class WritebackTracker {
 public:
  WritebackTracker(KernelNotifier& notifier, InodeProbes& probes, WritebackCalls& writeback_calls,
                   CachedFileTable& files)
      : notifier_(notifier), probes_(probes), writeback_calls_(writeback_calls), files_(files) {}

  // Has the kernel write its dirty pages. A `length` of 0 means up to the end.
  Task<Status> WriteBack(Fid fid, TimePoint deadline = kNoDeadline, uint64_t offset = 0, uint64_t length = 0);
  // The same for as long as writebacks are being committed.
  Task<Status> WriteBackAllPages(Fid fid);
  // As WriteBack, and also drops the pages of a file that cannot have dirty ones.
  Task<Status> DropPages(Fid fid, TimePoint deadline = kNoDeadline, uint64_t offset = 0, uint64_t length = 0);
  // These enclose a writeback.
  void BeginWriteBack(Fid fid, const PageFill& pages) { files_.GetOpenFile(fid).running_writebacks.push_back(pages); }
  void EndWriteBack(Fid fid, const PageFill& pages);
  // Precedes a writeback. If an invalidation has sent it, has the following dirty pages written in bulk.
  void RecordWriteBack(Fid fid, uint64_t offset, uint64_t length, bool is_alone);
  // Follows a writeback that has begun at `start_time`, whatever its result. Returns whether a truncation may be
  // waiting for it.
  bool FinishWriteBack(Fid fid, TimePoint start_time);
  // For a request that holds the inode's lock, and so shows that the previous truncation has returned.
  void EndTruncationWriteBacks(Fid fid);
  void RecordCommittedWriteBack(Fid fid) { files_.GetOpenFile(fid).writeback_time = GetNow(); }
  // Precedes the reply. The kernel keeps the pages, although the file lacks their changes.
  void RecordFailedWriteBack(Fid fid, uint64_t offset, uint64_t length);

 private:
  Task<> ProbeTruncation(Fid fid);

  KernelNotifier& notifier_;
  InodeProbes& probes_;
  WritebackCalls& writeback_calls_;
  CachedFileTable& files_;
  TaskScope tasks_;
};

}  // namespace firn
