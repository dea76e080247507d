#include "fuse/kernel/lock_queue_monitor.h"

#include <algorithm>

#include "common/check.h"
#include "fuse/kernel/fuse_api.h"

namespace firn {
namespace {

// With three faster requests in each call, it takes 2,000 waiting threads to reach 30 s.
constexpr Duration kSlowRequestDuration = 5ms;
constexpr Duration kSampleInterval = 100ms;
// A lock without a slow holder for this long gets no further probe, unless the previous one was blocked.
constexpr Duration kMaxHoldGap = 3 * kSampleInterval;
// Lookups are inspected only after this many consecutive samples with slow requests, and only some in each sample.
constexpr int kMinSlowSampleCount = 5;
constexpr int kMaxInspectionCount = 16;
constexpr Duration kLongWait = 3s;
// Each rename in the queue can wait for another directory, so after this all queues are drained.
constexpr Duration kMaxRenameWait = 18s;

// It takes 100 removals of busy directories with faster requests to reach 20 s.
constexpr Duration kMinParentDelay = 200ms;

// A faster request says nothing about the backlog of a shard.
constexpr Duration kMinBacklogAge = 20ms;
// An age lasts this many times as long as the wait that caused it. A shard that is 80% busy needs four times an outage
// to work off its backlog, and the requests that overtake that backlog are too fast to renew the age.
constexpr int kBacklogDurationFactor = 5;

}  // namespace

void LockQueueMonitor::Holder::SetSystemCall(const SystemCall& call) {
  if (!NeedsInspection()) return;
  const bool may_be_rename = call.IsRename() || call.IsUnknown();
  const bool is_exclusive = may_be_rename || mode == LockMode::kSerialLookup || call.LocksParent() ||
                            (mode == LockMode::kCheck ? call.ChecksUnderInodeLock() : !kHasParallelLookups);
  mode = is_exclusive ? LockMode::kExclusive : LockMode::kShared;
  if (may_be_rename) locks.push_back(kRenameLock);
}

LockQueueMonitor::Queue* LockQueueMonitor::FindQueue(Fid lock) {
  const auto position = queues_.find(lock);
  return position == queues_.end() ? nullptr : &position->second;
}

LockQueueMonitor::Queue& LockQueueMonitor::GetOrCreateQueue(Fid lock, TimePoint start_time) {
  const auto [position, is_new] = queues_.try_emplace(lock, Queue{.wait_start = start_time});
  Queue& queue = position->second;
  if (is_new) watchers_.Spawn(WatchQueue(lock, queue));
  if (sampler_.GetTaskCount() == 0) sampler_.Spawn(SampleHolders());
  return queue;
}

Duration LockQueueMonitor::GetMaxWait(Fid lock) const {
  const auto queue = queues_.find(lock);
  return queue == queues_.end() ? 0s : GetNow() - queue->second.wait_start;
}

Duration LockQueueMonitor::GetProbeAge(Fid lock) const {
  const auto queue = queues_.find(lock);
  return queue == queues_.end() ? 0s : GetNow() - std::min(GetNow(), queue->second.probe_start);
}

TimePoint LockQueueMonitor::GetOldestWaitStart() const {
  TimePoint wait_start = kNoDeadline;
  for (const auto& [lock, queue] : queues_) wait_start = std::min(wait_start, queue.wait_start);
  return wait_start;
}

TimePoint LockQueueMonitor::GetRenameWaitStart() const {
  const auto queue = queues_.find(kRenameLock);
  return queue == queues_.end() || queue->second.probe_start == kNoDeadline ? kNoDeadline : queue->second.wait_start;
}

absl::InlinedVector<Fid, 2> LockQueueMonitor::ListDependentLocks(Fid lock) {
  absl::InlinedVector<Fid, 2> locks;
  // The known parents can form a loop.
  while (locks.empty() || (GetProbeAge(lock) >= kProbeInterval && locks.size() <= queues_.size())) {
    const std::optional<Fid> parent = find_parent_(lock);
    if (!parent) break;
    locks.push_back(lock = *parent);
  }
  return locks;
}

TimePoint LockQueueMonitor::GetAncestorWaitStart(Fid lock) {
  TimePoint wait_start = kNoDeadline;
  if (queues_.empty()) return wait_start;
  for (const Fid ancestor : ListDependentLocks(lock)) {
    if (GetProbeAge(ancestor) >= kProbeInterval) wait_start = std::min(wait_start, queues_.at(ancestor).wait_start);
  }
  return wait_start;
}

bool LockQueueMonitor::MayHaveLongQueue(Fid parent) const {
  return !queues_.empty() && std::max(GetMaxWait(parent), GetMaxWait(kRenameLock)) >= kLongWait;
}

bool LockQueueMonitor::BeginRequest(Holder& holder, Duration pause) {
  holder.index = holders_.size();
  holders_.push_back(&holder);
  if (sampler_.GetTaskCount() == 0) sampler_.Spawn(SampleHolders());
  bool is_admitted = true;
  for (const Fid lock : holder.locks) {
    is_admitted &= holder.mode != LockMode::kExclusive || GetAncestorWaitStart(lock) > GetNow() - kMaxRenameWait;
    Queue* queue = FindQueue(lock);
    if (queue == nullptr) continue;
    ++queue->request_count;
    // A thread that has just got a reply is no evidence of a queue: it may be the only caller.
    queue->is_draining |=
        pause >= kLongWait && queue->used_budget >= kOverdueBudget && GetNow() - queue->wait_start >= kMaxWait;
    is_admitted &= !queue->is_draining && (holder.mode != LockMode::kExclusive || !IsDrainingAllQueues());
  }
  return is_admitted;
}

void LockQueueMonitor::EndRequest(Holder& holder, bool has_failed) {
  FIRN_CHECK(holders_.at(holder.index) == &holder);
  holders_.back()->index = holder.index;
  holders_[holder.index] = holders_.back();
  holders_.pop_back();

  const TimePoint now = GetNow();
  const Duration duration = now - holder.start_time;
  if (duration < kSlowRequestDuration) return;
  has_slow_request_ = true;
  RecordBacklog(duration);
  if (!holder.IsExclusive()) {
    // Calls may have queued behind it. A probe would make the other shared holders wait too, so none starts yet.
    if (duration >= kProbeInterval) GetOrCreateQueue(holder.locks.front(), holder.start_time);
    return;
  }
  for (const Fid lock : holder.locks) {
    Queue& queue = GetOrCreateQueue(lock, holder.start_time);
    queue.hold_time = now;
    if (has_failed) {
      queue.used_budget += duration;
    } else if (holder.mode != LockMode::kTransfer) {
      queue.used_budget += std::clamp(now - (queue.wait_start + kMaxWait), Duration::zero(), duration);
    }
    if (holder.mode == LockMode::kExclusive && duration >= kMinBacklogAge) RecordBacklog(GetProbeAge(lock));
    // OutageBudget bounds the waits for requests that fail.
    if (has_failed || duration < kMinParentDelay) continue;
    for (const Fid ancestor : ListDependentLocks(lock)) RecordHolder(ancestor, queue.wait_start);
  }
}

void LockQueueMonitor::RecordHolder(Fid lock, TimePoint start_time) {
  GetOrCreateQueue(lock, start_time).hold_time = GetNow();
}

void LockQueueMonitor::RecordWaiter(Fid lock, TimePoint start_time) {
  if (Queue* queue = FindQueue(lock)) {
    queue->wait_start = std::min(queue->wait_start, start_time);
    queue->next_wait_start = std::min(queue->next_wait_start, start_time);
  }
}

// Retries are common, so in a short queue they would keep its age from ever falling.
void LockQueueMonitor::RecordRetry(Fid lock) {
  if (GetProbeAge(lock) >= kProbeInterval && GetMaxWait(lock) >= kMaxWait)
    RecordWaiter(lock, GetNow() - GetMaxWait(lock));
}

void LockQueueMonitor::ExhaustBudget(Fid lock) {
  if (Queue* queue = FindQueue(lock)) queue->used_budget = kOverdueBudget;
}

// The rename lock is a mutex, which a running thread can take before the waiter that is being woken. That is likely
// while the holders fail at once, so a fast probe then ends the drain only once no request begins during two more.
Task<bool> LockQueueMonitor::ProbeQueue(Fid lock, const Queue& queue) {
  const TimePoint deadline = GetNow() + kProbeInterval / 2;
  if (!co_await probe_(lock)) co_return false;
  while (lock == kRenameLock && queue.is_draining && GetNow() < deadline) {
    const uint64_t request_count = queue.request_count;
    if (!co_await probe_(lock) || !co_await probe_(lock)) co_return false;
    if (queue.request_count == request_count) break;
  }
  co_return true;
}

Task<> LockQueueMonitor::WatchQueue(Fid lock, Queue& queue) {
  co_await SleepUntil(std::max(queue.wait_start + kProbeInterval, GetNow() + 2 * kSampleInterval));
  for (Duration probe_wait{}; probe_wait >= kProbeInterval || GetNow() - queue.hold_time <= kMaxHoldGap;) {
    const TimePoint start_time = queue.probe_start = queue.next_wait_start = GetNow();
    const bool has_passed = co_await ProbeQueue(lock, queue);
    probe_wait = GetNow() - start_time;
    queue.probe_start = kNoDeadline;
    if (has_passed) {
      queue.wait_start = queue.next_wait_start;
      queue.is_draining &= probe_wait >= kProbeInterval;
      // GetMaxWait rises to twice the real wait, so a steady queue below this limit never uses up the budget.
      if (!queue.is_draining && GetNow() - queue.wait_start < (kMaxWait + kOverdueBudget) / 2) queue.used_budget = {};
    }
    if (probe_wait < kProbeInterval) co_await SleepUntil(start_time + kProbeInterval);
  }
  queues_.erase(lock);
}

Task<> LockQueueMonitor::SampleHolders() {
  int slow_sample_count = 0;
  do {
    co_await Sleep(kSampleInterval);
    int inspection_count = slow_sample_count >= kMinSlowSampleCount ? 0 : kMaxInspectionCount;
    bool holds_rename_lock = false;
    for (Holder* holder : holders_) {
      if (GetNow() - holder->start_time < kSlowRequestDuration) continue;
      has_slow_request_ = true;
      if (holder->NeedsInspection() && inspection_count++ < kMaxInspectionCount) {
        const SystemCall call = read_call_(holder->thread);
        if (call.number != SystemCall::kRunning) holder->SetSystemCall(call);
      }
      if (!holder->IsExclusive()) continue;
      for (const Fid lock : holder->locks) RecordHolder(lock, holder->start_time);
      holds_rename_lock |= holder->locks.back() == kRenameLock;
    }
    slow_sample_count = std::exchange(has_slow_request_, false) ? slow_sample_count + 1 : slow_sample_count / 2;
    if (!holds_rename_lock) LinkQueuesToRenameLock();
  } while (!holders_.empty() || !queues_.empty() || slow_sample_count > 0);
}

void LockQueueMonitor::LinkQueuesToRenameLock() {
  TimePoint wait_start = kNoDeadline;
  for (const auto& [lock, queue] : queues_) {
    if (lock != kRenameLock && GetProbeAge(lock) >= kProbeInterval)
      wait_start = std::min(wait_start, queue.probe_start);
  }
  if (wait_start != kNoDeadline) RecordHolder(kRenameLock, wait_start);
  if (GetMaxWait(kRenameLock) >= kMaxRenameWait && GetProbeAge(kRenameLock) >= kProbeInterval)
    global_drain_end_ = GetNow() + kProbeInterval;
}

void LockQueueMonitor::RecordBacklog(Duration age) {
  if (age < std::max(kMinBacklogAge, GetBacklogAge())) return;
  backlog_age_ = age;
  backlog_end_ = GetNow() + std::min(kBacklogDurationFactor * age, kMaxWait);
}

}  // namespace firn
