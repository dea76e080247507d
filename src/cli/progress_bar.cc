#include "cli/progress_bar.h"

#include <unistd.h>

#include <cmath>
#include <iostream>
#include <utility>

#include <fmt/core.h>

namespace firn {
namespace {

constexpr auto kDrawInterval = std::chrono::milliseconds(150);
constexpr size_t kBarWidth = 24;
constexpr std::string_view kEraseLine = "\r\033[K";

std::string FormatSeconds(double seconds) {
  const int64_t whole = std::llround(seconds);
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

}  // namespace

ProgressBar::ProgressBar(bool is_enabled) : is_enabled_(is_enabled && isatty(STDERR_FILENO) == 1) {}

void ProgressBar::Update(uint64_t done_count, uint64_t total_count) {
  const Clock::time_point now = Clock::now();
  if (!is_enabled_ || now < next_draw_time_) return;
  next_draw_time_ = now + kDrawInterval;
  const double elapsed_seconds = std::chrono::duration<double>(now - start_time_).count();
  std::string line = fmt::format("{} done, {} elapsed", done_count, FormatSeconds(elapsed_seconds));
  if (total_count > done_count) {
    const double fraction = static_cast<double>(done_count) / static_cast<double>(total_count);
    const std::string estimate = done_count == 0 ? "?" : FormatSeconds(elapsed_seconds * (1 - fraction) / fraction);
    line = fmt::format("[{:{}}] {:3.0f}% {}/{}, about {} left", std::string(fraction * kBarWidth, '#'), kBarWidth,
                       100 * fraction, done_count, total_count, estimate);
  }
  std::cerr << fmt::format("{}{}", kEraseLine, line);
  is_visible_ = true;
}

void ProgressBar::Erase() {
  if (std::exchange(is_visible_, false)) std::cerr << kEraseLine;
}

}  // namespace firn
