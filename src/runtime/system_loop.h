#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <span>
#include <type_traits>
#include <vector>

#include "io/event_loop.h"
#include "io/task_scope.h"
#include "runtime/adaptive_poller.h"
#include "runtime/local_file.h"
#include "runtime/timer_queue.h"

namespace firn {

struct LoopOptions {
  // After activity the loop polls for up to this long before it sleeps, which saves the wakeup; 0 never polls. The
  // default is 500 us, or FIRN_POLL_MICROSECONDS from the environment. See journal/short-commit.md.
  Duration max_poll_duration = GetDefaultPollDuration();

  // GetNow reads the clock about once for each callback, which saves a mount 5% of its user time. Off, because servers
  // measure blocking calls with it. Turn it on for a loop that calls DiscardClockReading after all of those; see
  // journal/request-cost.md.
  bool keeps_clock_reading = false;

  static Duration GetDefaultPollDuration();
};

class DescriptorWatch;

// The callbacks that other threads post to a SystemLoop. It may outlive the loop, and then drops them.
class LoopInbox {
 public:
  LoopInbox();

  void Post(Function<void()> callback);

 private:
  friend class SystemLoop;

  UniqueDescriptor wakeup_event_;
  std::atomic<bool> has_callbacks_ = false;
  std::atomic<bool> is_loop_sleeping_ = false;
  std::mutex mutex_;
  std::vector<Function<void()>> callbacks_;
  bool is_closed_ = false;
};

// The EventLoop of a real process. It belongs to the thread that constructs it, and is that thread's current loop
// until it is destroyed; a thread has at most one. LoopThread runs one on a thread of its own.
class SystemLoop final : public EventLoop {
 public:
  explicit SystemLoop(LoopOptions options = {});
  SystemLoop(const SystemLoop&) = delete;
  SystemLoop& operator=(const SystemLoop&) = delete;
  ~SystemLoop() override;

  static SystemLoop& GetCurrent();

  // Runs callbacks until Stop. It can be called again afterwards.
  void Run();
  // Any thread may call.
  void Stop();

  // Runs the loop until `task` has finished.
  template <typename T>
  T RunUntilComplete(Task<T> task);

  void Post(Function<void()> callback) override;
  void PostWhenIdle(Function<void()> callback) override;
  TimerId StartTimer(TimePoint deadline, Function<void()> callback) override;
  void CancelTimer(TimerId id) override;
  TimePoint GetNow() override;
  WallTime GetWallTime() override;
  uint64_t GetRandom() override;

  const std::shared_ptr<LoopInbox>& GetInbox() const { return inbox_; }

 private:
  friend class DescriptorWatch;
  using Callbacks = std::vector<Function<void()>>;

  void RunQueuedCallbacks();
  void RunPostedCallbacks();
  void RunIdleCallbacks();
  void CollectInbox();
  void RunExpiredTimers();
  bool HasQueuedCallbacks() const;
  // Both return the number of entries of `events` that they have filled.
  int WaitForWork(std::span<epoll_event> events);
  int SleepUntilWoken(std::span<epoll_event> events);
  int ReadEvents(std::span<epoll_event> events, int timeout_milliseconds);
  void ControlEpoll(int operation, int descriptor, uint32_t events);

  const bool keeps_clock_reading_;
  AdaptivePoller poller_;
  UniqueDescriptor epoll_;
  UniqueDescriptor alarm_;
  TimePoint alarm_deadline_ = kNoDeadline;
  std::shared_ptr<LoopInbox> inbox_ = std::make_shared<LoopInbox>();
  std::vector<DescriptorWatch*> watches_;  // Indexed by descriptor.
  Callbacks posted_;
  Callbacks posted_when_idle_;
  Callbacks running_;  // Taken from posted_. Those from running_index_ on have yet to run.
  size_t running_index_ = 0;
  Callbacks running_when_idle_;
  TimerQueue timers_;
  std::mt19937_64 random_;
  bool is_stopping_ = false;
};

// Calls `callback` on the current loop whenever `descriptor` is readable, has an error or is hung up (level-triggered,
// and possibly spuriously, so make it non-blocking). Destroy the watch before the descriptor is closed. The callback
// may destroy the watch if it then returns without using its captures. Several loops may watch one descriptor.
class DescriptorWatch {
 public:
  DescriptorWatch(int descriptor, Function<void()> callback);
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch();

  // Selects the conditions that trigger the callback. Errors and hangups always do.
  void SetInterest(bool is_readable, bool is_writable);

 private:
  friend class SystemLoop;

  SystemLoop& loop_ = SystemLoop::GetCurrent();
  int descriptor_;
  uint32_t events_;
  Function<void()> callback_;
};

namespace internal {

// Holds the result of a task or function, also if that is void.
template <typename T>
using ResultSlot = std::optional<std::conditional_t<std::is_void_v<T>, bool, T>>;

template <typename T>
Task<> StoreResultAndCall(Task<T> task, ResultSlot<T>& slot, Function<void()> on_done) {
  if constexpr (std::is_void_v<T>) {
    co_await task;
    slot.emplace(true);
  } else {
    slot.emplace(co_await task);
  }
  on_done();
}

}  // namespace internal

template <typename T>
T SystemLoop::RunUntilComplete(Task<T> task) {
  internal::ResultSlot<T> result;
  TaskScope scope;
  scope.Spawn(internal::StoreResultAndCall(std::move(task), result, [this] { is_stopping_ = true; }));
  do {
    Run();
  } while (!result);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace firn
