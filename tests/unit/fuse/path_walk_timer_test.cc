#include "fuse/callers/path_walk_timer.h"

#include <gtest/gtest.h>

#include "io/notifier.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

Task<bool> IsSampleDueAfterDelay(Duration excluded_duration) {
  PathWalkTimer timer;
  co_await Sleep(1100ms);
  timer.ExcludeDuration(excluded_duration);
  co_return timer.IsSampleDue();
}

TEST(PathWalkTimerTest, OnlyTimeInRequestsMakesASampleDue) {
  SystemLoop loop;
  EXPECT_TRUE(loop.RunUntilComplete(IsSampleDueAfterDelay(0s)));
  EXPECT_FALSE(loop.RunUntilComplete(IsSampleDueAfterDelay(1h)));
}

}  // namespace
}  // namespace firn
