#include "fuse/kernel/outage_budget.h"

#include <algorithm>

#include "io/event_loop.h"

namespace firn {
namespace {

constexpr Duration kMinStallDuration = 500ms;
// The queues have drained after this time without a stall, and without the failure of a call that may have waited.
constexpr Duration kDrainGap = 500ms;
constexpr Duration kMinWaiterPause = 3s;
// New processes look like waiters, and must not keep an episode alive after the shards have returned.
constexpr Duration kMaxDrainDuration = 3s;
// Requests that have not stalled before have gone on stalling after the shared deadline, so all requests now fail.
// The last stall ends within twice kMinTimeout of this.
constexpr Duration kMaxStallDuration = 21s;
constexpr Duration kMaxEpisodeDuration = 30s;

}  // namespace

// A running request that has begun in time may yet turn out to be a stall.
bool OutageBudget::IsStalled(TimePoint time) const {
  if (start_time_ == kNoDeadline || time >= start_time_ + kMaxEpisodeDuration) return false;
  return time < drain_end_ ||
         std::ranges::any_of(
             entries_,
             [&](const Entry& entry) { return entry.start_time < drain_end_ && time < entry.deadline + kDrainGap; });
}

// Between two outages, slow requests can keep the calls of the first in their queue.
bool OutageBudget::IsInEpisode() {
  return start_time_ != kNoDeadline && GetNow() < start_time_ + kMaxEpisodeDuration &&
         (IsStalled(GetNow()) || get_oldest_wait_start_() < stall_end_);
}

Duration OutageBudget::BeginRequest(Entry& entry, Duration timeout) {
  const TimePoint now = GetNow();
  if (IsInEpisode()) {
    const Duration remaining_time = start_time_ + kSharedTimeout - now;
    timeout = std::min(timeout, std::max(remaining_time, kMinTimeout));
    if (remaining_time <= 0s && IsStalled(now)) {
      fail_silent_shards_();
      if (stalled_keys_.contains(entry.key) || stall_end_ - start_time_ >= kMaxStallDuration) timeout = 0s;
    }
  } else if (start_time_ != kNoDeadline) {
    previous_end_ = std::min(now, drain_end_);
    start_time_ = kNoDeadline;
    stalled_keys_.clear();
  }
  entry.deadline = now + timeout;
  entries_.push_back(entry);
  return timeout;
}

void OutageBudget::EndRequest(Entry& entry, bool has_timed_out) {
  const TimePoint now = GetNow();
  // A slow request that succeeds belongs to a backlog, unless it has waited for a silent shard.
  if (now - entry.start_time >= kMinStallDuration && (has_timed_out || get_recovery_time_() > entry.start_time)) {
    start_time_ = std::min(start_time_, std::max(entry.start_time, previous_end_));
    stall_end_ = now;
    drain_end_ = now + kDrainGap;
    if (has_timed_out) stalled_keys_.insert(entry.key);
  } else if (has_timed_out && entry.pause >= kMinWaiterPause && IsStalled(now)) {
    drain_end_ = std::max(drain_end_, std::min(now + kDrainGap, stall_end_ + kMaxDrainDuration));
  }
  if (!has_timed_out) stalled_keys_.erase(entry.key);
  entry.unlink();
}

void OutageBudget::ExcludePause(TimePoint start_time) {
  if (IsStalled(start_time)) drain_end_ = std::max(drain_end_, GetNow() + kDrainGap);
}

}  // namespace firn
