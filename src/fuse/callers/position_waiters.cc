#include "fuse/callers/position_waiters.h"

#include <sys/syscall.h>

#include <absl/cleanup/cleanup.h>

#include "fuse/callers/blocked_calls.h"

namespace firn {
namespace {

constexpr Duration kSearchInterval = 5s;

}  // namespace

Task<> PositionWaiters::WaitForWaiter(Fid fid) {
  ++reader_count_;
  const absl::Cleanup end_wait = [this] { --reader_count_; };
  if (search_.GetTaskCount() == 0) search_.Spawn(SearchWhileNeeded());
  while (!found_fids_.contains(fid)) co_await search_ended_.Wait();
}

Task<> PositionWaiters::SearchWhileNeeded() {
  while (true) {
    co_await Sleep(kSearchInterval);
    found_fids_.clear();
    if (reader_count_ == 0) co_return;
    for (const BlockedCall& blocked : co_await ListAllBlockedCalls(mount_point_)) {
      if (blocked.fid != 0 && blocked.call.number == SYS_lseek) found_fids_.insert(blocked.fid);
    }
    search_ended_.NotifyAll();
  }
}

}  // namespace firn
