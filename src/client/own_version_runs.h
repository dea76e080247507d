#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace firn {

// The latest runs of a file's data versions in which each step was a change by this client.
class OwnVersionRuns {
 public:
  void RecordChange(uint64_t previous_version, uint64_t version) {
    if (runs_.empty() || runs_.back().second != previous_version) {
      if (runs_.size() == kMaxRunCount) runs_.erase(runs_.begin());
      runs_.emplace_back(previous_version, version);
    }
    runs_.back().second = version;
  }

  // Whether only this client has changed the file between the versions `first` and `last`.
  bool Covers(uint64_t first, uint64_t last) const {
    return first >= last ||
           std::ranges::any_of(runs_, [&](const auto& run) { return run.first <= first && last <= run.second; });
  }

  void Transfer(auto& archive) { archive(runs_); }

 private:
  static constexpr size_t kMaxRunCount = 512;

  std::vector<std::pair<uint64_t, uint64_t>> runs_;
};

}  // namespace firn
