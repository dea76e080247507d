#include "fuse/callers/position_waiters.h"

#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>

#include "fuse/callers/blocked_calls.h"

namespace firn {
namespace {

constexpr Duration kSearchInterval = 5s;
// An overlay shows the file with another device, and may put its layer into the top bits. A false match only stops a
// reader.
constexpr uint64_t kInodeMask = UINT64_MAX >> 8;

}  // namespace

Task<> PositionWaiters::WaitForWaiter(Fid fid) {
  ++reader_count_;
  const absl::Cleanup end_wait = [this] { --reader_count_; };
  if (search_.GetTaskCount() == 0) search_.Spawn(SearchWhileNeeded());
  while (!found_inodes_.contains(fid & kInodeMask)) co_await search_ended_.Wait();
}

Task<> PositionWaiters::SearchWhileNeeded() {
  while (true) {
    co_await Sleep(kSearchInterval);
    found_inodes_.clear();
    if (reader_count_ == 0) co_return;
    for (const BlockedCall& blocked : co_await ListAllBlockedCalls(mount_point_)) {
      if (blocked.call.number != SYS_lseek) continue;
      const uint64_t inode = co_await FindInodeNumber(blocked.thread, blocked.call.arguments[0]);
      found_inodes_.insert(inode & kInodeMask);
    }
    search_ended_.NotifyAll();
  }
}

}  // namespace firn
