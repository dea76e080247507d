#include "fuse/kernel/outage_budget.h"

#include <gtest/gtest.h>

#include "common/limits.h"
#include "io/task_scope.h"
#include "sim/runtime/sim_lock.h"
#include "sim/runtime/world.h"

namespace firn {
namespace {

class OutageBudgetTest : public testing::Test {
 protected:
  // Makes one request under the lock, which the cluster answers after `latency`.
  Task<> MakeCall(uint64_t key, Duration latency, bool takes_lock = true) {
    const TimePoint start_time = GetNow();
    sim::SimLock::Guard guard;
    if (takes_lock) guard = co_await lock_.Acquire();
    OutageBudget::Entry entry;
    entry.key = key;
    entry.start_time = GetNow();
    entry.pause = GetNow() - start_time;
    const Duration timeout = budget_.BeginRequest(entry, kRequestTimeout);
    co_await Sleep(std::min(latency, timeout) + 50us);
    if (is_recovering_) recovery_time_ = GetNow();
    budget_.EndRequest(entry, /*has_timed_out=*/timeout < latency);
    ++(timeout < latency ? failure_count_ : success_count_);
    max_duration_ = std::max(max_duration_, GetNow() - start_time);
  }

  Task<> RepeatCall(uint64_t key, Duration latency, Duration duration) {
    for (const TimePoint end_time = GetNow() + duration; GetNow() < end_time; co_await Sleep(100ms))
      co_await MakeCall(key, latency, /*takes_lock=*/false);
  }

  void JoinThreads() { world_.Run(threads_.WaitUntilAtMost(0)); }

  sim::World world_;
  sim::SimLock lock_;
  bool is_recovering_ = false;
  TimePoint recovery_time_;
  OutageBudget budget_{[this] { return recovery_time_; }, [] {}, [] { return kNoDeadline; }};
  int failure_count_ = 0;
  int success_count_ = 0;
  Duration max_duration_{};
  TaskScope threads_;
};

TEST_F(OutageBudgetTest, RequestsOnOneNameShareOneDeadline) {
  for (int index = 0; index < 1000; ++index) threads_.Spawn(MakeCall(/*key=*/1, 1h));
  JoinThreads();
  EXPECT_LE(max_duration_, OutageBudget::kSharedTimeout + 1s);
}

TEST_F(OutageBudgetTest, RequestsOnDifferentNamesEndWithinTheBound) {
  for (int index = 0; index < 1000; ++index) threads_.Spawn(MakeCall(index, 1h));
  JoinThreads();
  EXPECT_LE(max_duration_, 27s);
}

TEST_F(OutageBudgetTest, RepeatedShortOutagesAddUp) {
  is_recovering_ = true;
  for (int index = 0; index < 100; ++index) threads_.Spawn(MakeCall(index, 8s));
  JoinThreads();
  EXPECT_LE(max_duration_, 27s);
  EXPECT_EQ(success_count_, 2);
}

TEST_F(OutageBudgetTest, BacklogShortensNoRequest) {
  for (int index = 0; index < 10; ++index) threads_.Spawn(RepeatCall(index, 8s, 2min));
  JoinThreads();
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(OutageBudgetTest, HealthyShardServesBesideRetriesOnADeadOne) {
  threads_.Spawn(RepeatCall(/*key=*/1, 1h, 3min));
  for (int index = 0; index < 1000; ++index) {
    const int expected_count = success_count_ + 1;
    world_.Run(MakeCall(/*key=*/2, 150ms));
    ASSERT_EQ(success_count_, expected_count);
  }
}

TEST_F(OutageBudgetTest, RequestHasItsFullTimeoutAfterTheDrain) {
  for (int index = 0; index < 100; ++index) threads_.Spawn(MakeCall(index, 1h));
  JoinThreads();
  world_.RunFor(1s);
  world_.Run(MakeCall(/*key=*/1, kRequestTimeout));
  EXPECT_EQ(success_count_, 1);
}

}  // namespace
}  // namespace firn
