#pragma once

#include <chrono>
#include <cstdint>

namespace firn {

// One line on standard error, if that is a terminal, for work that takes more than a second.
class ProgressBar {
 public:
  explicit ProgressBar(bool is_enabled);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { Erase(); }

  bool IsEnabled() const { return is_enabled_; }

  // `total_count` is an estimate, or 0 if it is unknown.
  void Update(uint64_t done_count, uint64_t total_count);

  // Call before other output. A later Update draws the line again.
  void Erase();

 private:
  using Clock = std::chrono::steady_clock;

  bool is_enabled_;
  bool is_visible_ = false;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_draw_time_ = start_time_ + std::chrono::seconds(1);
};

}  // namespace firn
