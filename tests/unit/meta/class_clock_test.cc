#include "meta/state/class_clock.h"

#include <random>
#include <vector>

#include <gtest/gtest.h>

namespace firn::meta {
namespace {

constexpr uint64_t kStartMs = 1'800'000'000'000;

TEST(ClassClockTest, CutoffIsTheWallTimeOfThatAge) {
  pb::ClassClock clock;
  for (uint64_t second = 0; second <= 100; ++second)
    AdvanceClock(clock, second == 0 ? 0 : 1000, kStartMs + 1000 * second);
  EXPECT_EQ(GetCutoff(clock, 30'000), kStartMs + 70'000);
  EXPECT_EQ(GetCutoff(clock, 100'000), std::nullopt);
  EXPECT_EQ(clock.segments_size(), 1);
}

TEST(ClassClockTest, CutoffPrecedesAllLaterReadingsWhateverTheSteps) {
  std::mt19937_64 generator(1);
  pb::ClassClock clock;
  std::vector<uint64_t> readings;  // One for each second of uptime.
  for (uint64_t wall_time_ms = kStartMs; readings.size() < 5000; wall_time_ms += 1000) {
    if (generator() % 10 == 0) wall_time_ms += generator() % 100'000;
    if (generator() % 500 == 0) wall_time_ms -= generator() % 5'000'000;
    AdvanceClock(clock, readings.empty() ? 0 : 1000, wall_time_ms);
    readings.push_back(wall_time_ms);
    ASSERT_LE(clock.segments_size(), kMaxClockSegmentCount);
    const uint64_t age_s = generator() % readings.size();
    ASSERT_LE(GetCutoff(clock, 1000 * age_s).value_or(0),
              *std::min_element(readings.end() - 1 - age_s, readings.end()));
  }
}

}  // namespace
}  // namespace firn::meta
