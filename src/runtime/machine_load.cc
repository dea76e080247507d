#include "runtime/machine_load.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>

namespace firn {
namespace {

// The other cores stay idle for the threads that are woken.
constexpr long kMaxRunnablePercent = 80;
constexpr Duration kSampleInterval = 2ms;

}  // namespace

MachineLoad::MachineLoad()
    : load_file_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)), core_count_(sysconf(_SC_NPROCESSORS_ONLN)) {}

bool MachineLoad::HasFreeCores(TimePoint now) {
  if (now >= next_sample_time_.load()) {
    next_sample_time_ = now + kSampleInterval;
    std::array<char, 128> text{};
    long runnable_count = 0;
    has_free_cores_ = pread(load_file_.Get(), text.data(), text.size() - 1, 0) > 0 &&
                      std::sscanf(text.data(), "%*s %*s %*s %ld", &runnable_count) == 1 &&
                      runnable_count * 100 <= core_count_ * kMaxRunnablePercent;
  }
  return has_free_cores_;
}

}  // namespace firn
