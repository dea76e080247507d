#pragma once

#include "fuse/handlers/inode_replier.h"
#include "fuse/handlers/path_prefetcher.h"
#include "fuse/kernel/lookup_guard.h"
#include "fuse/kernel/serial_lookups.h"
#include "fuse/kernel/submounts.h"

namespace firn {

// Serves lookup requests. The parameters are those of fuse_lowlevel_ops.
class LookupHandler {
 public:
  LookupHandler(Client& client, NodeTable& nodes, KernelCache& kernel_cache, DirectoryFollower& follower,
                const PermissionRefresher& refresher, const InodeCollector& collector, LookupGuard& guard,
                PathPrefetcher& prefetcher, InodeReplier& replier)
      : client_(client),
        nodes_(nodes),
        kernel_cache_(kernel_cache),
        follower_(follower),
        refresher_(refresher),
        collector_(collector),
        guard_(guard),
        prefetcher_(prefetcher),
        replier_(replier) {}

  Task<> Lookup(fuse_req_t handle, EntryKey key);

  Task<> ReadSymlink(fuse_req_t handle, Fid fid);

  // Serves the open of a placeholder, whose kernel inode would have a page cache of its own. The retry gets the file.
  Task<> RefuseOpen(fuse_req_t handle, Fid fid);

  void Transfer(auto& archive) { archive(symlink_targets_); }

 private:
  static constexpr size_t kMaxSymlinkTargetCount = 1024;

  Task<> LookupOwnDirectory(Request& request, EntryKey key);
  Task<> LookupForRefresher(Request& request, EntryKey key, Node node);
  // Another mount can replace a file between the lookup and the next request of one call, and the kernel retries only
  // once. So the lookups of that retry hold the file open for a moment, which keeps its inode alive. Of a symbolic
  // link they keep the target. See also CallRecord::BeginXattrRetry.
  Task<Result<InodeInfo>> LookupAndPin(Request& request, Fid parent, std::string_view name);
  // An unlink or a rename would wait for the lock of the file `fid` with its directory locked. A placeholder has a lock
  // of its own, so the file's writers go on undisturbed.
  Task<bool> ShouldBypassInodeLock(Request& request, const EntryKey& key, Fid fid);
  Task<> CloseAfterRetry(FileHandle handle, std::shared_ptr<const CallRecord> call);
  Task<> ReplyError(Request& request, EntryKey key, Status status);

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  DirectoryFollower& follower_;
  const PermissionRefresher& refresher_;
  const InodeCollector& collector_;
  LookupGuard& guard_;
  PathPrefetcher& prefetcher_;
  InodeReplier& replier_;
  Submounts submounts_;
  SerialLookups serial_lookups_;
  ExpiringMap<Fid, std::string> symlink_targets_{kMaxSymlinkTargetCount, kRequestTimeout};
  TaskScope pins_;
};

}  // namespace firn
