#pragma once

#include <atomic>

#include "common/time.h"
#include "runtime/local_file.h"

namespace firn {

// How many threads of the whole machine run or wait for a core. Any thread may call.
class MachineLoad {
 public:
  MachineLoad();

  // From a sample of the last 2 ms. False if the load is unknown.
  bool HasFreeCores(TimePoint now);

 private:
  const UniqueDescriptor load_file_;
  const long core_count_;
  std::atomic<TimePoint> next_sample_time_;
  std::atomic<bool> has_free_cores_ = false;
};

}  // namespace firn
