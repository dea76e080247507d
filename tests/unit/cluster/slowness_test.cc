#include "cluster/slowness.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

pb::NodeHealth MakeHealth(Duration network_delay, Duration disk_delay, Duration cpu_delay) {
  pb::NodeHealth health;
  health.set_network_delay_us(network_delay / 1us);
  health.set_disk_delay_us(disk_delay / 1us);
  health.set_cpu_delay_us(cpu_delay / 1us);
  return health;
}

TEST(SlownessTest, BusyLoopsExplainTheDelaysOfProbesAndWrites) {
  const pb::NodeHealth peer = MakeHealth(200us, 1ms, 100us);
  const pb::NodeHealth own = MakeHealth(40ms, 40ms, 100us);
  EXPECT_EQ(FindSlowResource(own, {}, {&peer, &peer}), pb::IMPAIRMENT_SLOW_NETWORK);
  EXPECT_EQ(FindSlowResource(own, {.first_reactor = 15ms, .maximum = 15ms}, {&peer, &peer}), pb::IMPAIRMENT_NONE);
}

TEST(SlownessTest, NodeMustBeSlowerThanMostOfItsPeers) {
  const pb::NodeHealth fast = MakeHealth(200us, 1ms, 100us);
  const pb::NodeHealth slow = MakeHealth(200us, 100ms, 100us);
  const pb::NodeHealth unmeasured;
  EXPECT_EQ(FindSlowResource(slow, {}, {}), pb::IMPAIRMENT_NONE);
  EXPECT_EQ(FindSlowResource(slow, {}, {&unmeasured}), pb::IMPAIRMENT_NONE);
  EXPECT_EQ(FindSlowResource(slow, {}, {&fast, &slow}), pb::IMPAIRMENT_NONE);
  EXPECT_EQ(FindSlowResource(slow, {}, {&fast, &fast, &slow}), pb::IMPAIRMENT_SLOW_DISK);
}

TEST(SlownessTest, LossesCountWhateverTheRoundTripsAndTheLoad) {
  LossWindow window;
  window.AddSample({.sent_count = 5000, .lost_count = 0});
  window.AddSample({.sent_count = 10, .lost_count = 5});  // Of a new connection.
  EXPECT_EQ(window.GetMeanDelay(), std::nullopt);
  window.AddSample({.sent_count = 110, .lost_count = 15});
  ASSERT_EQ(window.GetMeanDelay(), 20ms);

  pb::NodeHealth peer;
  peer.set_loss_delay_us(0);
  pb::NodeHealth own;
  own.set_loss_delay_us(20'000);
  EXPECT_EQ(FindSlowResource(own, {.first_reactor = 15ms}, {&peer, &peer}), pb::IMPAIRMENT_SLOW_NETWORK);
}

// As with a narrow link, or with an overload that is taken for slowness.
TEST(SlownessTest, NodeThatIsSlowOnlyWhileItLeadsRelapsesEverMoreRarely) {
  SlownessFilter filter;
  int relapse_count = 0;
  for (TimePoint now{1h}; now < TimePoint(2h); now += 100ms) {
    const bool is_leading = filter.GetVerdict() == pb::IMPAIRMENT_NONE;
    filter.AddObservation(is_leading ? pb::IMPAIRMENT_SLOW_NETWORK : pb::IMPAIRMENT_NONE, now);
    if (is_leading && filter.GetVerdict() != pb::IMPAIRMENT_NONE) ++relapse_count;
  }
  EXPECT_GE(relapse_count, 6);
  EXPECT_LE(relapse_count, 12);
}

// The median of an idle log's write delays keeps the samples of a short stall.
TEST(SlownessTest, OldSamplesBeginNoVerdict) {
  SlownessFilter filter;
  const TimePoint stall_end{1h};
  TimePoint now = stall_end;
  for (; now < stall_end + 1min; now += 100ms) {
    filter.AddObservation(pb::IMPAIRMENT_SLOW_DISK, now, stall_end);
    ASSERT_EQ(filter.GetVerdict(), pb::IMPAIRMENT_NONE);
  }
  const TimePoint write_time = now;
  for (; now < write_time + 1min; now += 100ms) {
    filter.AddObservation(pb::IMPAIRMENT_SLOW_DISK, now, write_time);
    ASSERT_EQ(filter.GetVerdict(), pb::IMPAIRMENT_SLOW_DISK);
  }
}

}  // namespace
}  // namespace firn
