#pragma once

#include <absl/container/flat_hash_set.h>
#include <boost/intrusive/list.hpp>

#include "common/function.h"
#include "common/time.h"

namespace firn {

class StateArchive;

// Bounds the sum of a call's waits in an outage, whichever kernel locks it waits for. A call waits for long only while
// some request of the mount is stalled. Stalls that overlap or follow each other closely form an episode, whose
// requests share one deadline. After it, the requests that would stall again fail at once, until all queues in the
// kernel have drained. See journal/outage-budget.md.
class OutageBudget {
 public:
  // From the start of an episode until its shared deadline.
  static constexpr Duration kSharedTimeout = 17s;
  // Lets a request to a healthy shard succeed at any point of an episode.
  static constexpr Duration kMinTimeout = 3s;

  // A running request.
  struct Entry : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t key = 0;  // Equal for requests of one kind on one inode or name.
    TimePoint start_time;
    TimePoint deadline;
    Duration pause{};  // Since the previous reply to its thread.
  };

  // `get_recovery_time` tells when a shard has last answered after a silence. After `fail_silent_shards`, the requests
  // that begin at once fail if their shard is out of reach. See LockQueueMonitor for `get_oldest_wait_start`.
  OutageBudget(Function<TimePoint()> get_recovery_time, Function<void()> fail_silent_shards,
               Function<TimePoint()> get_oldest_wait_start)
      : get_recovery_time_(std::move(get_recovery_time)),
        fail_silent_shards_(std::move(fail_silent_shards)),
        get_oldest_wait_start_(std::move(get_oldest_wait_start)) {}

  // Returns what is left of `timeout`. With 0, the request may use only the client's caches.
  Duration BeginRequest(Entry& entry, Duration timeout);
  // `has_timed_out` is whether the request fails for lack of an answer.
  void EndRequest(Entry& entry, bool has_timed_out);

  // The mount has held back new requests since `start_time`, so that time has drained no queue.
  void ExcludePause(TimePoint start_time);
  void Transfer(StateArchive& archive);

 private:
  // Whether the episode has had a stall so recently that its waiters cannot have drained.
  bool IsStalled(TimePoint time) const;
  bool IsInEpisode();

  Function<TimePoint()> get_recovery_time_;
  Function<void()> fail_silent_shards_;
  Function<TimePoint()> get_oldest_wait_start_;
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries_;
  TimePoint start_time_ = kNoDeadline;  // Of the episode, if there is one.
  TimePoint stall_end_;                 // Of its latest stall.
  TimePoint drain_end_;                 // A request that begins before this continues it.
  TimePoint previous_end_;              // Of the previous episode.
  absl::flat_hash_set<uint64_t> stalled_keys_;
};

}  // namespace firn
