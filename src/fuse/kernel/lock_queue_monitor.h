#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include <absl/container/flat_hash_map.h>

#include "common/function.h"
#include "common/ids.h"
#include "common/time.h"

namespace firn {

// How a request holds the kernel locks of its system call.
enum class LockMode {
  kShared,           // Or not at all. The kernel admits all shared waiters at once, so they form no queue.
  kExclusiveLookup,  // A lookup for a call that changes the directory. More requests may follow under the same lock.
  kExclusive,        // The last request under the lock.
  kTransfer,         // A write or an fsync. It takes as long as its data needs, so its time counts only if it fails.
};

// Bounds how long a system call can queue on a kernel lock, where the mount cannot see it. For each lock, it adds up
// the time for which slow requests have held it exclusively since the call can have started. Once a call may have
// waited for kMaxWait, all requests under that lock are to fail at once until the queue has drained. See
// journal/lock-queues.md.
class LockQueueMonitor {
 public:
  // A lock is named by its inode's FID, or is the mount's lock for renames between directories.
  static constexpr Fid kRenameLock = 0;
  static constexpr Duration kMaxWait = 9s;
  // Applies instead if a long request has just succeeded, as at the end of an outage. The next ones are then likely to
  // be fast, and to drain the queue without a rejection.
  static constexpr Duration kMaxWaitAfterRecovery = 11s;
  // Applies if a holder has just waited for a file's lock, which InodeLockMonitor ends before this.
  static constexpr Duration kMaxWaitBehindFile = 25s;

  struct Call {
    std::span<const Fid> locks;  // kRenameLock is last.
    pid_t thread = 0;            // 0 if /proc does not show the caller.
    LockMode mode = LockMode::kShared;
    TimePoint start_time;
    Duration idle_time = Duration::max();  // Since the thread's previous request.
  };

  explicit LockQueueMonitor(Function<Duration(pid_t thread)> get_thread_age)
      : get_thread_age_(std::move(get_thread_age)) {}

  // Callers with thread 0 look alike, so only a probe can tell a queue of them from a series of calls. After
  // `start_probe`, RecordProbeEnd follows once the earlier waiters for `lock` have been served.
  void SetProbeStarter(Function<void(Fid lock)> start_probe) { start_probe_ = std::move(start_probe); }
  void RecordProbeEnd(Fid lock, bool has_passed);

  // Whether a thread that has made no request for `idle_time` can have spent a long time in a queue. A lookup does not
  // show its locks, and only then are they worth finding out.
  bool MayHaveQueued(Duration idle_time, TimePoint now) const;

  // Returns false if the request is overdue. RecordEnd follows in either case.
  bool Admit(const Call& call);
  void RecordEnd(const Call& call, TimePoint end_time, bool has_failed);

  // A call has held `lock` from `start_time` until `now` without a request, because it waits for another lock. Returns
  // how long any call may have waited for `lock`.
  Duration RecordWaitingHolder(Fid lock, TimePoint start_time, TimePoint now);
  // For `timeout`, the lack of requests does not show that the queue of `lock` has drained.
  void ExpectWaitingHolder(Fid lock, TimePoint now, Duration timeout);
  Duration GetMaxWait(Fid lock, pid_t thread, TimePoint now) const;

  // How long calls may have queued behind recent slow requests. The mount's requests carry this age, so that a queue
  // on a kernel lock waits for a shard's backlog once, and not once for each call. All requests do, because the
  // lookups of a rename hold the rename lock but look like any others.
  Duration GetBacklogAge(TimePoint now) const { return now < backlog_end_ ? backlog_age_ : Duration::zero(); }

 private:
  // Durations are readings of `slow_time`.
  struct Queue {
    Duration slow_time{};  // How long slow requests have held the lock.
    Duration baseline{};   // No waiting call started before this.
    TimePoint last_slow_end;
    TimePoint last_end;  // Of an exclusive request.
    TimePoint last_shared_end;
    TimePoint file_wait_end;  // Until then, kMaxWaitBehindFile applies.
    TimePoint hold_end;       // See ExpectWaitingHolder.
    int running_count = 0;
    TimePoint rejection_end;
    TimePoint recovery_end;                          // Until then, kMaxWaitAfterRecovery applies.
    absl::flat_hash_map<pid_t, Duration> call_ends;  // When each thread's last system call ended.
    pid_t last_thread = 0;
    int repeat_count = 0;  // Further consecutive mutations of last_thread.
    std::optional<Duration> probe_start;

    bool IsDrained(TimePoint time) const;
    void RecordStart(TimePoint acquisition_time);
    Duration GetMaxWait(pid_t thread) const;
    void RecordAcquisition(pid_t thread);
    void RecordSlowRequest(TimePoint start_time, TimePoint end_time);
  };

  Queue* FindQueue(Fid lock);
  // When the call may have started to hold `lock`. A rename holds the rename lock while it waits for its directories.
  TimePoint GetAcquisitionTime(const Call& call, Fid lock);
  // Updates the estimate of how long `call` has waited for `lock`.
  void RecordWaiter(const Call& call, Fid lock, Queue& queue);
  void RecordBacklog(Duration age, TimePoint now);

  Function<Duration(pid_t thread)> get_thread_age_;
  Function<void(Fid lock)> start_probe_;
  absl::flat_hash_map<Fid, Queue> queues_;  // Only locks that a slow request held recently.
  Queue all_locks_;                         // Counts every slow request, shared or not.
  TimePoint next_sweep_time_;
  Duration backlog_age_{};
  TimePoint backlog_end_;
};

}  // namespace firn
