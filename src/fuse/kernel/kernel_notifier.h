#pragma once

#include <optional>
#include <string>

#include <absl/container/btree_set.h>

#include "fuse/kernel/fuse_api.h"
#include "runtime/worker_pool.h"

namespace firn {

// Sends invalidations to the kernel. Those that can wait for a kernel lock run on other threads, because the holder
// of that lock may be waiting for this event loop. Each returns 0 or an errno.
class KernelNotifier {
 public:
  explicit KernelNotifier(fuse_session* session) : session_(session) {}

  // Never blocks.
  int InvalidateAttributes(Fid fid);

  // Ends the dentry's validity. A reply that the kernel has not processed yet undoes it. ENOSYS before Linux 6.2.
  Task<int> ExpireEntry(Fid parent, std::string name, TimePoint deadline);
  // No reply undoes this. But it detaches all mounts below the dentry, and getcwd fails there until the next lookup.
  Task<int> UnhashEntry(Fid parent, std::string name, TimePoint deadline);

  // Returns true once the calls that wait for the lock of the file or directory `node` have had it, and false at
  // `deadline`. It changes nothing.
  Task<bool> ProbeInodeLock(Fid node, TimePoint deadline = kNoDeadline);

  // Has the kernel forget those of `nodes` that nothing uses. EINVAL before Linux 6.18.
  Task<int> PruneInodes(std::vector<Fid> nodes);

  // A `length` of 0 means up to the end.
  Task<int> InvalidatePages(Fid fid, uint64_t offset, TimePoint deadline, uint64_t length = 0);
  Future<int> StartPageInvalidation(Fid fid, uint64_t offset, uint64_t length);
  // `callback` precedes each invalidation of pages, and must end within a bounded time.
  void SetDropCallback(Function<Task<>(Fid fid, uint64_t offset, uint64_t length)> callback) {
    drop_callback_ = std::move(callback);
  }
  // Runs that callback before a reply after which the kernel drops all pages.
  Task<> PrepareKernelDrop(Fid fid) {
    if (drop_callback_) co_await drop_callback_(fid, 0, 0);
  }
  bool IsInvalidatingPages(Fid fid) const { return invalidated_fids_.contains(fid); }

  // Raises the kernel's size to at least `min_size`, which is not 0.
  Task<int> RaiseSizeOfOpenFile(Fid fid, uint64_t min_size, TimePoint deadline);
  // Blocks if the page before `min_size` is locked.
  int RaiseSizeOfClosedFile(Fid fid, uint64_t min_size);

  // The mount must answer requests until this returns.
  Task<> WaitUntilIdle() { return jobs_.WaitUntilAtMost(0); }

  // Ignores ProbeInodeLock, which changes nothing.
  bool IsIdle() const { return jobs_.GetTaskCount() == probe_count_; }

 private:
  static constexpr size_t kMaxThreadCount = 64;
  static constexpr size_t kMaxProbeThreadCount = 1024;

  Future<int> StartJob(Function<int()> notify, WorkerPool& pool);
  // Returns ETIMEDOUT at `deadline`, while `notify` goes on.
  Task<int> RunOnWorker(Function<int()> notify, TimePoint deadline);
  Task<> RunJob(Function<int()> notify, WorkerPool& pool, Future<int> result);

  Task<> RunPageInvalidation(Fid fid, uint64_t offset, uint64_t length, Future<int> result);

  fuse_session* session_;
  Function<Task<>(Fid fid, uint64_t offset, uint64_t length)> drop_callback_;
  absl::btree_multiset<Fid> invalidated_fids_;
  size_t probe_count_ = 0;  // Among `jobs_`.
  WorkerPool workers_{"firn-notify", kMaxThreadCount};
  WorkerPool probe_workers_{"firn-probe", kMaxProbeThreadCount};  // No invalidation may wait for a probe's thread.
  TaskScope jobs_;
};

}  // namespace firn
