#pragma once

#include <mutex>

namespace firn {

// A mutex for sections of a few microseconds, which end sooner than a sleeping waiter could be woken.
class SpinningMutex {
 public:
  void lock() {
    for (int count = 0; count < kMaxSpinCount; ++count) {
      if (mutex_.try_lock()) return;
      for (int pause_count = 0; pause_count < kPausesPerSpin; ++pause_count) PauseCore();
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr int kMaxSpinCount = 64;
  static constexpr int kPausesPerSpin = 8;

  static void PauseCore() {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#else
    asm volatile("" ::: "memory");
#endif
  }

  std::mutex mutex_;
};

}  // namespace firn
