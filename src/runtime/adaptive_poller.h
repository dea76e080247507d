#pragma once

#include "common/function.h"
#include "common/time.h"

namespace firn {

// CLOCK_BOOTTIME, which counts suspension. Reading it needs no system call.
TimePoint ReadMonotonicClock();

// Lets a thread poll briefly for work before it sleeps, which saves the wakeup. It polls only while the thread's
// waits are short on average and no other thread needs its core. See journal/event_loop.md.
class AdaptivePoller {
 public:
  explicit AdaptivePoller(Duration max_poll_duration) : max_poll_duration_(max_poll_duration) {}

  // Returns once `is_ready` has returned true or `sleep` has returned.
  void Wait(FunctionRef<bool()> is_ready, FunctionRef<void()> sleep);

  // Polls however long the earlier waits were. Returns whether `is_ready` has returned true.
  bool PollUnlessSuspended(FunctionRef<bool()> is_ready);

 private:
  bool Poll(TimePoint start, FunctionRef<bool()> is_ready);

  const Duration max_poll_duration_;
  Duration average_wait_ = 10ms;
  TimePoint suspended_until_;
  TimePoint debt_end_;  // A leaky bucket of the time lost in yields: when it will be empty.
};

}  // namespace firn
