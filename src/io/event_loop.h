#pragma once

#include <cstdint>

#include "common/function.h"
#include "common/time.h"

namespace firn {

// One thread's scheduler, clock and random numbers. Protocol code reaches time and randomness only through it,
// so the same code runs in the seeded simulator. An object belongs to the loop on which it was constructed.
class EventLoop {
 public:
  using TimerId = uint64_t;

  virtual ~EventLoop() = default;

  // The loop whose callback is running on this thread. Implementations call SetCurrent.
  static EventLoop& GetCurrent() { return *current; }
  static void SetCurrent(EventLoop* loop) { current = loop; }

  // Runs `callback` on this loop after the callbacks posted before it. The only method that other threads may call.
  virtual void Post(Function<void()> callback) = 0;

  // Runs `callback` once the loop has run all posted callbacks and is about to wait: the point to flush a batch.
  virtual void PostWhenIdle(Function<void()> callback) = 0;

  // Runs `callback` at or after `deadline`. The id is never 0. Cancelling a timer that has fired does nothing.
  virtual TimerId StartTimer(TimePoint deadline, Function<void()> callback) = 0;
  virtual void CancelTimer(TimerId id) = 0;

  virtual TimePoint GetNow() = 0;
  virtual WallTime GetWallTime() = 0;
  virtual uint64_t GetRandom() = 0;

 private:
  static inline thread_local EventLoop* current = nullptr;
};

inline TimePoint GetNow() { return EventLoop::GetCurrent().GetNow(); }
inline WallTime GetWallTime() { return EventLoop::GetCurrent().GetWallTime(); }
inline uint64_t GetRandom() { return EventLoop::GetCurrent().GetRandom(); }

// A uniformly random duration in [minimum, maximum].
inline Duration GetRandomDuration(Duration minimum, Duration maximum) {
  return minimum + Duration(GetRandom() % (static_cast<uint64_t>((maximum - minimum).count()) + 1));
}

}  // namespace firn
