#pragma once

#include <ucontext.h>

#include <memory>

#include "common/function.h"
#include "io/event_loop.h"

namespace firn::sim {

// A simulated thread for code that makes blocking calls. It runs in callbacks of the loop that has started it, so it
// pauses with that loop's process.
class Fiber {
 public:
  // Runs `job` after `delay`.
  static void Start(Function<void()> job, Duration delay);
  // Null outside a job.
  static Fiber* GetCurrent() { return current; }

  // Returns after Wake.
  void Suspend();
  void Wake();
  void SleepFor(Duration duration);

 private:
  static constexpr size_t kStackSize = size_t{256} << 10;

  static void RunJob();
  // Deletes the fiber if its job ends.
  void Resume();

  static inline Fiber* current = nullptr;
  EventLoop& loop_ = EventLoop::GetCurrent();
  Function<void()> job_;
  std::unique_ptr<std::array<char, kStackSize>> stack_ = std::make_unique_for_overwrite<std::array<char, kStackSize>>();
  ucontext_t context_ = {};
  ucontext_t caller_ = {};
};

}  // namespace firn::sim
