#pragma once

#include <algorithm>
#include <vector>

#include "client/expiring_map.h"
#include "common/ids.h"

namespace firn {

// After a failed page fill the kernel repeats it for each waiting reader, one after another. Those repeats share one
// short timeout, so that a reader waits for unreachable data only once.
class FailedFills {
 public:
  // For a fill that starts now. kNoDeadline unless a fill of the range has just timed out.
  TimePoint BeginFill(Fid fid, uint64_t offset, uint64_t length) {
    Range* range = FindRange(fid, offset, length);
    if (range == nullptr) return kNoDeadline;
    // Each gets a part of the rest, so that the first ones succeed if the data has just come within reach.
    const Duration timeout = std::max<Duration>((range->failure_time + kSharedTimeout - GetNow()) / 4, kMinTimeout);
    range->repeat_time = std::max(range->repeat_time, GetNow() + timeout);
    return GetNow() + timeout;
  }

  void RecordTimeout(Fid fid, uint64_t offset, uint64_t length) {
    std::vector<Range>& ranges = files_.Update(fid);
    std::erase_if(ranges, [this](const Range& range) { return HasExpired(range); });
    Range* range = FindRange(fid, offset, length);
    if (range == nullptr) range = &ranges.emplace_back(offset, offset + length, GetNow());
    range->begin = std::min(range->begin, offset);
    range->end = std::max(range->end, offset + length);
    range->repeat_time = std::max(range->repeat_time, GetNow());
  }

  void RecordSuccess(Fid fid, uint64_t offset, uint64_t length) {
    if (std::vector<Range>* ranges = files_.Find(fid))
      std::erase_if(*ranges, [&](const Range& range) { return range.Overlaps(offset, length); });
  }

  // The mount has held back new requests since `start_time`, and so perhaps a repeat.
  void ExcludePause(TimePoint start_time) {
    pause_start_ = start_time;
    pause_end_ = GetNow();
  }
  void Transfer(auto& archive) { archive(files_); }

 private:
  static constexpr Duration kSharedTimeout = 4s;
  static constexpr Duration kMinTimeout = 2ms;
  static constexpr Duration kMaxGap = 250ms;
  // A program that repeats its read without a pause must get a full timeout again.
  static constexpr Duration kMaxDuration = 2 * kSharedTimeout;
  static constexpr size_t kMaxFileCount = 65536;

  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
    TimePoint failure_time;
    TimePoint repeat_time;  // When the latest repeat ends.

    bool Overlaps(uint64_t offset, uint64_t length) const { return offset < end && begin < offset + length; }
    void Transfer(auto& archive) { archive(begin, end, failure_time, repeat_time); }
  };

  bool HasExpired(const Range& range) const {
    const bool was_paused = range.repeat_time + kMaxGap > pause_start_;
    const TimePoint gap_start = was_paused ? std::max(range.repeat_time, pause_end_) : range.repeat_time;
    return GetNow() >= std::min(gap_start + kMaxGap, range.failure_time + kMaxDuration);
  }

  Range* FindRange(Fid fid, uint64_t offset, uint64_t length) {
    std::vector<Range>* ranges = files_.Find(fid);
    if (ranges == nullptr) return nullptr;
    const auto range = std::ranges::find_if(
        *ranges, [&](const Range& candidate) { return candidate.Overlaps(offset, length) && !HasExpired(candidate); });
    return range == ranges->end() ? nullptr : &*range;
  }

  ExpiringMap<Fid, std::vector<Range>> files_{kMaxFileCount, kMaxDuration};
  TimePoint pause_start_;
  TimePoint pause_end_;
};

}  // namespace firn
