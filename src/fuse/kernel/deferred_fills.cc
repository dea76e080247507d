#include "fuse/kernel/deferred_fills.h"

#include <absl/cleanup/cleanup.h>

namespace firn {
namespace {

constexpr Duration kCheckInterval = 20ms;
constexpr Duration kProbeInterval = 500ms;
// A notification needs the page if it began before the wait, or if it raises the size within that page.
constexpr Duration kMaxNotificationTime = 500ms;
constexpr size_t kMaxRunningProbeCount = 16;

}  // namespace

bool DeferredFills::MayDeferFill(Fid fid) {
  const TimePoint* rejection_end = rejection_ends_.Find(fid);
  if (rejection_end != nullptr && GetNow() < *rejection_end) return false;
  if (waiting_fids_.size() <= kMaxFillCount && !page_cache_.MayHavePageWaiter(fid)) return true;
  RejectFills(fid);
  return false;
}

Task<bool> DeferredFills::WaitForRestore(Fid fid, PageCache::Fill fill, std::shared_ptr<TaskScope> restore,
                                         InodeLockMonitor& inode_locks) {
  waiting_fids_.insert(fid);
  page_cache_.SuspendFill(fid, fill);
  const absl::Cleanup end_wait = [&] {
    waiting_fids_.erase(waiting_fids_.find(fid));
    page_cache_.ResumeFill(fid, fill);
  };
  if (prober_.GetTaskCount() == 0) prober_.Spawn(ProbeInodeLocks(inode_locks));
  for (TimePoint idle_time = GetNow(); restore->GetTaskCount() > 0;) {
    if (!page_cache_.IsNotifying(fid)) idle_time = GetNow();
    if (GetNow() - idle_time >= kMaxNotificationTime) RejectFills(fid);
    if (!MayDeferFill(fid)) co_return false;
    co_await Sleep(kCheckInterval);
  }
  co_return true;
}

Task<> DeferredFills::ProbeInodeLocks(InodeLockMonitor& inode_locks) {
  for (co_await Sleep(kProbeInterval); !waiting_fids_.empty(); co_await Sleep(kProbeInterval)) {
    absl::btree_set<Fid> fids(waiting_fids_.begin(), waiting_fids_.end());
    for (const Fid fid : page_cache_.ListWritableFiles()) fids.insert(fid);
    TaskScope probes;
    for (const Fid fid : fids) {
      co_await probes.WaitUntilAtMost(kMaxRunningProbeCount - 1);
      probes.Spawn(ProbeInodeLock(fid, inode_locks));
    }
    co_await probes.WaitUntilAtMost(0);
  }
}

// The holder of a writable file's lock may be waiting for a page of any file.
Task<> DeferredFills::ProbeInodeLock(Fid fid, InodeLockMonitor& inode_locks) {
  if (!page_cache_.IsOpen(fid) || !co_await inode_locks.MayHaveBlockedHolder(fid)) co_return;
  const bool is_writable = page_cache_.HasWriter(fid);
  for (const Fid waiting_fid : waiting_fids_) {
    if (is_writable || waiting_fid == fid) RejectFills(waiting_fid);
  }
}

}  // namespace firn
