#pragma once

#include <linux/fuse.h>

#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/node_table.h"

namespace firn {

// Only uid 0 is privileged, but the kernel lets any thread with CAP_DAC_READ_SEARCH or CAP_DAC_OVERRIDE search a
// directory, and sends no request if the next name is cached. So this refuses such a thread's requests for everything
// below a directory that it may not search. See journal/bugs/capability-passes-private-directory.md.
class CapabilityGuard {
 public:
  // With `root_squash`, the kernel caches no name in such a directory.
  CapabilityGuard(const NodeTable& nodes, KernelCache& kernel_cache, bool root_squash)
      : nodes_(nodes), kernel_cache_(kernel_cache), root_squash_(root_squash) {}

  // For a request on `node`. Makes no system call for uid 0, and one for a thread without those capabilities.
  // Only a file needs `calls`.
  bool IsDenied(const fuse_ctx& caller, Node node, CallTable* calls = nullptr);
  // The same for a whole request. False for a lookup, which needs LookupHandler's reply, and for a request that can
  // belong to an open file.
  bool IsDenied(const fuse_in_header& header, CallTable& calls);

 private:
  const EntryKey* FindFileName(Fid fid, pid_t thread, CallTable* calls);

  const NodeTable& nodes_;
  KernelCache& kernel_cache_;
  const bool root_squash_;
};

}  // namespace firn
