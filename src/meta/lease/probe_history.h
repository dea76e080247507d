#pragma once

#include <bit>
#include <cstdint>

namespace firn::meta {

// Decides whether a client is slow, from whether each of the last 32 checks found a probe unanswered. A late
// acknowledgement only starts the probes, because a healthy mount can be late too: the invalidation may wait for a
// kernel lock. See journal/slow-clients.md.
class ProbeHistory {
 public:
  bool IsProbing() const { return late_checks_ != 0; }
  bool IsSlow() const { return is_slow_; }

  void StartProbing() { late_checks_ = 1; }

  void RecordCheck(bool is_late) {
    late_checks_ = late_checks_ << 1 | (is_late ? 1 : 0);
    is_slow_ = is_slow_ ? late_checks_ != 0 : std::popcount(late_checks_) >= kSlowCheckCount;
  }

 private:
  static constexpr int kSlowCheckCount = 5;

  uint32_t late_checks_ = 0;  // One bit for each check; the lowest is the latest.
  bool is_slow_ = false;
};

}  // namespace firn::meta
