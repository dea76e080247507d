#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "common/function.h"
#include "common/time.h"

namespace firn {

// Makes the system calls that wake other threads (replies to the kernel, small sends) on behalf of a busy event loop,
// which would spend over a third of its time in them. It does so only while the loop has much output and a core is free
// for polling; otherwise it sleeps, and the loop makes the calls itself. See journal/request-path.md.
//
// It belongs to the thread that constructs it, and is that thread's current one until it is destroyed.
class OutputThread {
 public:
  OutputThread();
  OutputThread(const OutputThread&) = delete;
  OutputThread& operator=(const OutputThread&) = delete;
  ~OutputThread();

  // Null if this thread has none.
  static OutputThread* GetCurrent();
  // Returns once all jobs that this thread has submitted have run.
  static void Drain();

  // Counts one output, and returns whether Submit is likely to be cheaper than making the call.
  bool ShouldOffload();
  // Jobs run in order, on either thread. They must not block.
  void Submit(Function<void()> job);

 private:
  static constexpr uint64_t kCapacity = 256;
  static constexpr uint64_t kSleeping = uint64_t{1} << 63;

  void Wake();
  void WaitUntilCompleted(uint64_t count) const;
  void RunJobs();

  std::array<Function<void()>, kCapacity> jobs_;
  TimePoint last_output_time_;
  Duration average_interval_ = 1ms;
  TimePoint next_wakeup_time_;
  // The number of submitted jobs. The output thread adds kSleeping, and only when it has completed them all.
  alignas(64) std::atomic<uint64_t> state_ = kSleeping;
  alignas(64) std::atomic<uint64_t> completed_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;  // Started at the first wakeup.
};

}  // namespace firn
