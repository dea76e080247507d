#pragma once

#include <algorithm>
#include <cstdint>

#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// Limits the records per second of background scans, which would otherwise take over the shards that they read for as
// long as the namespace is large. Several tasks may share one. The first second's records are free.
class ScanPacer {
 public:
  explicit ScanPacer(int64_t records_per_second) : record_duration_(Duration(1s) / records_per_second) {}

  // Call after each page.
  Task<> PayForRecords(int64_t record_count) {
    paid_until_ = std::max(paid_until_, GetNow() - 1s) + record_count * record_duration_;
    if (paid_until_ > GetNow()) co_await SleepUntil(paid_until_);
  }

 private:
  const Duration record_duration_;
  TimePoint paid_until_ = GetNow() - 1s;
};

}  // namespace firn
