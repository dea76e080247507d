#pragma once

#include <list>
#include <memory>

#include <absl/container/node_hash_map.h>

#include "client/client.h"
#include "fuse/callers/blocked_calls.h"
#include "fuse/kernel/call_record.h"
#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/lock_prober.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Bounds how long a call on a name waits in the kernel for the lock of a file's inode, or of one of its pages. The
// holders are writes, fsync, page fills and writebacks, which may take any time while no such call waits.
//
// A call that has looked up the file and has then sent no request is a waiter. From then on, all requests on the
// file share one budget, and their LockContention rises as it runs out. The waiters that hold one directory's lock
// share it too. See journal/bug-calls-behind-file-locks.md.
class InodeLockMonitor {
 public:
  InodeLockMonitor(Client& client, const NodeTable& nodes, KernelCache& kernel_cache, const PageCache& page_cache,
                   LockQueueMonitor& queues, LockProber& prober, CallTable& calls, std::filesystem::path mount_point)
      : client_(client),
        nodes_(nodes),
        kernel_cache_(kernel_cache),
        page_cache_(page_cache),
        queues_(queues),
        prober_(prober),
        calls_(calls),
        mount_point_(std::move(mount_point)) {}

  // These enclose a request during which the kernel holds the lock of `fid` or of its pages.
  void BeginRequest(Fid fid, bool holds_inode_lock);
  void EndRequest(Fid fid, pid_t thread, bool holds_inode_lock);
  // Such a request has waited for the cluster, and has succeeded.
  void RecordProgress(Fid fid) { files_.at(fid).progress_time = GetNow(); }
  // Such a request has timed out, and its system call goes on with further ones. Those are not to wait again.
  void RecordOverdueHolder(Fid fid);
  // Whether the running request of `thread`, which holds the lock of `fid`, is known to be its first under that lock.
  bool IsNewHolder(Fid fid, pid_t thread) const;

  LockContention GetContention(Fid fid) const;
  // Returns once the contention of `fid` is kOverdue. A request on it must be running.
  Task<> WaitUntilOverdue(Fid fid);
  // For a page fill of `thread`. If that is reading the buffer of a write, the fill holds the written file's lock too.
  // Returns only once that file's contention is kOverdue.
  Task<> WaitUntilWriterIsOverdue(pid_t thread);
  // For how long requests have held the locks of `fid` without a pause.
  Duration GetBusyDuration(Fid fid) const;

  // Whether a call of `thread` might have to wait for the lock of `fid`.
  bool MayBeLocked(Fid fid, pid_t thread) const;
  // Measures whether the wait for it is long, during a lookup of `key` that holds the directory's lock.
  Task<bool> HasLongQueue(Fid fid, EntryKey key, pid_t thread, bool is_rename);

  // Precedes the reply to a lookup of `key` that has found the regular file `fid`.
  void RecordLookup(Fid fid, const EntryKey& key, CallRecord& call);
  // A request of `call` has the lock of `fid`. Returns when its wait began, if it was a waiter. Without `changes_name`,
  // the call may be one on a descriptor.
  std::optional<TimePoint> EndWait(Fid fid, const CallRecord& call, bool changes_name);
  // A request has the exclusive lock of `directory`, so no waiter has.
  void RecordDirectoryLock(Fid directory);

 private:
  struct Waiter {
    std::shared_ptr<CallRecord> call;       // Null for any call that has used a cached name.
    std::optional<SystemCall> system_call;  // Of one that has sent no lookup.
    EntryKey key;
    Fid parent = 0;  // 0 if the call holds no directory's lock.
    TimePoint creation_time = GetNow();
    TimePoint start_time = creation_time;
    // It is an open, or blocks a directory. For any other waiter, no request fails while the holders make progress.
    bool has_priority = false;
    bool is_watched = false;
    bool has_ended = false;
    TimePoint charged_time = start_time;  // Up to which its wait counts for the directory.
    TimePoint urgent_time = kNoDeadline;
    TimePoint overdue_time = kNoDeadline;
    std::optional<Future<bool>> probe;  // See MayWaitForFile.
    TaskScope watcher;
  };
  struct File {
    int request_count = 0;
    int inode_request_count = 0;  // Those that hold the inode's lock.
    TimePoint inode_request_end_time;
    TimePoint busy_start_time;
    TimePoint last_end_time;
    TimePoint progress_time;
    TimePoint overdue_holder_end;  // See RecordOverdueHolder.
    pid_t last_thread = 0;
    std::optional<pid_t> last_holder;  // The thread of the last finished request that held the inode's lock.
    TimePoint name_check_time;         // When a cached name last counted as a waiter.
    LockContention contention = LockContention::kNone;
    Notifier contention_changed;
    std::list<Waiter> waiters;

    bool IsIdle(Duration duration) const { return request_count == 0 && GetNow() - last_end_time >= duration; }
  };

  struct ProbedDirectory {
    int waiter_count = 0;
    TimePoint lock_time;  // Of the latest request that had its exclusive lock.
  };

  File& GetOrCreateFile(Fid fid);
  // Whether the lock of `fid` is known to have served its present holder and waiters within `timeout`.
  Task<bool> IsUnlockedWithin(Fid fid, Duration timeout);
  Task<> CheckFiles();
  // Returns false if `file` is no longer needed.
  bool CheckFile(Fid fid, File& file);
  void UpdateContention(Fid fid, File& file);
  // For the calls on descriptors and cached names, which no lookup announces.
  Task<> SearchForWaiters();
  Task<> WatchWaiter(Fid fid, Waiter& waiter);
  // These return when the waiter is known not to wait.
  Task<> InspectThread(Fid fid, Waiter& waiter);
  Task<> InspectFoundThread(Fid fid, Waiter& waiter);
  Task<> ProbeDirectory(Waiter& waiter);
  // Returns false, and restarts the wait of `waiter`, if its thread is known to be blocked by something other than
  // `fid`.
  Task<bool> MayWaitForFile(Fid fid, Waiter& waiter);
  // For a waiter that holds `locks`: those of directories, and perhaps the rename lock.
  void ChargeDirectory(Waiter& waiter, std::span<const Fid> locks);

  Client& client_;
  const NodeTable& nodes_;
  KernelCache& kernel_cache_;
  const PageCache& page_cache_;
  LockQueueMonitor& queues_;
  LockProber& prober_;
  CallTable& calls_;
  const std::filesystem::path mount_point_;
  TimePoint next_search_time_;
  absl::flat_hash_map<Fid, ProbedDirectory> probed_directories_;
  absl::node_hash_map<Fid, File> files_;
  TaskScope search_;
  TaskScope checker_;
};

}  // namespace firn
