#pragma once

#include <algorithm>

#include "client/byte_budget.h"
#include "common/limits.h"

namespace firn {

// Congestion control for a client's uploads. Without it, on a slow link they share the bandwidth until each times out
// and is repeated, and none completes. Uploads start in the order of their arrival.
class UploadWindow {
 public:
  // Returns a ticket for WaitUntilStart. Remove must follow.
  uint64_t Add(uint64_t byte_count) {
    // The link may have changed during a pause.
    if (budget_.GetUsedBytes() == 0 && GetNow() > last_end_time_ + kTargetLatency) budget_.SetLimit(kInitialSize);
    return budget_.Charge(byte_count);
  }
  Task<bool> WaitUntilStart(uint64_t ticket) { return budget_.WaitForCapacity(ticket, kNoDeadline); }
  void Remove(uint64_t byte_count) {
    last_end_time_ = GetNow();
    budget_.Release(byte_count);
  }

  // Precedes Remove.
  void RecordUpload(uint64_t byte_count, Duration duration) {
    const uint64_t size = budget_.GetLimit();
    if (duration > kTargetLatency) {
      budget_.SetLimit(size - std::min(byte_count, size - kMaxChunkSize));
    } else if (2 * budget_.GetUsedBytes() >= size) {
      budget_.SetLimit(std::min(size + byte_count, kMaxSize));
    }
  }

  // Whether further uploads could make a flush time out.
  bool IsBacklogFull() const { return budget_.GetUsedBytes() >= kMaxBacklogWindows * budget_.GetLimit(); }

 private:
  static constexpr uint64_t kInitialSize = 2 * kMaxChunkSize;
  static constexpr uint64_t kMaxSize = 32 * kMaxChunkSize;
  static constexpr uint64_t kMaxBacklogWindows = 4;
  static constexpr Duration kTargetLatency = 1500ms;

  ByteBudget budget_{kInitialSize};
  TimePoint last_end_time_;
};

}  // namespace firn
