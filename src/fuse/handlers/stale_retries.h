#pragma once

#include "client/client.h"
#include "client/expiring_map.h"
#include "fuse/handlers/request.h"

namespace firn {

// Another mount can replace a file between the lookup and the next request of one system call. After ESTALE the kernel
// repeats the call, but only once. So the lookups of that repetition hold the file open for a moment, which keeps its
// inode alive.
class StaleRetries {
 public:
  explicit StaleRetries(Client& client) : client_(client) {}

  // Replies to a request on an inode, and takes note of ESTALE.
  void Reply(Request& request, const Status& status);

  // The same for a request that only a call on a path makes. After a repeat, ENOENT takes the place of ESTALE.
  void ReplyToPathRequest(Request& request, const Status& status);

  bool IsRetrying(pid_t thread);

  // Client::LookupForTraversal.
  Task<Result<InodeInfo>> Lookup(const Request& request, Fid parent, std::string_view name);

 private:
  // Less than the time for which a release waits for a close.
  static constexpr Duration kRetryDuration = 500ms;
  static constexpr size_t kMaxThreadCount = 4096;

  Task<Result<InodeInfo>> LookupAndPin(const Caller& caller, Fid parent, std::string_view name);
  Task<> CloseLater(FileHandle handle);

  Client& client_;
  ExpiringMap<pid_t, TimePoint> retry_ends_{kMaxThreadCount, kRetryDuration};
  TaskScope pins_;
};

}  // namespace firn
