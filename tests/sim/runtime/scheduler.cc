#include "sim/runtime/scheduler.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "common/check.h"

namespace firn::sim {
namespace {

constexpr Duration kWallTimeAtZero = 1'800'000'000s;
constexpr uint64_t kMaxCallbacksWithoutTime = 20'000'000;

// Later timers can never fire, and converting their deadlines could overflow.
constexpr TimePoint kEndOfTime{100 * 365 * 24h};

bool has_intercepted_abort = false;

}  // namespace

// An aborted process is abandoned without its destructors, which LeakSanitizer would report.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" __attribute__((used)) int __lsan_is_turned_off() { return has_intercepted_abort ? 1 : 0; }

// The drift counts from kStartTime. From time 0, a slow clock could start below 0, which no real monotonic clock does,
// and TimePoint() would no longer be in the past.
TimePoint ProcessClock::ToLocal(TimePoint true_time) const {
  const auto error = static_cast<int64_t>((__int128{(true_time - kStartTime).count()} * drift) >> kDriftBits);
  return true_time + monotonic_offset + Duration(error);
}

TimePoint ProcessClock::ToTrue(TimePoint local_time) const {
  if (drift == 0) return local_time - monotonic_offset;
  const __int128 scaled = __int128{(local_time - monotonic_offset - kStartTime).count()} * (1 << kDriftBits);
  TimePoint true_time = kStartTime + Duration(static_cast<int64_t>(scaled / ((1 << kDriftBits) + drift)));
  while (ToLocal(true_time) < local_time) true_time += 1ns;
  return true_time;
}

Scheduler::EventId Scheduler::Schedule(SimLoop& loop, TimePoint time, Function<void()> callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.callback = std::move(callback);
  slot.loop = &loop;
  const EventId id = (EventId{slot.generation} << 32) | index;
  if (time < kEndOfTime) queue_.push({std::max(time, now_), ++last_sequence_, id});
  return id;
}

Scheduler::Slot* Scheduler::FindSlot(EventId id) {
  const auto index = static_cast<uint32_t>(id);
  return index < slots_.size() && slots_[index].generation == id >> 32 ? &slots_[index] : nullptr;
}

// The caller destroys the callback, because its destructor may schedule events.
Function<void()> Scheduler::ReleaseSlot(uint32_t index) {
  Slot& slot = slots_[index];
  ++slot.generation;
  slot.loop = nullptr;
  free_slots_.push_back(index);
  return std::exchange(slot.callback, nullptr);
}

void Scheduler::Cancel(EventId id) {
  if (FindSlot(id) != nullptr) ReleaseSlot(static_cast<uint32_t>(id));
}

void Scheduler::CancelAll(const SimLoop& loop) {
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].loop == &loop) ReleaseSlot(index);
  }
}

bool Scheduler::RunNextEvent(TimePoint limit) {
  while (!queue_.empty() && queue_.top().time <= limit) {
    const QueueEntry entry = queue_.top();
    queue_.pop();
    const Slot* slot = FindSlot(entry.id);
    if (slot == nullptr) continue;
    SimLoop& loop = *slot->loop;
    if (loop.group_.is_paused) {
      loop.deferred_events_.push_back(entry.id);
      continue;
    }
    if (entry.time > now_) callbacks_at_this_time_ = 0;
    now_ = entry.time;
    ++event_count_;
    AddToTrace(now_.time_since_epoch().count());
    Function<void()> callback = ReleaseSlot(static_cast<uint32_t>(entry.id));
    loop.RunEvent(callback);
    return true;
  }
  now_ = std::max(now_, limit);
  return false;
}

void Scheduler::CountCallback() {
  FIRN_CHECK(++callbacks_at_this_time_ < kMaxCallbacksWithoutTime, "busy loop: virtual time does not advance");
}

void SimLoop::Post(Function<void()> callback) {
  posted_.push_back(std::move(callback));
  if (running_loop != this) ScheduleWakeup(scheduler_.DrawPreemption());
}

void SimLoop::PostWhenIdle(Function<void()> callback) {
  idle_.push_back(std::move(callback));
  if (running_loop != this) ScheduleWakeup(0ns);
}

EventLoop::TimerId SimLoop::StartTimer(TimePoint deadline, Function<void()> callback) {
  const TimePoint time = deadline >= kEndOfTime ? kEndOfTime : group_.clock.ToTrue(std::max(deadline, GetNow()));
  return scheduler_.Schedule(*this, time, std::move(callback));
}

WallTime SimLoop::GetWallTime() {
  return (scheduler_.GetNow().time_since_epoch() + kWallTimeAtZero + group_.clock.wall_offset).count();
}

void SimLoop::ScheduleWakeup(Duration delay) {
  if (!std::exchange(has_wakeup_, true)) Schedule(delay, [this] { has_wakeup_ = false; });
}

void SimLoop::RunEvent(Function<void()>& callback) {
  FIRN_CHECK(running_loop == nullptr, "the world cannot be run from one of its own callbacks");
  const CurrentLoopScope scope(*this);
  running_loop = this;
  if (_setjmp(abort_target_) != 0) {
    running_loop = nullptr;
    group_.handle_abort();
    return;
  }
  scheduler_.CountCallback();
  callback();
  RunPostedCallbacks();
  running_loop = nullptr;
}

void SimLoop::RunPostedCallbacks() {
  if (has_wakeup_ || (posted_.empty() && idle_.empty())) return;
  if (const Duration delay = scheduler_.DrawPreemption(); delay > 0ns) return ScheduleWakeup(delay);
  while (!posted_.empty() || !idle_.empty()) {
    auto& queue = posted_.empty() ? idle_ : posted_;
    Function<void()> callback = std::move(queue.front());
    queue.pop_front();
    scheduler_.CountCallback();
    callback();
  }
}

void SimLoop::DropCallbacks() {
  // The destructor of a callback may post another.
  do {
    std::exchange(posted_, {});
    std::exchange(idle_, {});
    scheduler_.CancelAll(*this);
  } while (!posted_.empty() || !idle_.empty());
  deferred_events_.clear();
  has_wakeup_ = false;
}

void SimLoop::RequeueDeferredEvents() {
  for (const Scheduler::EventId id : std::exchange(deferred_events_, {})) scheduler_.Requeue(id);
}

// An exception could not pass through the coroutines, and would run destructors that a real abort does not run.
void SimLoop::InterceptAbort(std::string_view message) {
  if (running_loop == nullptr || !running_loop->group_.is_abort_expected(message)) return;
  spdlog::error("aborted: {}", message);
  has_intercepted_abort = true;
  _longjmp(running_loop->abort_target_, 1);
}

}  // namespace firn::sim
