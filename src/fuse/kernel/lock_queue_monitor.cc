#include "fuse/kernel/lock_queue_monitor.h"

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kSlowRequestDuration = 20ms;

// The kernel wakes a waiter at once, so a lock that saw no request for this long has no queue.
constexpr Duration kDrainedAfter = 100ms;

// Below this estimate of a call's wait, its thread's age is not worth reading.
constexpr Duration kLongWait = 1s;

// Rejection goes on for this long after the last overdue call, so that no thread can pass the others in between.
constexpr Duration kRejectionDuration = kDrainedAfter;

constexpr Duration kSweepInterval = 10s;

}  // namespace

void LockQueueMonitor::Queue::RecordStart(TimePoint acquisition_time) {
  if (running_count++ == 0 && acquisition_time - last_end > kDrainedAfter) baseline = slow_time;
}

Duration LockQueueMonitor::Queue::GetMaxWait(pid_t thread) const {
  const auto call_end = call_ends.find(thread);
  return slow_time - (call_end == call_ends.end() ? baseline : std::max(baseline, call_end->second));
}

// The kernel's lock is first-in first-out, except that the thread that has just released it may take it once more. So
// a thread that went through the queue proves that all calls from before its previous one have been served.
void LockQueueMonitor::Queue::RecordAcquisition(pid_t thread) {
  repeat_count = std::exchange(last_thread, thread) == thread ? repeat_count + 1 : 0;
  if (repeat_count != 1) baseline = slow_time - GetMaxWait(thread);
}

void LockQueueMonitor::Queue::RecordSlowRequest(TimePoint start_time, TimePoint end_time) {
  // Time without a slow request is subtracted, so that occasional ones never add up.
  baseline = std::min(slow_time, baseline + std::max(start_time - last_slow_end, Duration::zero()));
  absl::erase_if(call_ends, [this](const auto& call_end) { return call_end.second < baseline; });
  slow_time += end_time - std::max(start_time, last_slow_end);
  last_slow_end = end_time;
}

LockQueueMonitor::Queue* LockQueueMonitor::FindQueue(Fid lock) {
  const auto position = queues_.find(lock);
  return position == queues_.end() ? nullptr : &position->second;
}

TimePoint LockQueueMonitor::GetAcquisitionTime(const Call& call, Fid lock) {
  if (lock != kRenameLock) return call.start_time;
  Duration directory_wait{};
  for (const Fid directory : call.locks) {
    const Queue* queue = directory == kRenameLock ? nullptr : FindQueue(directory);
    if (queue != nullptr) directory_wait = std::max(directory_wait, queue->GetMaxWait(call.thread));
  }
  return call.start_time - directory_wait;
}

// A queue gets as much time to drain as it has waited.
void LockQueueMonitor::RecordBacklog(Duration age, TimePoint now) {
  if (now + age <= backlog_end_) return;
  backlog_age_ = age;
  backlog_end_ = now + std::min(age, kMaxWait);
}

bool LockQueueMonitor::Admit(const Call& call) {
  bool is_overdue = false;
  bool is_rejecting = false;
  for (const Fid lock : call.locks) {
    Queue* queue = FindQueue(lock);
    if (queue == nullptr) continue;
    is_rejecting |= call.start_time < queue->rejection_end;
    queue->RecordStart(GetAcquisitionTime(call, lock));
    // A series of short-lived processes looks like a queue, but none has waited longer than it has existed.
    if (queue->GetMaxWait(call.thread) > kLongWait && !queue->call_ends.contains(call.thread)) {
      queue->call_ends[call.thread] = queue->slow_time - std::min(queue->slow_time, get_thread_age_(call.thread));
    }
    if (call.is_exclusive) queue->RecordAcquisition(call.thread);
    const bool is_recovering = call.start_time < queue->recovery_end;
    is_overdue |= queue->GetMaxWait(call.thread) >= (is_recovering ? kMaxWaitAfterRecovery : kMaxWait);
  }
  if (!is_overdue) return !is_rejecting;
  for (const Fid lock : call.locks) queues_[lock].rejection_end = call.start_time + kRejectionDuration;
  return false;
}

void LockQueueMonitor::RecordEnd(const Call& call, TimePoint end_time, bool has_failed) {
  const bool is_slow = end_time - call.start_time >= kSlowRequestDuration;
  if (!is_slow && queues_.empty()) return;
  // In reverse, because the rename lock's acquisition time depends on the directories' state before this request.
  for (auto lock = call.locks.rbegin(); lock != call.locks.rend(); ++lock) {
    const TimePoint acquisition_time = GetAcquisitionTime(call, *lock);
    if (is_slow) queues_[*lock].RecordSlowRequest(acquisition_time, end_time);
    Queue* queue = FindQueue(*lock);
    if (queue == nullptr) continue;
    queue->running_count = std::max(queue->running_count - 1, 0);  // The request may be older than the queue.
    queue->last_end = end_time;
    if (is_slow) RecordBacklog(queue->slow_time - queue->baseline, end_time);
    if (end_time - acquisition_time >= kLongWait) queue->recovery_end = has_failed ? TimePoint() : end_time + kMaxWait;
    if (call.is_exclusive || has_failed) queue->call_ends[call.thread] = queue->slow_time;
  }

  if (end_time < next_sweep_time_) return;
  next_sweep_time_ = end_time + kSweepInterval;
  absl::erase_if(queues_, [&](const auto& entry) {
    const Queue& queue = entry.second;
    return queue.running_count == 0 && end_time - std::max(queue.last_slow_end, queue.rejection_end) > kSweepInterval;
  });
}

}  // namespace firn
