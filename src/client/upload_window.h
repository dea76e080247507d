#pragma once

#include <algorithm>

#include "client/byte_budget.h"
#include "common/limits.h"

namespace firn {

// Limits a client's running uploads to those that complete within a few seconds, so that a flush waits for no more.
// Uploads start in the order of their arrival.
class UploadWindow {
 public:
  // Returns a ticket for WaitUntilStart. Remove must follow.
  uint64_t Add(uint64_t byte_count) {
    // The link may have changed during a pause.
    if (budget_.GetUsedBytes() == 0 && GetNow() > last_end_time_ + kMaxPause) budget_.SetLimit(kInitialSize);
    return budget_.Charge(byte_count);
  }
  Task<bool> WaitUntilStart(uint64_t ticket) { return budget_.WaitForCapacity(ticket, kNoDeadline); }
  void Remove(uint64_t byte_count) {
    last_end_time_ = GetNow();
    budget_.Release(byte_count);
  }

  bool IsEmpty() const { return budget_.GetUsedBytes() == 0; }
  uint64_t GetSize() const { return budget_.GetLimit(); }

  struct Snapshot {
    uint64_t size = 0;
    uint64_t uploaded_total = 0;
  };
  Snapshot TakeSnapshot() const { return {GetSize(), uploaded_total_}; }

  // Precedes Remove. `start` is from the start of the upload.
  void RecordUpload(uint64_t byte_count, Duration duration, Snapshot start) {
    const uint64_t size = GetSize();
    uploaded_total_ += byte_count;
    // If the bandwidth is the limit, the latency is proportional to the size.
    const double factor = kTargetLatency / std::chrono::duration<double>(duration + 1ms);
    if (static_cast<double>(start.size) * factor < static_cast<double>(size)) {
      budget_.SetLimit(size - std::min(byte_count, size - kMinSize));
    } else if (2 * budget_.GetUsedBytes() >= size) {
      // This upload may have had more than its share of the link, so only the completed bytes count.
      const auto target_size =
          static_cast<uint64_t>(static_cast<double>(uploaded_total_ - start.uploaded_total) * factor);
      budget_.SetLimit(std::min({size + 2 * byte_count, std::max(size, target_size), kMaxSize}));
    }
  }

  // Whether further uploads could make a flush time out.
  bool IsBacklogFull() const { return budget_.GetUsedBytes() > GetSize() * 3 / 2; }

 private:
  static constexpr uint64_t kMinSize = 2 * kMaxChunkSize;
  static constexpr uint64_t kInitialSize = 6 * kMaxChunkSize;
  static constexpr uint64_t kMaxSize = 32 * kMaxChunkSize;
  // Well above the latency of slow disks, which a smaller window would not lower.
  static constexpr Duration kTargetLatency = 6s;
  static constexpr Duration kMaxPause = 2s;

  ByteBudget budget_{kInitialSize};
  TimePoint last_end_time_;
  uint64_t uploaded_total_ = 0;
};

}  // namespace firn
