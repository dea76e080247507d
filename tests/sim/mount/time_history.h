#pragma once

#include <string>
#include <vector>

#include "sim/cluster/violation.h"

namespace firn::sim {

// The mtimes that stat has shown for one directory. Each is outdated once a later change of a name has returned.
class TimeHistory {
 public:
  // For the start of a change, and its success.
  size_t BeginChange() const { return times_.size(); }
  void EndChange(size_t earlier_count) { outdated_count_ = std::max(outdated_count_, earlier_count); }

  // For the start of a stat, and its result.
  size_t BeginRead() const { return outdated_count_; }
  void EndRead(size_t outdated_count, const std::string& description, uint64_t time) {
    const auto position = std::ranges::find(times_, time);
    if (time == 0 || std::cmp_less(position - times_.begin(), outdated_count))
      ReportViolation("{} shows the outdated mtime {}", description, time);
    if (position == times_.end()) times_.push_back(time);
  }

 private:
  std::vector<uint64_t> times_;
  size_t outdated_count_ = 0;
};

}  // namespace firn::sim
