#pragma once

#include <map>

#include <absl/container/btree_map.h>

#include "client/client.h"
#include "fuse/callers/blocked_calls.h"
#include "fuse/kernel/call_record.h"
#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/kernel_notifier.h"
#include "fuse/kernel/lock_queue_monitor.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Bounds how long a call waits in the kernel for the lock of a file's inode, or of one of its pages. The holders are
// writes, fsync, page fills and writebacks, which may take any time while no other call waits.
//
// A file is stalled while one of its requests, or the probe of its lock, has waited for a second. Only then does the
// monitor look for waiters among the file's own callers, and after 5 s among all threads. The LockContention of the
// holders rises with the longest wait. See journal/bugs/calls-behind-file-locks.md.
class InodeLockMonitor {
 public:
  InodeLockMonitor(Client& client, const NodeTable& nodes, KernelNotifier& notifier, KernelCache& kernel_cache,
                   const PageCache& page_cache, LockQueueMonitor& queues, CallTable& calls,
                   std::filesystem::path mount_point)
      : client_(client),
        nodes_(nodes),
        notifier_(notifier),
        kernel_cache_(kernel_cache),
        page_cache_(page_cache),
        queues_(queues),
        calls_(calls),
        mount_point_(std::move(mount_point)) {}

  // A request during which the kernel holds the lock of the file or of its pages.
  struct Holder {
    Fid fid = 0;
    pid_t thread = 0;
    TimePoint start_time;
    bool holds_inode_lock = false;
    bool is_writeback = false;
  };
  void BeginRequest(const Holder& holder);
  void EndRequest(const Holder& holder, bool has_failed);
  // Such a request has timed out, and its system call goes on with further ones. Those are not to wait again.
  void RecordOverdueHolder(Fid fid);
  // Whether the running request of `thread`, which holds the lock of `fid`, is known to be its first under that lock.
  bool IsNewHolder(Fid fid, pid_t thread) const { return files_.at(fid).last_holder.value_or(thread) != thread; }
  // Whether a mapping has had dirty pages since `fid` became busy. A request on it must be running.
  bool HasWritebacks(Fid fid) const { return files_.at(fid).last_writeback_time.has_value(); }

  LockContention GetContention(Fid fid) const;
  // From this time on, no request that holds a lock of `fid` may wait for anything. kNoDeadline unless it is kOverdue.
  TimePoint GetDrainDeadline(Fid fid) const { return files_.at(fid).drain_deadline; }
  // Returns once the contention of `fid` is kOverdue. A request on it must be running.
  Task<> WaitUntilOverdue(Fid fid);
  Task<> WaitWhileOverdue(Fid fid);
  // For a page fill of `thread`. If that is reading the buffer of a write, the fill holds the written file's lock too.
  // Returns only once that file's contention is kOverdue.
  Task<> WaitUntilWriterIsOverdue(pid_t thread);
  // For how long requests have held the locks of `fid` without a pause.
  Duration GetBusyDuration(Fid fid) const;
  // For how long such requests have failed one after another, until just now.
  Duration GetFailureDuration(Fid fid) const;

  bool IsOpen(Fid fid) const { return page_cache_.files.IsOpen(fid); }
  // Whether a call of `thread` might have to wait for the lock of `fid`.
  bool MayBeLocked(Fid fid, pid_t thread) const;
  // Measures whether the wait for it is long, during a lookup that holds the lock of `parent`.
  Task<bool> HasLongQueue(Fid fid, Fid parent, bool is_rename);

  // A request of `thread` has the lock of `fid`. Returns when its call began, or kNoDeadline if it was no waiter.
  TimePoint EndWait(Fid fid, pid_t thread);

  void Transfer(StateArchive& archive);

 private:
  struct Waiter {
    SystemCall call;
    TimePoint start_time;
    Duration request_duration{};  // Of the call's own requests before start_time.
    int miss_count = 0;           // The consecutive searches that have not found it blocked.

    TimePoint GetCallStartTime() const { return start_time - request_duration; }
  };
  struct File {
    absl::InlinedVector<TimePoint, 2> request_start_times;
    TimePoint busy_start_time;
    TimePoint last_end_time;
    TimePoint progress_time;  // When a request that has waited for the cluster last succeeded.
    TimePoint failure_start;
    TimePoint failure_end;
    TimePoint stall_start;
    TimePoint stall_end;           // The file counts as stalled until then.
    TimePoint overdue_holder_end;  // See RecordOverdueHolder.
    TimePoint drain_deadline = kNoDeadline;
    std::optional<TimePoint> last_writeback_time;
    pid_t last_thread = 0;
    std::optional<pid_t> last_holder;  // The thread of the last finished request that held the inode's lock.
    absl::btree_map<pid_t, Waiter> waiters;
    TimePoint directory_wait_start = kNoDeadline;  // Of the calls that wait for the waiters' directories.
    LockContention contention = LockContention::kNone;
    Notifier contention_changed;

    bool IsIdle() const;
  };

  Task<> CheckFiles();
  void UpdateContention(Fid fid, File& file);
  // These find the waiters of all stalled files.
  Task<> SearchAmongCallers();
  Task<> SearchAmongAllProcesses();
  // The blocked calls of the threads that have looked up a stalled file, and of the processes that use one.
  Task<std::vector<BlockedCall>> ListCandidates();
  // The blocked calls of any process, but for those that can only be on another file system.
  Task<std::vector<BlockedCall>> ListCandidatesOfAllProcesses();
  // A waiter that is new in `calls` has not waited before `min_start_time`.
  void UpdateWaiters(Fid fid, File& file, std::span<const BlockedCall> calls, TimePoint search_time,
                     TimePoint min_start_time);
  // A waiter of `file` may hold `lock` since `start_time`.
  void RecordBlockedLock(File& file, Fid lock, TimePoint start_time);

  Client& client_;
  const NodeTable& nodes_;
  KernelNotifier& notifier_;
  KernelCache& kernel_cache_;
  const PageCache& page_cache_;
  LockQueueMonitor& queues_;
  CallTable& calls_;
  const std::filesystem::path mount_point_;
  TimePoint process_search_time_;
  TimePoint full_search_time_;
  std::map<Fid, File> files_;
  TaskScope search_;
  TaskScope full_search_;
  TaskScope checker_;
};

}  // namespace firn
