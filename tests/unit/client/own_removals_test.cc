#include "client/own_removals.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

// A thread that is preempted between reading the clock and End passes an end_time that has already expired.
TEST(OwnRemovalsTest, ChangeThatEndedLongAgoIsForgottenAtOnce) {
  sim::World world;
  const TimePoint end_time = GetNow();
  world.RunFor(1s);
  OwnRemovals removals;
  for (Fid fid = kRootFid; fid < kRootFid + 100; ++fid) {
    removals.Begin(fid);
    removals.End(fid, end_time);
    EXPECT_FALSE(removals.MayFollowRead(fid, end_time - 1ms));
  }
}

}  // namespace
}  // namespace firn
