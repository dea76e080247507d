#pragma once

#include "client/client.h"
#include "fuse/dentry_tracker.h"
#include "fuse/kernel_cache.h"
#include "fuse/page_cache.h"
#include "fuse/request.h"
#include "fuse/stale_retries.h"
#include "fuse/thread_status.h"

namespace firn {

// What the request handlers of one mount share, and the replies that carry attributes.
struct MountContext {
  const ClusterConfig& config;
  Client& client;
  KernelCache& kernel_cache;
  PageCache& page_cache;
  LockQueueMonitor lock_queues{GetThreadAge};
  StaleRetries stale_retries{client};
  DentryTracker dentries;

  // Must precede a reply with `inode`. If it has to wait, the leases may be revoked meanwhile, so it clears them.
  Task<> PrepareReply(InodeInfo& inode);

  // Follows KernelCache::BeginReply, unless `inode` has no lease. The reply must be sent without suspending.
  fuse_entry_param MakeEntry(Fid parent, std::string_view name, const InodeInfo& inode, pid_t thread = 0);

  Task<> ReplyEntry(Request& request, Fid parent, std::string_view name, Result<InodeInfo> inode);
  // Shows `attributes` as the inode `placeholder`, which the kernel may not cache; see DentryTracker.
  static void ReplyPlaceholder(Request& request, Fid placeholder, const pb::Attributes& attributes);
  Task<> ReplyAttributes(Request& request, Result<InodeInfo> inode);
};

}  // namespace firn
