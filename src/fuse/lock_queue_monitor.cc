#include "fuse/lock_queue_monitor.h"

#include <algorithm>

#include "common/limits.h"

namespace firn {
namespace {

constexpr Duration kSlowRequestDuration = 20ms;

// A queue has drained if no slow request started for this long after the last one ended.
constexpr Duration kDrainedAfter = 1s;

// Rejection goes on for this long after the last overdue call, so that no thread can pass the others in between.
constexpr Duration kRejectionDuration = 250ms;

// A running request is recorded only at its end, so a queue's state must outlast it.
constexpr Duration kRetention = 3 * kRequestTimeout;

}  // namespace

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
  const Duration gap = std::max(start_time - last_slow_end, Duration::zero());
  baseline = gap > kDrainedAfter ? slow_time : std::min(slow_time, baseline + gap);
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
    if (queue == nullptr || call.start_time - queue->last_slow_end > kDrainedAfter) continue;
    directory_wait = std::max(directory_wait, queue->GetMaxWait(call.thread));
  }
  return call.start_time - directory_wait;
}

bool LockQueueMonitor::Admit(const Call& call) {
  bool is_overdue = false;
  bool is_rejecting = false;
  for (const Fid lock : call.locks) {
    Queue* queue = FindQueue(lock);
    if (queue == nullptr) continue;
    is_rejecting |= call.start_time < queue->rejection_end;
    if (GetAcquisitionTime(call, lock) - queue->last_slow_end > kDrainedAfter) continue;
    // A series of short-lived processes looks like a queue, but none has waited longer than it has existed.
    if (queue->GetMaxWait(call.thread) > kDrainedAfter && !queue->call_ends.contains(call.thread)) {
      queue->call_ends[call.thread] = queue->slow_time - std::min(queue->slow_time, get_thread_age_(call.thread));
    }
    if (call.is_exclusive) queue->RecordAcquisition(call.thread);
    is_overdue |= queue->GetMaxWait(call.thread) >= kMaxWait;
  }
  if (!is_overdue) return !is_rejecting;
  for (const Fid lock : call.locks) queues_[lock].rejection_end = call.start_time + kRejectionDuration;
  return false;
}

void LockQueueMonitor::RecordEnd(const Call& call, TimePoint end_time, bool has_failed) {
  const bool is_slow = end_time - call.start_time >= kSlowRequestDuration;
  if (!is_slow && queues_.empty()) return;
  for (const Fid lock : call.locks) {
    const TimePoint acquisition_time = GetAcquisitionTime(call, lock);
    if (is_slow) queues_[lock].RecordSlowRequest(acquisition_time, end_time);
    Queue* queue = FindQueue(lock);
    if (queue != nullptr && (call.is_exclusive || has_failed)) queue->call_ends[call.thread] = queue->slow_time;
  }

  if (end_time < next_sweep_time_) return;
  next_sweep_time_ = end_time + kRetention;
  absl::erase_if(queues_, [&](const auto& entry) {
    return end_time - std::max(entry.second.last_slow_end, entry.second.rejection_end) > kRetention;
  });
}

}  // namespace firn
