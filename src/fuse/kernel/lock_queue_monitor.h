#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include "common/function.h"
#include "common/ids.h"
#include "fuse/callers/thread_status.h"
#include "io/task_scope.h"

namespace firn {

class StateArchive;

// How a request holds the kernel locks of its system call.
enum class LockMode {
  kShared,        // Or not at all. The kernel admits all shared waiters at once, so they form no queue.
  kLookup,        // A lookup, whose mode depends on its system call.
  kSerialLookup,  // The same, but it is exclusive in any case; see SerialLookups.
  kCheck,         // The same for a GETATTR, which can be the permission check of a change.
  kExclusive,     // The request takes as long as the cluster's latency.
  kTransfer,      // An exclusive request that takes as long as its data needs: a write, a writeback or an fsync.
};

// Bounds how long a system call can queue on a kernel lock, where the mount sees no request. While slow requests hold a
// lock, a probe joins its queue once a second. The lock is first-in first-out, so no call has waited since before the
// start of the last probe that has passed. Once that is kMaxWait ago, the holders share kOverdueBudget, and then fail
// unsent until the queue has drained. See journal/lock-queues.md.
class LockQueueMonitor {
 public:
  // A lock is named by its inode's FID, or is the mount's lock for renames between directories.
  static constexpr Fid kRenameLock = 0;
  static constexpr Duration kProbeInterval = 1s;
  static constexpr Duration kMaxWait = 9s;
  static constexpr Duration kOverdueBudget = 3s;

  // A running request.
  struct Holder {
    absl::InlinedVector<Fid, 3> locks;
    LockMode mode = LockMode::kShared;
    pid_t thread = 0;
    TimePoint start_time;
    size_t index = 0;  // In `holders_`.

    bool IsExclusive() const {
      return mode != LockMode::kShared && mode != LockMode::kLookup && mode != LockMode::kCheck;
    }
    bool NeedsInspection() const {
      return mode == LockMode::kLookup || mode == LockMode::kSerialLookup || mode == LockMode::kCheck;
    }
    // Resolves the modes that need it.
    void SetSystemCall(const SystemCall& call);
  };

  // `probe` returns true once the calls that wait for `lock` have had it, or false if it cannot reach the lock.
  // `read_call` does not wait for `thread` to sleep. `find_parent` knows only directories other than the root.
  LockQueueMonitor(Function<Task<bool>(Fid lock)> probe, Function<SystemCall(pid_t thread)> read_call,
                   Function<std::optional<Fid>(Fid directory)> find_parent)
      : probe_(std::move(probe)), read_call_(std::move(read_call)), find_parent_(std::move(find_parent)) {}

  // Whether a lookup in `parent` may be part of a long queue, so that its mode must be known before BeginRequest.
  bool MayHaveLongQueue(Fid parent) const;
  // Returns false if the request is to fail. `pause` is the time since its thread's last reply. EndRequest follows in
  // either case.
  bool BeginRequest(Holder& holder, Duration pause);
  void EndRequest(Holder& holder, bool has_failed);

  // A call has held `lock` since `start_time`, and may hold it without a request.
  void RecordHolder(Fid lock, TimePoint start_time);
  // A call that began at `start_time` may be about to wait for `lock`.
  void RecordWaiter(Fid lock, TimePoint start_time);
  // The kernel will repeat the call that holds `lock`, which thus joins the queue again.
  void RecordRetry(Fid lock);
  // The holders of `lock` have used up their time without requests.
  void ExhaustBudget(Fid lock);

  // An upper and a lower bound on the longest wait for `lock`. Both are 0 unless slow requests hold it.
  Duration GetMaxWait(Fid lock) const;
  Duration GetProbeAge(Fid lock) const;
  // When the oldest call in any queue may have begun, or kNoDeadline without a queue.
  TimePoint GetOldestWaitStart() const;
  // Each rename in a queue can wait for another directory, and so for any request. This is when the oldest may have
  // begun, or kNoDeadline without such a queue.
  TimePoint GetRenameWaitStart() const;
  // An rmdir holds the parent's lock while it waits for `lock`. This is when the oldest call that waits for such an
  // ancestor may have begun, or kNoDeadline without a queue.
  TimePoint GetAncestorWaitStart(Fid lock);
  // Whether the queue of renames is so old that no request may take long.
  bool IsDrainingAllQueues() const { return GetNow() < global_drain_end_; }

  // How long calls may have queued behind recent slow requests. The mount's requests carry this age, so that a queue
  // on a kernel lock waits for a shard's backlog once, and not once for each call. All requests do, because the
  // lookups of a rename hold the rename lock but look like any others.
  Duration GetBacklogAge() const { return GetNow() < backlog_end_ ? backlog_age_ : Duration::zero(); }

  void Transfer(StateArchive& archive);

 private:
  struct Queue {
    TimePoint wait_start;       // No waiting call began before this.
    TimePoint next_wait_start;  // Replaces it when the running probe passes.
    TimePoint probe_start = kNoDeadline;
    TimePoint hold_time;  // When a slow holder was last seen.
    Duration used_budget{};
    bool is_draining = false;
    uint64_t request_count = 0;
  };

  Queue* FindQueue(Fid lock);
  Queue& GetOrCreateQueue(Fid lock, TimePoint start_time);
  Task<bool> ProbeQueue(Fid lock, const Queue& queue);
  Task<> WatchQueue(Fid lock, Queue& queue);
  Task<> SampleHolders();
  // A rename holds the rename lock without a request while it waits for any of the other locks.
  void LinkQueuesToRenameLock();
  // The parent of `lock`, and its further ancestors for as long as their child's probe is blocked.
  absl::InlinedVector<Fid, 2> ListDependentLocks(Fid lock);
  void RecordBacklog(Duration age);

  Function<Task<bool>(Fid lock)> probe_;
  Function<SystemCall(pid_t thread)> read_call_;
  Function<std::optional<Fid>(Fid directory)> find_parent_;
  std::vector<Holder*> holders_;
  absl::node_hash_map<Fid, Queue> queues_;  // Only locks that a slow request has held recently.
  bool has_slow_request_ = false;           // Since the last sample.
  TimePoint global_drain_end_;
  Duration backlog_age_{};
  TimePoint backlog_end_;
  TaskScope watchers_;
  TaskScope sampler_;
};

}  // namespace firn
