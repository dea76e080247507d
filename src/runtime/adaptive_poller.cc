#include "runtime/adaptive_poller.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <ctime>
#include <utility>

#include "runtime/machine_load.h"

namespace firn {
namespace {

// A thread polls only while its average wait is below the poll duration.
constexpr int kAverageWeight = 8;
constexpr Duration kMaxRecordedWait = 20ms;
// A thread with a shorter average wait counts as busy. See journal/main-job-tail.md.
constexpr Duration kMaxBusyWait = 150us;

// A longer sched_yield shows that the thread shares its core with a busy one. A sleeping thread preempts that one when
// it is woken and a polling thread does not, so polling is suspended once such yields have taken a tenth of the time,
// and 10 ms more. A single one must not suspend it: a thread that sleeps between events serves half as many.
constexpr Duration kMaxYieldDuration = 250us;
constexpr Duration kMaxRecordedYield = 4ms;
constexpr int kLostTimeFactor = 10;
constexpr Duration kMaxDebt = kLostTimeFactor * 10ms;
constexpr Duration kSuspension = 200ms;

// The shortest that Linux allows. See journal/request-path-variants.md.
constexpr Duration kTimeSlice = 100us;

// The first version of the kernel's sched_attr, which glibc declares only from 2.41.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime;
  uint64_t deadline;
  uint64_t period;
};

// A thread with a shorter time slice preempts others when it is woken, and gives up less in a yield. Its share of the
// CPU is unchanged, and it needs no privilege. Linux before 6.12 ignores it, and a failure costs only latency.
void ShortenTimeSlice() {
  thread_local bool is_shortened = false;
  if (std::exchange(is_shortened, true)) return;
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.size = sizeof attributes;
  attributes.runtime = kTimeSlice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

std::atomic<int> awake_thread_count = 0;

int GetMaxAwakeThreadCount() {
  static const int max_count = [] {
    cpu_set_t cores;
    return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) / 2 : CPU_SETSIZE;
  }();
  return max_count;
}

}  // namespace

TimePoint ReadMonotonicClock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

AdaptivePoller::AdaptivePoller(Duration max_poll_duration) : max_poll_duration_(max_poll_duration) {
  ShortenTimeSlice();
  OpenMachineLoad();  // While descriptors are available.
  AddAwakeThreads(1);
}

AdaptivePoller::~AdaptivePoller() { AddAwakeThreads(-1); }

// A thread that never polls mostly waits for the disk.
void AdaptivePoller::AddAwakeThreads(int count) const {
  if (max_poll_duration_ > 0s) awake_thread_count.fetch_add(count, std::memory_order_relaxed);
}

void AdaptivePoller::RunSleep(FunctionRef<void()> sleep) const {
  AddAwakeThreads(-1);
  sleep();
  AddAwakeThreads(1);
}

void AdaptivePoller::Wait(FunctionRef<bool()> is_ready, FunctionRef<void()> sleep) {
  const TimePoint start = ReadMonotonicClock();
  const bool should_poll = average_wait_ < max_poll_duration_ && start >= suspended_until_;
  if (!should_poll || !Poll(start, is_ready)) RunSleep(sleep);
  average_wait_ += (std::min(ReadMonotonicClock() - start, kMaxRecordedWait) - average_wait_) / kAverageWeight;
}

bool AdaptivePoller::PollUnlessSuspended(FunctionRef<bool()> is_ready) {
  const TimePoint start = ReadMonotonicClock();
  return start >= suspended_until_ && Poll(start, is_ready);
}

bool AdaptivePoller::Poll(TimePoint start, FunctionRef<bool()> is_ready) {
  for (TimePoint now = start; now < start + max_poll_duration_;) {
    if (is_ready()) return true;
    if (awake_thread_count.load(std::memory_order_relaxed) > GetMaxAwakeThreadCount()) return false;
    if (!IsLoadBelowPollingLimit(now, average_wait_ < kMaxBusyWait)) return false;
    const TimePoint previous = now;
    sched_yield();
    now = ReadMonotonicClock();
    if (now - previous <= kMaxYieldDuration) continue;
    debt_end_ = std::max(debt_end_, now) + kLostTimeFactor * std::min(now - previous, kMaxRecordedYield);
    if (debt_end_ > now + kMaxDebt) {
      suspended_until_ = now + kSuspension;
      debt_end_ = suspended_until_ + kMaxDebt;  // If the core is still shared, the first long yield suspends again.
    }
  }
  return false;
}

}  // namespace firn
