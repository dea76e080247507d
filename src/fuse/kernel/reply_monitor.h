#pragma once

#include <sys/types.h>

#include <list>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/function.h"
#include "common/ids.h"
#include "io/task_scope.h"

namespace firn {

// The kernel processes a reply in the thread that made the request, and starts the reply's timeouts only then. A thread
// that gets no CPU can thus cache a name or attributes after their invalidation, or beyond their lease. This class
// confirms that each reply with a timeout was processed within kLeaseMargin, and invalidates the others once their
// threads have run. See journal/kernel-caching.md.
class ReplyMonitor {
 public:
  // What one reply lets the kernel cache.
  struct Grants {
    absl::InlinedVector<Fid, 1> attributes;
    std::vector<std::pair<Fid, std::string>> entries;
  };

  // `get_cpu_ticks` is as GetCpuTicksIfRunnable.
  ReplyMonitor(Function<Task<std::optional<uint64_t>>(pid_t)> get_cpu_ticks, Function<Task<>(Grants)> invalidate)
      : get_cpu_ticks_(std::move(get_cpu_ticks)), invalidate_(std::move(invalidate)) {}

  // Takes note of a reply that is about to be sent. The result is valid until the next call or suspension.
  Grants& AddReply(pid_t thread);

  // Waits until no late reply can cache the attributes or a child of an inode in [first_fid, last_fid].
  Task<> WaitForLateReplies(Fid first_fid, Fid last_fid, TimePoint deadline);

  // Waits until no thread other than `thread` has an unprocessed reply that grants the dentry `key`. Returns
  // false at `deadline`.
  Task<bool> WaitForRepliesOfOthers(std::pair<Fid, std::string> key, pid_t thread, TimePoint deadline);

 private:
  struct Reply {
    TimePoint send_time;
    Grants grants;
    bool is_probed = false;
  };

  bool HasLateReply(Fid first_fid, Fid last_fid) const;
  Task<> ProbeOldReplies();
  Task<bool> WaitUntilThreadHasRun(pid_t thread, TimePoint deadline);
  Task<> ProbeThread(pid_t thread, TimePoint send_time);
  // For a reply that the kernel has processed by now.
  void ConfirmReply(Reply& reply);
  Task<> InvalidateGrants(Grants grants);

  Function<Task<std::optional<uint64_t>>(pid_t)> get_cpu_ticks_;
  Function<Task<>(Grants)> invalidate_;
  absl::flat_hash_map<pid_t, Reply> unconfirmed_replies_;
  std::list<Grants> invalidating_grants_;
  Notifier invalidated_;
  TaskScope tasks_;
  TaskScope timer_;
};

}  // namespace firn
