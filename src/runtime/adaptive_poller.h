#pragma once

#include "common/function.h"
#include "common/time.h"

namespace firn {

// CLOCK_BOOTTIME, which counts suspension. Reading it needs no system call.
TimePoint ReadMonotonicClock();

// Lets a thread poll briefly for work before it sleeps, which saves the wakeup. It polls only while the thread's
// waits are short on average and no other thread needs its core. The threads that have a poller also leave half of the
// process's cores free: one that is woken while all cores are occupied preempts another, often the busiest. See
// journal/event_loop.md.
class AdaptivePoller {
 public:
  explicit AdaptivePoller(Duration max_poll_duration);
  AdaptivePoller(const AdaptivePoller&) = delete;
  ~AdaptivePoller();

  // Returns once `is_ready` has returned true or `sleep` has returned.
  void Wait(FunctionRef<bool()> is_ready, FunctionRef<void()> sleep);

  // Polls however long the earlier waits were. Returns whether `is_ready` has returned true.
  bool PollUnlessSuspended(FunctionRef<bool()> is_ready);

  // Runs `sleep`, during which the thread does not count as occupying a core.
  void RunSleep(FunctionRef<void()> sleep) const;

 private:
  bool Poll(TimePoint start, FunctionRef<bool()> is_ready);

  void AddAwakeThreads(int count) const;

  const Duration max_poll_duration_;
  Duration average_wait_ = 10ms;
  TimePoint suspended_until_;
  TimePoint debt_end_;  // A leaky bucket of the time lost in yields: when it will be empty.
};

}  // namespace firn
