#include "runtime/machine_load.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>

namespace firn {
namespace {

constexpr long kDefaultLimitPercent = 50;
constexpr long kRaisedLimitPercent = 120;
constexpr Duration kSampleInterval = 2ms;
// A sample weighs as much as the share of this time that has passed since the previous one.
constexpr Duration kAveragingDuration = 8ms;

thread_local long limit_percent = kDefaultLimitPercent;

// Any thread may call. A race only loses or repeats a sample.
class MachineLoad {
 public:
  long GetRunnablePercent(TimePoint now) {
    const Duration age = now - sample_time_.load();
    if (age < kSampleInterval) return percent_;
    sample_time_ = now;
    const long previous = percent_;
    return percent_ =
               previous + (ReadRunnablePercent() - previous) * std::min(age, kAveragingDuration) / kAveragingDuration;
  }

 private:
  long ReadRunnablePercent() const {
    std::array<char, 128> text{};
    long runnable_count = core_count_;
    if (pread(descriptor_, text.data(), text.size() - 1, 0) > 0)
      std::sscanf(text.data(), "%*s %*s %*s %ld", &runnable_count);
    return runnable_count * 100 / core_count_;
  }

  const int descriptor_ = open("/proc/loadavg", O_RDONLY | O_CLOEXEC);  // Threads poll until the process has exited.
  const long core_count_ = sysconf(_SC_NPROCESSORS_ONLN);
  std::atomic<TimePoint> sample_time_;
  std::atomic<long> percent_ = 0;
};

MachineLoad& GetMachineLoad() {
  static MachineLoad load;
  return load;
}

}  // namespace

void OpenMachineLoad() { GetMachineLoad(); }

void RaisePollingLimit() { limit_percent = kRaisedLimitPercent; }

bool IsLoadBelowPollingLimit(TimePoint now, bool is_thread_busy) {
  return GetMachineLoad().GetRunnablePercent(now) <= (is_thread_busy ? kRaisedLimitPercent : limit_percent);
}

}  // namespace firn
