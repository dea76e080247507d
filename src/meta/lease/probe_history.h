#pragma once

#include <bit>
#include <cstdint>
#include <utility>

namespace firn::meta {

// Decides whether a client is slow, from whether each of the last 32 checks found a probe unanswered. A late
// acknowledgement only starts the probes, because a healthy mount can be late too: the invalidation may wait for a
// kernel lock. See journal/slow-clients.md.
class ProbeHistory {
 public:
  bool IsProbing() const { return late_checks_ != 0; }
  bool IsSlow() const { return is_slow_; }

  // Whether the current probe has been unanswered for `check_count` checks. If the previous one took as long, a few
  // checks suffice.
  bool IsProbeOverdue(int64_t check_count) const {
    return pending_check_count_ >= (previous_pending_check_count_ >= check_count ? kRepeatCheckCount : check_count);
  }

  void StartProbing() { late_checks_ = 1; }

  void RecordCheck(bool is_late) {
    late_checks_ = late_checks_ << 1 | (is_late ? 1 : 0);
    is_slow_ = is_slow_ ? late_checks_ != 0 : std::popcount(late_checks_) >= kSlowCheckCount;
    if (is_late) {
      ++pending_check_count_;
    } else {
      previous_pending_check_count_ = std::exchange(pending_check_count_, 0);
    }
  }

 private:
  static constexpr int kSlowCheckCount = 5;
  static constexpr int kRepeatCheckCount = 3;

  uint32_t late_checks_ = 0;  // One bit for each check; the lowest is the latest.
  bool is_slow_ = false;
  int pending_check_count_ = 0;  // The checks that have found the current probe unanswered.
  int previous_pending_check_count_ = 0;
};

}  // namespace firn::meta
