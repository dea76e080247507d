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
    if (budget_.GetUsedBytes() == 0 && GetNow() > last_end_time_ + kMinTargetLatency) {
      budget_.SetLimit(kInitialSize);
      base_latency_ = kMaxTargetLatency;
    }
    return budget_.Charge(byte_count);
  }
  Task<bool> WaitUntilStart(uint64_t ticket) { return budget_.WaitForCapacity(ticket, kNoDeadline); }
  void Remove(uint64_t byte_count) {
    last_end_time_ = GetNow();
    budget_.Release(byte_count);
  }

  uint64_t GetSize() const { return budget_.GetLimit(); }

  // Precedes Remove. `start_size` is what GetSize returned at the start of the upload.
  void RecordUpload(uint64_t byte_count, Duration duration, uint64_t start_size) {
    const uint64_t size = GetSize();
    // A latency that a smaller window would not lower, as that of slow disks, is no congestion.
    base_latency_ = start_size == kMaxChunkSize ? duration : std::min(base_latency_, duration);
    const Duration target = std::clamp(base_latency_ * 3 / 2, kMinTargetLatency, kMaxTargetLatency);
    // If the link is the limit, the latency is proportional to the size.
    const double target_size =
        static_cast<double>(start_size) * (target / std::chrono::duration<double>(duration + 1ms));
    if (target_size < static_cast<double>(size)) {
      budget_.SetLimit(size - std::min(byte_count, size - kMaxChunkSize));
    } else if (2 * budget_.GetUsedBytes() >= size) {
      budget_.SetLimit(std::min({size + 2 * byte_count, static_cast<uint64_t>(target_size), kMaxSize}));
    }
  }

  // Whether further uploads could make a flush time out.
  bool IsBacklogFull() const { return budget_.GetUsedBytes() >= kMaxBacklogWindows * budget_.GetLimit(); }

 private:
  static constexpr uint64_t kInitialSize = 2 * kMaxChunkSize;
  static constexpr uint64_t kMaxSize = 32 * kMaxChunkSize;
  static constexpr uint64_t kMaxBacklogWindows = 3;
  static constexpr Duration kMinTargetLatency = 2s;
  static constexpr Duration kMaxTargetLatency = 5s;  // Below the timeout of a request with a full chunk.

  ByteBudget budget_{kInitialSize};
  Duration base_latency_ = kMaxTargetLatency;
  TimePoint last_end_time_;
};

}  // namespace firn
