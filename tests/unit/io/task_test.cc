#include <gmock/gmock.h>

#include "io/future.h"
#include "io/task_scope.h"
#include "sim/runtime/world.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TaskTest : public testing::Test {
 protected:
  Task<> WaitAndRecord(Notifier& source, std::string name, TimePoint deadline = kNoDeadline) {
    const bool is_notified = co_await source.Wait(deadline);
    events.push_back(name + (is_notified ? "" : " timeout"));
  }

  sim::World world;
  std::vector<std::string> events;
  Notifier notifier;
  TaskScope tasks;
};

Task<int> ReturnAfter(Duration delay, int value) {
  co_await Sleep(delay);
  co_return value;
}

Task<> SleepWith(std::shared_ptr<int> counter, Duration delay) { *counter += co_await ReturnAfter(delay, 1); }

Task<int> ReturnOne() { co_return 1; }

Task<int> SumOnes(int count) {
  int sum = 0;
  while (count-- > 0) sum += co_await ReturnOne();
  co_return sum;
}

TEST_F(TaskTest, StartsOnlyWhenSpawned) {
  Task<> task = WaitAndRecord(notifier, "a");
  EXPECT_FALSE(notifier.HasWaiters());
  tasks.Spawn(std::move(task));
  EXPECT_TRUE(notifier.HasWaiters());
}

TEST_F(TaskTest, SynchronousCompletionsDoNotGrowTheStack) { EXPECT_EQ(world.Run(SumOnes(1'000'000)), 1'000'000); }

TEST_F(TaskTest, CancellationDestroysNestedFramesAndTimers) {
  const auto counter = std::make_shared<int>(0);
  tasks.Spawn(SleepWith(counter, 1s));
  tasks.CancelAll();
  EXPECT_EQ(counter.use_count(), 1);
  EXPECT_EQ(tasks.GetTaskCount(), 0);
  world.RunFor(2s);
  EXPECT_EQ(*counter, 0);
}

TEST_F(TaskTest, WaitUntilAtMostCountsRemainingTasks) {
  const auto counter = std::make_shared<int>(0);
  for (const Duration delay : {3s, 1s, 2s}) tasks.Spawn(SleepWith(counter, delay));
  world.Run(tasks.WaitUntilAtMost(1));
  EXPECT_EQ(*counter, 2);
  world.Run(tasks.WaitUntilAtMost(0));
  EXPECT_EQ(*counter, 3);
}

TEST_F(TaskTest, WhenAllRunsConcurrentlyAndKeepsTheOrder) {
  std::vector<Task<int>> inputs;
  for (const int seconds : {3, 1, 2}) inputs.push_back(ReturnAfter(seconds * 1s, seconds));
  const TimePoint start = GetNow();
  EXPECT_THAT(world.Run(WhenAll(std::move(inputs))), ElementsAre(3, 1, 2));
  EXPECT_LT(GetNow() - start, 4s);
  EXPECT_THAT(world.Run(WhenAll<int>({})), IsEmpty());
}

TEST_F(TaskTest, WaitersResumeFromTheLoopInOrder) {
  tasks.Spawn(WaitAndRecord(notifier, "a"));
  tasks.Spawn(WaitAndRecord(notifier, "b", GetNow() + 1s));
  notifier.NotifyAll();
  EXPECT_THAT(events, IsEmpty());
  world.RunFor(2s);
  EXPECT_THAT(events, ElementsAre("a", "b"));
}

TEST_F(TaskTest, WaiterLeavesAtItsDeadline) {
  tasks.Spawn(WaitAndRecord(notifier, "a", GetNow() + 1s));
  world.RunFor(2s);
  EXPECT_THAT(events, ElementsAre("a timeout"));
  EXPECT_FALSE(notifier.HasWaiters());
}

TEST_F(TaskTest, WaiterCancelledAfterItsNotificationDoesNotResume) {
  tasks.Spawn(WaitAndRecord(notifier, "a"));
  notifier.NotifyAll();
  tasks.CancelAll();
  world.RunFor(1s);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(TaskTest, MovedNotifierWakesItsWaitersWhenDestroyed) {
  tasks.Spawn(WaitAndRecord(notifier, "a"));
  {
    const Notifier moved(std::move(notifier));
  }
  world.RunFor(1s);
  EXPECT_THAT(events, ElementsAre("a"));
}

TEST_F(TaskTest, FutureKeepsItsFirstValue) {
  const Future<std::unique_ptr<int>> future;
  const auto result = world.Start(future.Take());
  world.RunFor(1s);
  future.Set(std::make_unique<int>(1));
  future.Set(std::make_unique<int>(2));
  world.RunFor(1s);
  EXPECT_EQ(***result, 1);
}

TEST_F(TaskTest, FutureOutlivesATimeoutAndACancelledTask) {
  const Future<int> future;
  EXPECT_EQ(world.Run(future.TakeUntil(GetNow() + 1s)), std::nullopt);
  std::optional<int> cancelled_result;
  tasks.Spawn(internal::StoreResult(future.Take(), cancelled_result));
  tasks.CancelAll();
  future.Set(5);
  EXPECT_EQ(world.Run(future.Take()), 5);
  EXPECT_EQ(cancelled_result, std::nullopt);
}

}  // namespace
}  // namespace firn
