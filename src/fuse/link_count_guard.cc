#include "fuse/link_count_guard.h"

#include "client/types.h"

namespace firn {

void LinkCountGuard::BeginRemoval(Fid fid, pid_t thread, uint32_t link_count) {
  removals_.Update(fid) = {.thread = thread, .link_count = link_count};
}

void LinkCountGuard::EndRemoval(Fid fid) {
  if (Removal* removal = removals_.Find(fid)) removal->reply_time = GetNow();
  removal_ended_.NotifyAll();
}

bool LinkCountGuard::MustWait(const pb::Attributes& attributes, pid_t thread) {
  const Removal* removal = removals_.Find(attributes.fid());
  return removal != nullptr && !removal->is_processed && removal->thread != thread && attributes.link_count() > 0;
}

// A later removal does not matter, because the attributes that wait here are from before it.
Task<> LinkCountGuard::WaitForRemoval(Fid fid, TimePoint deadline) {
  const pid_t thread = removals_.Find(fid)->thread;
  const auto find_removal = [&] {
    Removal* removal = removals_.Find(fid);
    return removal != nullptr && removal->thread == thread ? removal : nullptr;
  };
  while (find_removal() != nullptr && find_removal()->reply_time == kNoDeadline) {
    if (!co_await removal_ended_.Wait(deadline)) co_return;
  }
  if (find_removal() == nullptr) co_return;
  const TimePoint reply_time = find_removal()->reply_time;
  const bool is_processed = co_await replies_.WaitUntilThreadHasRun(thread, deadline);
  if (find_removal() != nullptr && find_removal()->reply_time == reply_time)
    find_removal()->is_processed = is_processed;
}

bool LinkCountGuard::MayStayZero(Fid fid, pid_t thread, TimePoint start_time) {
  const Removal* removal = removals_.Find(fid);
  return removal != nullptr && removal->link_count == 1 && removal->thread != thread &&
         start_time - kLeaseMargin < removal->reply_time;
}

}  // namespace firn
