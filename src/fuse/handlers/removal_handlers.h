#pragma once

#include <absl/functional/function_ref.h>

#include "fuse/handlers/inode_replier.h"
#include "fuse/kernel/lookup_guard.h"

namespace firn {

// Serves the requests that remove a name: unlink, rmdir and rename. The parameters are those of fuse_lowlevel_ops.
//
// Such a call holds the lock that the invalidation of its dentries needs, so other threads would find a cached name
// after the change has committed. Its first request therefore fails with ESTALE. The kernel then repeats the call with
// new lookups, whose replies end the caching. See journal/directory-nodes.md.
class RemovalHandlers {
 public:
  RemovalHandlers(Client& client, NodeTable& nodes, KernelCache& kernel_cache, LookupGuard& guard)
      : client_(client), nodes_(nodes), kernel_cache_(kernel_cache), guard_(guard) {}

  Task<> Remove(fuse_req_t handle, EntryKey key, bool is_directory);
  Task<> Rename(fuse_req_t handle, EntryKey source, EntryKey target, unsigned flags);

 private:
  using Change = CallRecord::Change;

  // Calls `send_mutation` once the kernel caches none of the names of `change`, and replies.
  Task<> Apply(Request& request, Change change, absl::FunctionRef<Task<Status>()> send_mutation);
  // For the kernel's last attempt of a rename whose target is no longer the directory that its lookup returned.
  Task<Status> RenameOverChangedDirectory(Request& request, const CallRecord::Attempt& attempt, TimePoint deadline,
                                          absl::FunctionRef<Task<Status>()> send_mutation);
  bool NeedsNewLookups(const CallRecord& call, const Change& change) const;
  static void RequestRetry(Request& request, Change change);
  Task<Status> RemoveDirectory(Request& request, Fid parent, std::string name);

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  LookupGuard& guard_;
};

}  // namespace firn
