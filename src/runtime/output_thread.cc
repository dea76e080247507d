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
  WakeOwnThread();
  if (thread_.joinable()) thread_.join();
  current_output_thread = nullptr;
}

OutputThread* OutputThread::GetCurrent() { return current_output_thread; }

void OutputThread::Drain() {
  if (OutputThread* output = GetCurrent()) output->RunJobsUntil(output->submitted_count_);
}

bool OutputThread::ShouldOffload() {
  const TimePoint now = ReadMonotonicClock();
  const Duration interval = std::min(now - std::exchange(last_output_time_, now), kMaxRecordedInterval);
  average_interval_ += (interval - average_interval_) / kAverageWeight;
  if (average_interval_ > kMaxAverageInterval) return false;
  if (awake_thread_count_.load(std::memory_order_relaxed) > 0) return true;
  if (!has_helpers_ && now >= next_wakeup_time_) {
    next_wakeup_time_ = now + kMinWakeupInterval;
    WakeOwnThread();
    if (!thread_.joinable()) thread_ = StartThread("firn-output", [this] { RunOwnThread(); });
  }
  return false;
}

void OutputThread::Submit(Function<void()> job) {
  const uint64_t count = submitted_count_.load(std::memory_order_relaxed);
  if (count >= kCapacity) RunJobsUntil(count - kCapacity + 1);
  jobs_[count % kCapacity] = std::move(job);
  submitted_count_ = count + 1;
  // EndHelping changes and reads these in the opposite order, so at least one side runs the job.
  if (awake_thread_count_ == 0) RunJobsUntil(count + 1);
}

void OutputThread::EndHelping() {
  if (--awake_thread_count_ == 0) RunJobsUntil(submitted_count_);
}

bool OutputThread::RunNextJob() {
  if (!HasReadyJob() || is_job_running_.exchange(true)) return false;
  const uint64_t count = completed_count_;
  const bool has_job = count < submitted_count_;
  if (has_job) {
    jobs_[count % kCapacity]();
    completed_count_ = count + 1;
  }
  is_job_running_ = false;
  return has_job;
}

void OutputThread::WakeOwnThread() {
  is_wakeup_requested_ = true;
  is_wakeup_requested_.notify_one();
}

// The other threads may have lost their cores.
void OutputThread::RunJobsUntil(uint64_t completed_count) {
  while (completed_count_ < completed_count) {
    if (!RunNextJob()) sched_yield();
  }
  DiscardClockReading();  // Another thread may have run the jobs after the last reading.
}

void OutputThread::RunOwnThread() {
  RaisePollingLimit();
  AdaptivePoller poller(LoopOptions::GetDefaultPollDuration());
  while (true) {
    poller.RunSleep([this] { is_wakeup_requested_.wait(false); });
    is_wakeup_requested_ = false;
    if (is_stopping_) return;
    BeginHelping();
    while (!has_helpers_ && (RunNextJob() || poller.PollUnlessSuspended([this] { return HasReadyJob(); }))) {
    }
    EndHelping();
  }
}

}  // namespace firn
