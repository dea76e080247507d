#pragma once

#include <sys/types.h>

#include <string>
#include <tuple>
#include <vector>

#include "client/expiring_map.h"

namespace firn {

// The supplementary groups in the text of /proc/PID/status, or kUnknownGroups if `status` is empty.
std::vector<uint32_t> ParseGroups(const std::string& status);

// The supplementary groups of callers, which a FUSE request does not carry. A result is at most 1 s old. /proc is read
// once for each thread, and then once a second for each process; for a thread that can call setgroups, each time. See
// journal/caller-inspection.md.
class GroupCache {
 public:
  // The last read for one thread.
  struct ThreadEntry {
    std::pair<uid_t, gid_t> identity;
    std::vector<uint32_t> groups;
    TimePoint expiry;
    pid_t process = 0;
    TimePoint sharing_expiry;  // Until then, a read for another thread of `process` can confirm `groups`.
  };

  // kUnknownGroups alone if /proc does not show `thread`, which must be waiting for a reply.
  const std::vector<uint32_t>& GetGroups(pid_t thread, uid_t uid, gid_t gid, ThreadEntry& entry);

 private:
  static constexpr Duration kLifetime = 1s;
  static constexpr size_t kMaxProcessCount = 16384;

  ExpiringMap<std::tuple<pid_t, uid_t, gid_t>, std::vector<uint32_t>> process_groups_{kMaxProcessCount, kLifetime};
};

}  // namespace firn
