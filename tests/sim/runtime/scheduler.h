#pragma once

#include <csetjmp>
#include <cstdint>
#include <deque>
#include <queue>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "sim/runtime/random.h"

namespace firn::sim {

class SimLoop;

// The true time at which a world begins. It is not zero, so that an earlier time can be represented.
inline constexpr TimePoint kStartTime{1h};

// The clocks of one process, as functions of the world's true time.
struct ProcessClock {
  static constexpr int kDriftBits = 20;

  TimePoint ToLocal(TimePoint true_time) const;
  // The earliest true time at which the monotonic clock shows at least `local_time`.
  TimePoint ToTrue(TimePoint local_time) const;

  Duration monotonic_offset{};
  int64_t drift = 0;  // The rate error, in units of 2^-kDriftBits: about one part per million.
  Duration wall_offset{};
};

// The events of all simulated loops, in the order of virtual time.
class Scheduler {
 public:
  using EventId = uint64_t;

  explicit Scheduler(uint64_t seed) : random_(seed) {}

  TimePoint GetNow() const { return now_; }
  Random& GetRandom() { return random_; }

  EventId Schedule(SimLoop& loop, TimePoint time, Function<void()> callback);
  void Cancel(EventId id);
  void CancelAll(const SimLoop& loop);

  // Runs the next event. If none is due by `limit`, advances to `limit` and returns false.
  bool RunNextEvent(TimePoint limit);

  // Queues again an event that came due while its loop was paused.
  void Requeue(EventId id) { queue_.push({now_, ++last_sequence_, id}); }

  // The trace hash covers every event and message, so two runs with the same hash behaved the same.
  void AddToTrace(uint64_t value) { trace_hash_ = (trace_hash_ ^ value ^ (trace_hash_ >> 32)) * 0x9E3779B97F4A7C15; }
  uint64_t GetTraceHash() const { return trace_hash_; }
  uint64_t GetEventCount() const { return event_count_; }

  // With this probability, a loop lets other events come before its posted callbacks, as a busy thread does.
  void SetPreemptionProbability(double probability) { preemption_probability_ = probability; }
  Duration DrawPreemption() { return random_.Draw(preemption_probability_) ? random_.GetDuration(1us, 300us) : 0ns; }

  // Aborts if callbacks keep running although no time passes.
  void CountCallback();

 private:
  struct Slot {
    Function<void()> callback;
    SimLoop* loop = nullptr;
    uint32_t generation = 1;
  };
  struct QueueEntry {
    TimePoint time;
    uint64_t sequence;
    EventId id;  // The slot's generation, then its index.

    bool operator<(const QueueEntry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  Slot* FindSlot(EventId id);
  Function<void()> ReleaseSlot(uint32_t index);

  Random random_;
  TimePoint now_ = kStartTime;
  std::priority_queue<QueueEntry> queue_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t last_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  uint64_t event_count_ = 0;
  uint64_t callbacks_at_this_time_ = 0;
  double preemption_probability_ = 0;
};

// What the loops of one process share.
struct LoopGroup {
  std::string name;
  ProcessClock clock;
  bool is_paused = false;
  Function<bool(std::string_view message)> is_abort_expected;
  Function<void()> handle_abort;
};

class SimLoop final : public EventLoop {
 public:
  SimLoop(Scheduler& scheduler, LoopGroup& group) : scheduler_(scheduler), group_(group) {}

  void Post(Function<void()> callback) override;
  void PostWhenIdle(Function<void()> callback) override;
  TimerId StartTimer(TimePoint deadline, Function<void()> callback) override;
  void CancelTimer(TimerId id) override { scheduler_.Cancel(id); }
  TimePoint GetNow() override { return group_.clock.ToLocal(scheduler_.GetNow()); }
  WallTime GetWallTime() override;
  uint64_t GetRandom() override { return scheduler_.GetRandom().GetNext(); }

  // Runs `callback` after `delay` of true time.
  TimerId Schedule(Duration delay, Function<void()> callback) {
    return scheduler_.Schedule(*this, scheduler_.GetNow() + delay, std::move(callback));
  }

  void DropCallbacks();
  void RequeueDeferredEvents();

  // The group whose callback is running, or null.
  static const LoopGroup* GetRunningGroup() { return running_loop == nullptr ? nullptr : &running_loop->group_; }

  // An AbortHook. If the running process expects the abort, jumps out of its callback and does not return.
  static void InterceptAbort(std::string_view message);

 private:
  friend class Scheduler;

  void RunEvent(Function<void()>& callback);
  void RunPostedCallbacks();
  void ScheduleWakeup(Duration delay);

  static inline SimLoop* running_loop = nullptr;

  Scheduler& scheduler_;
  LoopGroup& group_;
  std::deque<Function<void()>> posted_;
  std::deque<Function<void()>> idle_;
  std::vector<Scheduler::EventId> deferred_events_;
  bool has_wakeup_ = false;
  std::jmp_buf abort_target_{};
};

// Makes `loop` current for a scope, to construct, call or destroy a process's objects from a test's body.
class CurrentLoopScope {
 public:
  explicit CurrentLoopScope(EventLoop& loop) : previous_(&EventLoop::GetCurrent()) { EventLoop::SetCurrent(&loop); }
  CurrentLoopScope(const CurrentLoopScope&) = delete;
  CurrentLoopScope& operator=(const CurrentLoopScope&) = delete;
  ~CurrentLoopScope() { EventLoop::SetCurrent(previous_); }

 private:
  EventLoop* previous_;
};

}  // namespace firn::sim
