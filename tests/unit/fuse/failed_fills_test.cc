#include "fuse/kernel/failed_fills.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

constexpr Fid kFid = 7;
constexpr uint64_t kLength = 4096;

class FailedFillsTest : public testing::Test {
 protected:
  FailedFillsTest() { fills_.RecordTimeout(kFid, 0, kLength); }

  void PauseMount(Duration duration) {
    const TimePoint start_time = GetNow();
    world_.RunFor(duration);
    fills_.ExcludePause(start_time);
  }

  sim::World world_{1};
  FailedFills fills_;
};

TEST_F(FailedFillsTest, RepeatThatATakeoverHasHeldBackSharesTheTimeout) {
  PauseMount(600ms);
  EXPECT_LE(fills_.BeginFill(kFid, 0, kLength), GetNow() + 1s);
}

TEST_F(FailedFillsTest, PauseDoesNotRenewAnExpiredFailure) {
  world_.RunFor(300ms);
  PauseMount(600ms);
  EXPECT_EQ(fills_.BeginFill(kFid, 0, kLength), kNoDeadline);
}

}  // namespace
}  // namespace firn
