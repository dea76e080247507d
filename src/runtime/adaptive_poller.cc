#include "runtime/adaptive_poller.h"

#include <sched.h>

#include <algorithm>
#include <ctime>

namespace firn {
namespace {

// A thread polls only while its average wait is below this multiple of the poll duration.
constexpr int kMaxAverageWaitFactor = 4;
constexpr int kAverageWeight = 8;
constexpr Duration kMaxRecordedWait = 20ms;

// A longer sched_yield shows that the thread shares its core with a busy one. A sleeping thread preempts that one when
// it is woken and a polling thread does not, so polling is suspended for a multiple of the lost time.
constexpr Duration kMaxYieldDuration = 250us;
constexpr int kSuspensionFactor = 100;
constexpr Duration kMaxSuspension = 1s;

}  // namespace

TimePoint ReadMonotonicClock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

void AdaptivePoller::Wait(FunctionRef<bool()> is_ready, FunctionRef<void()> sleep) {
  const TimePoint start = ReadMonotonicClock();
  const bool should_poll = average_wait_ < kMaxAverageWaitFactor * max_poll_duration_ && start >= suspended_until_;
  if (!should_poll || !Poll(start, is_ready)) sleep();
  average_wait_ += (std::min(ReadMonotonicClock() - start, kMaxRecordedWait) - average_wait_) / kAverageWeight;
}

bool AdaptivePoller::PollUnlessSuspended(FunctionRef<bool()> is_ready) {
  const TimePoint start = ReadMonotonicClock();
  return start >= suspended_until_ && Poll(start, is_ready);
}

bool AdaptivePoller::Poll(TimePoint start, FunctionRef<bool()> is_ready) {
  for (TimePoint now = start; now < start + max_poll_duration_;) {
    if (is_ready()) return true;
    const TimePoint previous = now;
    sched_yield();
    now = ReadMonotonicClock();
    if (now - previous > kMaxYieldDuration) {
      suspended_until_ = now + std::min(kSuspensionFactor * (now - previous), kMaxSuspension);
    }
  }
  return false;
}

}  // namespace firn
