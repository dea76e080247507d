#include "runtime/send_limiter.h"

#include <algorithm>
#include <array>
#include <deque>

#include <gtest/gtest.h>

namespace firn {
namespace {

constexpr Duration kTestDuration = 60s;

struct LinkUsage {
  Duration max_queue_delay{};
  double utilization = 0;
};

// The connections start one after another, and always have data. TCP's minimum round-trip time is outdated.
LinkUsage SimulateLink(int64_t bytes_per_second, Duration latency) {
  struct Sender {
    SendLimiter limiter;
    SendLimiter::TcpState state = {.segment_size = 1448};
  };
  struct Transmission {
    Sender& sender;
    uint64_t size;
    TimePoint send_time;
    TimePoint acknowledgement_time;
  };
  std::array<Sender, 12> senders;
  std::deque<Transmission> transmissions;
  LinkUsage usage;
  TimePoint idle_time;
  for (TimePoint now; now < TimePoint() + kTestDuration; now += 1ms) {
    for (; !transmissions.empty() && transmissions.front().acknowledgement_time <= now; transmissions.pop_front()) {
      const Transmission& sent = transmissions.front();
      sent.sender.state.acknowledged_size += sent.size;
      sent.sender.state.unacknowledged_size -= sent.size;
      sent.sender.state.round_trip_time = now - sent.send_time;
      usage.utilization += static_cast<double>(sent.size) / static_cast<double>(kTestDuration / 1s * bytes_per_second);
    }
    for (int index = 0; index < std::ssize(senders) && now >= TimePoint() + index * 700ms; ++index) {
      Sender& sender = senders.at(index);
      for (uint64_t allowance = sender.limiter.UpdateAllowance(sender.state, now); allowance > 0;) {
        const uint64_t size = std::min(allowance, 4 * sender.state.segment_size);
        allowance -= size;
        sender.state.unacknowledged_size += size;
        idle_time = std::max(idle_time, now) + Duration(1s) * static_cast<int64_t>(size) / bytes_per_second;
        usage.max_queue_delay = std::max(usage.max_queue_delay, idle_time - now);
        transmissions.push_back({sender, size, now, idle_time + latency});
      }
    }
  }
  return usage;
}

TEST(SendLimiterTest, SlowLinkIsBusyWithAShortQueue) {
  for (const int64_t bytes_per_second : {1'250'000, 12'500'000}) {
    const LinkUsage usage = SimulateLink(bytes_per_second, 1ms);
    EXPECT_LT(usage.max_queue_delay / 1ms, 450) << bytes_per_second;
    EXPECT_GT(usage.utilization, 0.9) << bytes_per_second;
  }
}

TEST(SendLimiterTest, HighLatencyIsNotTakenForAQueue) { EXPECT_GT(SimulateLink(12'500'000, 500ms).utilization, 0.6); }

}  // namespace
}  // namespace firn
