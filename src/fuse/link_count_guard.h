#pragma once

#include <sys/types.h>

#include "client/expiring_map.h"
#include "fuse/reply_monitor.h"
#include "proto/meta.pb.h"

namespace firn {

// After an unlink or a rename over a file, the kernel subtracts 1 from the link count that it has at that moment, and
// it refuses to link a file whose count is 0. This class keeps that count from being too low.
class LinkCountGuard {
 public:
  explicit LinkCountGuard(ReplyMonitor& replies) : replies_(replies) {}

  // These bracket the request. `link_count` is the one that the kernel has.
  void BeginRemoval(Fid fid, pid_t thread, uint32_t link_count);
  void EndRemoval(Fid fid);

  // Whether a reply to `thread` must wait, because the kernel may yet subtract from a count that is already lowered.
  bool MustWait(const pb::Attributes& attributes, pid_t thread);
  Task<> WaitForRemoval(Fid fid, TimePoint deadline);

  // Whether the kernel's count may stay 0 despite the reply to a lookup that began at `start_time`. The kernel ignores
  // the attributes of a lookup that overlaps a removal, and another mount may have added a link during that removal.
  bool MayStayZero(Fid fid, pid_t thread, TimePoint start_time);

 private:
  static constexpr size_t kMaxRemovalCount = 4096;
  // Longer than a request lasts.
  static constexpr Duration kRetention = 30s;

  struct Removal {
    pid_t thread = 0;
    uint32_t link_count = 0;
    TimePoint reply_time = kNoDeadline;
    bool is_processed = false;
  };

  ReplyMonitor& replies_;
  ExpiringMap<Fid, Removal> removals_{kMaxRemovalCount, kRetention};  // The kernel runs one at a time for each inode.
  Notifier removal_ended_;
};

}  // namespace firn
