#pragma once

#include "client/client.h"
#include "fuse/handlers/request.h"
#include "fuse/kernel/dentry_mover.h"
#include "fuse/kernel/directory_uses.h"
#include "fuse/kernel/kernel_cache.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// A directory that was removed on another mount has no entries, as one that was removed on this mount.
template <typename Outcome>
Outcome MapRemovedParent(Outcome outcome) {
  return outcome.code() == pb::STALE ? Outcome(pb::NOT_FOUND) : std::move(outcome);
}

// What the request handlers of one mount share, and the replies that carry attributes.
struct MountContext {
  const ClusterConfig& config;
  std::filesystem::path mount_point;
  Client& client;
  NodeTable& nodes;
  KernelCache& kernel_cache;
  PageCache& page_cache;
  DentryMover dentry_mover{nodes};
  DirectoryUses directory_uses{nodes};

  // Must precede a reply with `inode`. If it has to wait, the leases may be revoked meanwhile, so it clears them.
  bool NeedsPreparation(const InodeInfo& inode, ReplyKind kind = ReplyKind::kLookup) {
    return page_cache.NeedsPreparation(inode.attributes, kind);
  }
  Task<Status> PrepareReply(InodeInfo& inode, ReplyKind kind, pid_t thread);

  // The reply must be sent without suspending.
  fuse_entry_param MakeEntry(const CallRecord& call, const EntryKey& key, const InodeInfo& inode);

  Task<> ReplyEntry(Request& request, EntryKey key, Result<InodeInfo> inode);
  // Shows `attributes` under a node of their own; see LookupGuard.
  void ReplyPlaceholder(Request& request, EntryKey key, const pb::Attributes& attributes);
  Task<> ReplyAttributes(Request& request, Node node, Result<InodeInfo> inode, ReplyKind kind);
};

}  // namespace firn
