#include "fuse/kernel/lock_queue_monitor.h"

#include <algorithm>

namespace firn {
namespace {

// With three faster requests in each call, it takes 2,000 waiting threads to reach 30 s.
constexpr Duration kSlowRequestDuration = 5ms;

// A faster request says nothing about the backlog of a shard, and causes no inspection of callers.
constexpr Duration kMinBacklogAge = 20ms;
// An age lasts this many times as long as the wait that caused it. A shard that is 80% busy needs four times an outage
// to work off its backlog, and the requests that overtake that backlog are too fast to renew the age.
constexpr int kBacklogDurationFactor = 5;

// The kernel wakes a waiter at once, so a lock that saw no request for this long has no queue.
constexpr Duration kDrainedAfter = 100ms;
// A probe that has not got the lock suggests a holder that is waiting for a CPU.
constexpr Duration kDrainedAfterDuringProbe = 1s;

// Below this estimate of a call's wait, its thread's age is not worth reading, nor its lock probing.
constexpr Duration kLongWait = 1s;

// A call that can have waited for less is not inspected. The bound on a queue of lookups grows by as much.
constexpr Duration kMinInspectedWait = 3s;

// Rejection goes on for this long after the last overdue call, so that no thread can pass the others in between.
constexpr Duration kRejectionDuration = kDrainedAfter;

constexpr Duration kSweepInterval = 10s;

}  // namespace

bool LockQueueMonitor::Queue::IsDrained(TimePoint time) const {
  const Duration max_pause = probe_start ? kDrainedAfterDuringProbe : kDrainedAfter;
  return running_count == 0 && time - std::max({last_end, last_shared_end, hold_end}) > max_pause;
}

void LockQueueMonitor::Queue::RecordStart(TimePoint acquisition_time) {
  if (IsDrained(acquisition_time)) baseline = slow_time;
  ++running_count;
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

void LockQueueMonitor::RecordBacklog(Duration age, TimePoint now) {
  if (age < kMinBacklogAge || age < GetBacklogAge(now)) return;
  backlog_age_ = age;
  backlog_end_ = now + std::min(kBacklogDurationFactor * age, kMaxWait);
}

bool LockQueueMonitor::MayHaveQueued(Duration idle_time, TimePoint now) const {
  if (now < all_locks_.rejection_end) return true;
  const Duration max_wait = std::min(all_locks_.slow_time - all_locks_.baseline, kMinInspectedWait + kLongWait);
  return idle_time >= kMinInspectedWait && max_wait - (now - all_locks_.last_slow_end) >= kMinInspectedWait;
}

void LockQueueMonitor::RecordWaiter(const Call& call, Fid lock, Queue& queue) {
  const bool may_be_long = queue.GetMaxWait(call.thread) > kLongWait;
  // A series of short-lived processes looks like a queue, but none has waited longer than it has existed.
  if (call.thread != 0 && may_be_long && !queue.call_ends.contains(call.thread)) {
    queue.call_ends[call.thread] = queue.slow_time - std::min(queue.slow_time, get_thread_age_(call.thread));
  }
  // So does a series of threads that have been idle.
  if (queue.GetMaxWait(call.thread) > (call.thread == 0 ? kLongWait : kMinInspectedWait) && !queue.probe_start &&
      start_probe_) {
    queue.probe_start = queue.slow_time;
    start_probe_(lock);
  }
  if (call.thread != 0 && call.mode != LockMode::kExclusiveLookup) queue.RecordAcquisition(call.thread);
}

void LockQueueMonitor::RecordProbeEnd(Fid lock, bool has_passed) {
  Queue* queue = FindQueue(lock);
  if (queue == nullptr) return;
  const std::optional<Duration> probe_start = std::exchange(queue->probe_start, {});
  if (has_passed && probe_start) queue->baseline = std::max(queue->baseline, *probe_start);
}

bool LockQueueMonitor::Admit(const Call& call) {
  if (call.mode == LockMode::kShared) {
    const Queue* queue = FindQueue(call.locks.front());
    return queue == nullptr || queue->IsDrained(call.start_time) ||
           std::min(call.idle_time, queue->GetMaxWait(call.thread)) < kMaxWait;
  }
  bool is_overdue = false;
  bool is_rejecting = false;
  for (const Fid lock : call.locks) {
    Queue* queue = FindQueue(lock);
    if (queue == nullptr) continue;
    is_rejecting |= call.start_time < queue->rejection_end;
    queue->RecordStart(GetAcquisitionTime(call, lock));
    // A mutation follows its own lookups at once, however long its call has waited.
    if (call.thread != 0 && call.mode == LockMode::kExclusiveLookup && call.idle_time < kMaxWait) continue;
    RecordWaiter(call, lock, *queue);
    const bool is_recovering = call.start_time < queue->recovery_end;
    const Duration max_wait = is_recovering ? kMaxWaitAfterRecovery : kMaxWait;
    is_overdue |=
        queue->GetMaxWait(call.thread) >= (call.start_time < queue->file_wait_end ? kMaxWaitBehindFile : max_wait);
  }
  if (!is_overdue) return !is_rejecting;
  all_locks_.rejection_end = call.start_time + kRejectionDuration;
  for (const Fid lock : call.locks) queues_[lock].rejection_end = all_locks_.rejection_end;
  return false;
}

Duration LockQueueMonitor::RecordWaitingHolder(Fid lock, TimePoint start_time, TimePoint now) {
  Queue& queue = queues_[lock];
  if (queue.IsDrained(start_time)) queue.baseline = queue.slow_time;
  queue.RecordSlowRequest(start_time, now);
  queue.hold_end =
      std::max(queue.hold_end, now + kDrainedAfter);  // The next report, or the holder's request, follows by then.
  queue.file_wait_end = now + kMaxWait;
  all_locks_.RecordSlowRequest(start_time, now);
  return queue.slow_time - queue.baseline;
}

void LockQueueMonitor::ExpectWaitingHolder(Fid lock, TimePoint now, Duration timeout) {
  Queue* queue = FindQueue(lock);
  if (queue != nullptr && !queue->IsDrained(now))
    queue->hold_end = std::min(now + timeout, queue->last_slow_end + kLongWait);
}

Duration LockQueueMonitor::GetMaxWait(Fid lock, pid_t thread, TimePoint now) const {
  const auto queue = queues_.find(lock);
  return queue == queues_.end() || queue->second.IsDrained(now) ? Duration::zero() : queue->second.GetMaxWait(thread);
}

void LockQueueMonitor::RecordEnd(const Call& call, TimePoint end_time, bool has_failed) {
  const bool is_slow =
      end_time - call.start_time >= kSlowRequestDuration && (call.mode != LockMode::kTransfer || has_failed);
  if (end_time - call.start_time >= kMinBacklogAge) {
    all_locks_.RecordSlowRequest(call.start_time, end_time);
    RecordBacklog(end_time - call.start_time, end_time);
  }
  if (call.mode == LockMode::kShared) {
    // The shared holders that follow an exclusive one can keep the rest of its queue waiting.
    Queue* queue = FindQueue(call.locks.front());
    if (queue != nullptr && call.start_time < queue->last_end + kDrainedAfter) queue->last_shared_end = end_time;
    return;
  }
  if (!is_slow && queues_.empty()) return;
  // In reverse, because the rename lock's acquisition time depends on the directories' state before this request.
  for (auto lock = call.locks.rbegin(); lock != call.locks.rend(); ++lock) {
    const TimePoint acquisition_time = GetAcquisitionTime(call, *lock);
    if (is_slow) queues_[*lock].RecordSlowRequest(acquisition_time, end_time);
    Queue* queue = FindQueue(*lock);
    if (queue == nullptr) continue;
    queue->running_count = std::max(queue->running_count - 1, 0);  // The request may be older than the queue.
    queue->last_end = end_time;
    if (end_time - call.start_time >= kMinBacklogAge) {
      RecordBacklog(queue->slow_time - queue->baseline, end_time);
    }
    if (has_failed && is_slow) queue->file_wait_end = {};
    if (end_time - acquisition_time >= kLongWait) queue->recovery_end = has_failed ? TimePoint() : end_time + kMaxWait;
    const bool has_call_ended = call.mode != LockMode::kExclusiveLookup || has_failed;
    if (has_call_ended && call.thread != 0) queue->call_ends[call.thread] = queue->slow_time;
  }

  if (end_time < next_sweep_time_) return;
  next_sweep_time_ = end_time + kSweepInterval;
  absl::erase_if(queues_, [&](const auto& entry) {
    const Queue& queue = entry.second;
    return queue.running_count == 0 && end_time - std::max(queue.last_slow_end, queue.rejection_end) > kSweepInterval;
  });
}

}  // namespace firn
