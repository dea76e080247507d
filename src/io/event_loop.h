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

 protected:
  // Makes the free function GetNow return `time` on this thread, until DiscardClockReading.
  static void KeepClockReading(TimePoint time) { clock_reading = time; }

 private:
  friend TimePoint GetNow();
  friend void DiscardClockReading();

  static inline thread_local EventLoop* current = nullptr;
  static inline thread_local TimePoint clock_reading;
};

// On a loop that keeps its clock reading, as in the simulator, the time may stand still during a callback. It is never
// from before the start of that callback or the last DiscardClockReading.
inline TimePoint GetNow() {
  return EventLoop::clock_reading != TimePoint() ? EventLoop::clock_reading : EventLoop::GetCurrent().GetNow();
}
// Must follow each input and each call that may block inside a callback. A lease that is valid at GetNow has then been
// valid after the arrival of the request that uses it.
inline void DiscardClockReading() { EventLoop::clock_reading = {}; }
inline WallTime GetWallTime() { return EventLoop::GetCurrent().GetWallTime(); }
inline uint64_t GetRandom() { return EventLoop::GetCurrent().GetRandom(); }

// A uniformly random duration in [minimum, maximum].
inline Duration GetRandomDuration(Duration minimum, Duration maximum) {
  return minimum + Duration(GetRandom() % (static_cast<uint64_t>((maximum - minimum).count()) + 1));
}

}  // namespace firn
