#pragma once

#include "fuse/kernel/cached_file_table.h"
#include "fuse/kernel/resize_call.h"
#include "io/task_scope.h"

namespace firn {

// Runs the ResizeCalls, which alone lower the kernel's size of an open file.
class Resizer {
 public:
  // A ResizeCall waits for the inode's lock. A caller that only benefits from it goes on after this time.
  static constexpr Duration kOptionalResizeTimeout = 100ms;
  // An update waits for running reads of the pages that it drops. A lookup holds a directory's lock meanwhile.
  static constexpr Duration kLockedUpdateTimeout = 1s;

  Resizer(const std::filesystem::path& mount_point, dev_t device, CachedFileTable& files)
      : mount_point_(mount_point), device_(device), files_(files) {}

  // Has the kernel's size set to the shard's, unless that is in progress. The result is 0 or an errno.
  Future<int> StartResize(Fid fid);
  // As StartResize, and waits until the kernel's size is at most `size`, the call has ended, or `deadline`.
  Task<> WaitForResize(Fid fid, uint64_t size, TimePoint deadline);
  // Has a ResizeCall raise the kernel's size to `size`, and waits for at most kLockedUpdateTimeout.
  Task<> RaiseSizeUnderInodeLock(Fid fid, uint64_t size);
  void RecordResizeReader(Fid fid, pid_t thread);
  // For a reply that sets the size. The next request of `thread` confirms it, unless that is 0.
  void RecordResizingReply(Fid fid, CachedFile& file, pid_t thread);
  void RecordResizeReply(Fid fid) {
    if (IsResizing(fid)) resizes_.at(fid).has_reply = true;
  }
  bool HasResizeReply(Fid fid) const { return resizes_.contains(fid) && resizes_.at(fid).has_reply; }
  bool IsResizing(Fid fid) const { return resizes_.contains(fid); }
  bool IsWaitingForThread(Fid fid) const { return IsResizing(fid) && !resizes_.at(fid).call->HasThread(); }
  // The file of the ResizeCall that runs on `thread`.
  std::optional<Fid> FindCalledFile(pid_t thread) const;

 private:
  struct Resize {
    std::shared_ptr<ResizeCall> call;
    Future<int> result;
    uint64_t sequence = 1;   // Counts the replies that a sample of the size must follow.
    bool has_reply = false;  // The kernel may be zeroing the page at the new size.
    // A read, fault or lseek needs the call, so some process has a descriptor or a mapping for RunOnOpenFile.
    std::optional<pid_t> reading_thread;
  };

  // Returns the result of `run`, a task of `call`, and applies the sizes that `call` samples meanwhile.
  Task<int> PollResizeCall(Fid fid, ResizeCall& call, Task<int> run);
  Task<> RunResize(Fid fid, std::shared_ptr<ResizeCall> call, Future<int> result);
  void ConfirmSampledSize(Fid fid, ResizeCall& call);

  const std::filesystem::path& mount_point_;
  dev_t device_;
  CachedFileTable& files_;
  absl::flat_hash_map<Fid, Resize> resizes_;
  TaskScope tasks_;
};

}  // namespace firn
