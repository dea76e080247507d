#include "runtime/output_thread.h"

#include <sched.h>

#include "runtime/adaptive_poller.h"
#include "runtime/loop_thread.h"
#include "runtime/machine_load.h"

namespace firn {
namespace {

// A wakeup costs its caller 5 to 20 us, so at this interval the loop spends about a tenth of its time on them.
constexpr Duration kMaxAverageInterval = 100us;
constexpr Duration kMaxRecordedInterval = 1ms;
constexpr int kAverageWeight = 64;
// On a machine without a free core the thread sleeps again at once.
constexpr Duration kMinWakeupInterval = 2ms;

thread_local OutputThread* current_output_thread = nullptr;

}  // namespace

OutputThread::OutputThread() {
  FIRN_CHECK(std::exchange(current_output_thread, this) == nullptr, "this thread already has an OutputThread");
}

OutputThread::~OutputThread() {
  Drain();
  is_stopping_ = true;
  Wake();
  if (thread_.joinable()) thread_.join();
  current_output_thread = nullptr;
}

OutputThread* OutputThread::GetCurrent() { return current_output_thread; }

void OutputThread::Drain() {
  if (const OutputThread* output = GetCurrent()) output->WaitUntilCompleted(output->state_ & ~kSleeping);
}

bool OutputThread::ShouldOffload() {
  const TimePoint now = ReadMonotonicClock();
  const Duration interval = std::min(now - std::exchange(last_output_time_, now), kMaxRecordedInterval);
  average_interval_ += (interval - average_interval_) / kAverageWeight;
  if (average_interval_ > kMaxAverageInterval) return false;
  if ((state_.load(std::memory_order_relaxed) & kSleeping) == 0) return true;
  if (now >= next_wakeup_time_) {
    next_wakeup_time_ = now + kMinWakeupInterval;
    Wake();
    if (!thread_.joinable()) thread_ = StartThread("firn-output", [this] { RunJobs(); });
  }
  return false;
}

void OutputThread::Submit(Function<void()> job) {
  uint64_t count = state_ & ~kSleeping;
  if (count >= kCapacity) WaitUntilCompleted(count - kCapacity + 1);
  Function<void()>& slot = jobs_[count % kCapacity];
  slot = std::move(job);
  if (!state_.compare_exchange_strong(count, count + 1)) std::exchange(slot, nullptr)();
}

void OutputThread::Wake() {
  state_ &= ~kSleeping;
  state_.notify_one();
}

void OutputThread::WaitUntilCompleted(uint64_t count) const {
  while (completed_count_ < count) sched_yield();
  DiscardClockReading();
}

void OutputThread::RunJobs() {
  RaisePollingLimit();
  AdaptivePoller poller(LoopOptions::GetDefaultPollDuration());
  for (uint64_t count = 0; !is_stopping_;) {
    if ((state_ & ~kSleeping) > count) {
      jobs_[count % kCapacity]();
      completed_count_ = ++count;
    } else if (!poller.PollUnlessSuspended([&] { return state_ != count; }) || (state_ & kSleeping) != 0) {
      uint64_t expected = count;
      state_.compare_exchange_strong(expected, count | kSleeping);
      if (!is_stopping_) poller.RunSleep([&] { state_.wait(count | kSleeping); });
    }
  }
}

}  // namespace firn
