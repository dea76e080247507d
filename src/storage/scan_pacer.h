#pragma once

#include <algorithm>
#include <cstdint>

#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// Limits the records per second of background scans, which would otherwise take over the shards that they read for as
// long as the namespace is large. Several tasks may share one. The first second's records are not delayed.
class ScanPacer {
 public:
  explicit ScanPacer(int64_t records_per_second) : record_duration_(Duration(1s) / records_per_second) {}

  // Call after each page.
  Task<> ThrottleScan(int64_t record_count) {
    next_scan_time_ = std::max(next_scan_time_, GetNow() - 1s) + record_count * record_duration_;
    if (next_scan_time_ > GetNow()) co_await SleepUntil(next_scan_time_);
  }

 private:
  const Duration record_duration_;
  TimePoint next_scan_time_ = GetNow() - 1s;
};

}  // namespace firn
