#include "meta/state/class_clock.h"

#include <algorithm>
#include <ranges>

namespace firn::meta {
namespace {

// A smaller increase of the offset keeps the old one, which is still a lower bound.
constexpr int64_t kMinOffsetIncreaseMs = 500;

// The previous segment, whose offset is lower, then covers its time.
void RemoveSmallestIncrease(google::protobuf::RepeatedPtrField<pb::ClassClock::Segment>& segments) {
  const auto get_increase = [&](int index) { return segments[index].offset_ms() - segments[index - 1].offset_ms(); };
  segments.DeleteSubrange(std::ranges::min(std::views::iota(1, segments.size()), {}, get_increase), 1);
}

}  // namespace

void AdvanceClock(pb::ClassClock& clock, uint64_t elapsed_ms, uint64_t wall_time_ms) {
  clock.set_uptime_ms(clock.uptime_ms() + elapsed_ms);
  pb::ClassClock::Segment current;
  current.set_start_uptime_ms(clock.uptime_ms());
  current.set_offset_ms(static_cast<int64_t>(wall_time_ms - clock.uptime_ms()));
  auto& segments = *clock.mutable_segments();
  bool has_stepped_back = false;
  for (; !segments.empty() && segments.rbegin()->offset_ms() > current.offset_ms(); segments.RemoveLast()) {
    current.set_start_uptime_ms(segments.rbegin()->start_uptime_ms());
    has_stepped_back = true;
  }
  if (segments.empty() || has_stepped_back ||
      current.offset_ms() - segments.rbegin()->offset_ms() >= kMinOffsetIncreaseMs)
    *segments.Add() = current;
  if (segments.size() > kMaxClockSegmentCount) RemoveSmallestIncrease(segments);
}

std::optional<uint64_t> GetCutoff(const pb::ClassClock& clock, uint64_t age_ms) {
  if (clock.uptime_ms() < age_ms) return std::nullopt;
  const uint64_t uptime_ms = clock.uptime_ms() - age_ms;
  for (const pb::ClassClock::Segment& segment : std::views::reverse(clock.segments())) {
    if (segment.start_uptime_ms() < uptime_ms)
      return std::max<int64_t>(0, static_cast<int64_t>(uptime_ms) + segment.offset_ms());
  }
  return std::nullopt;
}

}  // namespace firn::meta
