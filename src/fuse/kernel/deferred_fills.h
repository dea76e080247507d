#pragma once

#include <memory>

#include <absl/container/btree_set.h>

#include "client/expiring_map.h"
#include "fuse/kernel/inode_lock_monitor.h"
#include "fuse/kernel/page_cache.h"

namespace firn {

// Lets a page fill wait for a restore for as long as only readers can be waiting for its page. Any other waiter is
// known to PageCache, or holds the lock of an inode without a request: that of the released file, or that of a file
// which is being written from a mapping of it. Probes find those holders. See journal/bug-hidden-page-faults.md.
class DeferredFills {
 public:
  explicit DeferredFills(PageCache& page_cache) : page_cache_(page_cache) {}

  bool MayDeferFill(Fid fid);
  // Returns true when `restore` has no task left, or false as soon as the fill must end.
  Task<bool> WaitForRestore(Fid fid, PageCache::Fill fill, std::shared_ptr<TaskScope> restore,
                            InodeLockMonitor& inode_locks);

 private:
  // A fill may be a background request, and the kernel limits their number.
  static constexpr size_t kMaxFillCount = 512;
  // The kernel repeats a failed fill of a page fault with the address space locked, and that one must not wait.
  static constexpr Duration kRejectionDuration = 2s;

  void RejectFills(Fid fid) { rejection_ends_.Update(fid) = GetNow() + kRejectionDuration; }
  Task<> ProbeInodeLocks(InodeLockMonitor& inode_locks);
  Task<> ProbeInodeLock(Fid fid, InodeLockMonitor& inode_locks);

  PageCache& page_cache_;
  absl::btree_multiset<Fid> waiting_fids_;
  ExpiringMap<Fid, TimePoint> rejection_ends_{kMaxFillCount, kRejectionDuration};
  TaskScope prober_;
};

}  // namespace firn
