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
// Threads that are awake for other work can take its place as helpers; see journal/reader-threads.md.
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
  // Jobs run in order and one at a time, on any of the threads. They must not block.
  void Submit(Function<void()> job);
  // While there are helpers, the own thread sleeps.
  void SetHasHelpers(bool has_helpers) { has_helpers_ = has_helpers; }

  // ---- For a helper, which calls RunNextJob at short intervals between BeginHelping and EndHelping.

  void BeginHelping() { ++awake_thread_count_; }
  void EndHelping();
  // Whether a job waits and none is running.
  bool HasReadyJob() const { return !is_job_running_ && completed_count_ < submitted_count_; }
  // Returns false unless a job is ready.
  bool RunNextJob();

 private:
  static constexpr uint64_t kCapacity = 256;

  void WakeOwnThread();
  void RunJobsUntil(uint64_t completed_count);
  void RunOwnThread();

  std::array<Function<void()>, kCapacity> jobs_;
  TimePoint last_output_time_;
  Duration average_interval_ = 1ms;
  TimePoint next_wakeup_time_;
  alignas(64) std::atomic<uint64_t> submitted_count_ = 0;
  alignas(64) std::atomic<uint64_t> completed_count_ = 0;
  std::atomic<bool> is_job_running_ = false;
  alignas(64) std::atomic<int> awake_thread_count_ = 0;
  std::atomic<bool> has_helpers_ = false;
  std::atomic<bool> is_wakeup_requested_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;  // Started at the first wakeup.
};

}  // namespace firn
