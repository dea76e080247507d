#include <sched.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <ctime>
#include <latch>
#include <list>
#include <map>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/runtime.h"

namespace firn {
namespace {

using testing::ElementsAre;

Task<> SleepFor(Duration duration) { co_await Sleep(duration); }

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void PostForever(EventLoop& loop) {
  loop.Post([&loop] { PostForever(loop); });
}

TEST(CallbackBacklogTest, KeepsItsOrderAndLetsTimersRun) {
  constexpr int kCallbackCount = 1000;
  SystemLoop loop;
  int run_count = 0;
  int run_count_at_timer = kCallbackCount;
  loop.StartTimer(GetNow(), [&] { run_count_at_timer = run_count; });
  for (int index = 0; index < kCallbackCount; ++index) {
    loop.Post([&run_count, index] {
      EXPECT_EQ(run_count++, index);
      std::this_thread::sleep_for(100us);
    });
  }
  loop.Stop();
  loop.Run();
  EXPECT_EQ(run_count, kCallbackCount);
  EXPECT_LT(run_count_at_timer, 100);
}

TEST(ClockReadingTest, LastsUntilItIsDiscardedOrItsCallbackEnds) {
  SystemLoop loop({.keeps_clock_reading = true});
  std::vector<TimePoint> times;
  const auto record_time = [&] {
    times.push_back(GetNow());
    std::this_thread::sleep_for(1us);
  };
  record_time();
  loop.Post([&] {
    record_time();
    record_time();
    DiscardClockReading();
    record_time();
  });
  loop.Post(record_time);
  loop.StartTimer(GetNow(), [&] {
    record_time();
    loop.Stop();
  });
  loop.Run();
  ASSERT_EQ(times.size(), 6);
  EXPECT_EQ(times[1], times[2]);
  times.erase(times.begin() + 2);
  EXPECT_EQ(std::ranges::adjacent_find(times, std::greater_equal()), times.end());
}

TEST(TimerQueueTest, MatchesAnOrderedMap) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  std::map<std::pair<TimePoint, int>, EventLoop::TimerId> expected;
  std::vector<EventLoop::TimerId> ended_ids = {0};
  int fired_step = -1;
  for (int step = 0; step < 50'000; ++step) {
    if (expected.empty() || random() % 100 < (step % 2000 < 1000 ? 70U : 30U)) {
      const TimePoint deadline(Duration(random() % 50));
      expected[{deadline, step}] = queue.Start(deadline, [&fired_step, step] { fired_step = step; });
      continue;
    }
    const auto timer = std::next(expected.begin(), random() % 2 == 0 ? 0 : random() % expected.size());
    if (timer == expected.begin()) {
      ASSERT_EQ(queue.GetNextDeadline(), timer->first.first);
      queue.TakeNext()();
      ASSERT_EQ(fired_step, timer->first.second);
    } else {
      queue.Cancel(timer->second);
    }
    ended_ids.push_back(expected.extract(timer).mapped());
    queue.Cancel(ended_ids[random() % ended_ids.size()]);
    ASSERT_EQ(queue.GetSize(), expected.size());
  }
}

TEST(SystemLoopTest, RunsIdleCallbacksAfterPostedOnes) {
  SystemLoop loop;
  std::vector<int> order;
  loop.PostWhenIdle([&] { order.push_back(3); });
  loop.Post([&] { order.push_back(1); });
  loop.Post([&] { order.push_back(2); });
  loop.RunUntilComplete(SleepFor(1ms));
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST(SystemLoopTest, ConstantPostingStarvesNothing) {
  SystemLoop loop;
  PostForever(loop);
  const UniqueDescriptor readable(eventfd(1, EFD_CLOEXEC));
  bool has_read = false;
  bool has_been_idle = false;
  const DescriptorWatch watch(readable.Get(), [&] { has_read = true; });
  loop.PostWhenIdle([&] { has_been_idle = true; });
  loop.RunUntilComplete(SleepFor(1ms));
  EXPECT_TRUE(has_read);
  EXPECT_TRUE(has_been_idle);
}

TEST(SystemLoopTest, TimerFiresNotBeforeItsDeadlineAndNotAfterCancellation) {
  SystemLoop loop;
  const EventLoop::TimerId cancelled = loop.StartTimer(GetNow() + 200ms, [] { ADD_FAILURE(); });
  loop.RunUntilComplete(SleepFor(0ms));
  loop.CancelTimer(cancelled);
  const TimePoint start = GetNow();
  loop.RunUntilComplete(SleepFor(250ms));
  EXPECT_GE(GetNow() - start, 250ms);
}

TEST(SystemLoopTest, StopsPollingWhenIdle) {
  SystemLoop loop;
  for (int index = 0; index < 200; ++index) loop.RunUntilComplete(SleepFor(20us));
  const Duration start = GetThreadCpuTime();
  loop.RunUntilComplete(SleepFor(300ms));
  EXPECT_LT(GetThreadCpuTime() - start, 30ms);
}

TEST(SystemLoopTest, SleepsBetweenTheEventsOfALightLoad) {
  SystemLoop loop;
  const Duration start = GetThreadCpuTime();
  for (int index = 0; index < 400; ++index) loop.RunUntilComplete(SleepFor(800us));
  EXPECT_LT(GetThreadCpuTime() - start, 400 * 400us);
}

TEST(AdaptivePollerTest, DoesNotPollWhileTheMachineHasNoFreeCore) {
  const long core_count = sysconf(_SC_NPROCESSORS_ONLN);
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  std::latch started(core_count);
  std::list<std::jthread> threads;
  for (long index = 0; index < core_count; ++index) {
    // They share a core, because a thread that waits for one counts too.
    threads.emplace_back([&](const std::stop_token& stop) {
      sched_setaffinity(0, sizeof(one_core), &one_core);
      started.count_down();
      while (!stop.stop_requested()) sched_yield();
    });
  }
  started.wait();
  std::this_thread::sleep_for(10ms);  // Until an earlier average of the load has expired.
  int check_count = 0;
  EXPECT_FALSE(AdaptivePoller(1s).PollUnlessSuspended([&] { return ++check_count > 1; }));
}

TEST(SystemLoopTest, DestroyedWatchGetsNoPendingEvent) {
  SystemLoop loop;
  const std::array descriptors = {UniqueDescriptor(eventfd(1, EFD_CLOEXEC)), UniqueDescriptor(eventfd(1, EFD_CLOEXEC))};
  std::list<DescriptorWatch> watches;
  int callback_count = 0;
  for (const UniqueDescriptor& descriptor : descriptors) {
    watches.emplace_back(descriptor.Get(), [&] {
      ++callback_count;
      watches.clear();
    });
  }
  loop.RunUntilComplete(SleepFor(1ms));
  EXPECT_EQ(callback_count, 1);
}

TEST(LoopThreadTest, LosesNoWakeupAndKeepsEachThreadsOrder) {
  for (const Duration poll_duration : {0us, 200us}) {
    LoopThread loop_thread("test", {poll_duration});
    std::array<int, 4> counts{};
    std::list<std::jthread> threads;
    for (int& count : counts) {
      threads.emplace_back([&] {
        for (int index = 0; index < 4000; index += 2) {
          loop_thread.GetLoop().Post([&] { ++count; });
          ASSERT_EQ(loop_thread.RunFunction([&] { return count++; }), index + 1);
        }
      });
    }
  }
}

Task<bool> ResumesOnItsOwnThread() {
  const std::thread::id own_thread = std::this_thread::get_id();
  const std::thread::id worker = co_await RunBlocking([] { return std::this_thread::get_id(); });
  co_return worker != own_thread&& std::this_thread::get_id() == own_thread;
}

TEST(WorkerPoolTest, RunsOnAWorkerAndResumesOnTheLoop) { EXPECT_TRUE(LoopThread().RunTask(ResumesOnItsOwnThread())); }

TEST(WorkerPoolTest, RunsJobsConcurrentlyAndQueuesTheRest) {
  std::latch all_started(4);
  std::atomic<int> finished_count = 0;
  {
    WorkerPool pool("test", 4, 50us);
    for (int index = 0; index < 4; ++index) pool.Submit([&] { all_started.arrive_and_wait(); });
    for (int index = 0; index < 10'000; ++index) pool.Submit([&] { ++finished_count; });
  }
  EXPECT_EQ(finished_count, 10'000);
}

TEST(WorkerPoolTest, IdleThreadsExitExceptForOne) {
  constexpr int kThreadCount = 8;
  static std::atomic<int> live_count = 0;
  struct ThreadCounter {
    ThreadCounter() { ++live_count; }
    ~ThreadCounter() { --live_count; }
  };
  {
    WorkerPool pool("test", kThreadCount, Duration::zero(), /*idle_timeout=*/1ms);
    for (int round = 0; round < 20; ++round) {
      const auto all_started = std::make_shared<std::latch>(kThreadCount + 1);
      for (int index = 0; index < kThreadCount; ++index) {
        pool.Submit([all_started] {
          thread_local const ThreadCounter counter;
          all_started->arrive_and_wait();
        });
      }
      all_started->arrive_and_wait();
      while (live_count > 1) std::this_thread::sleep_for(1ms);
      EXPECT_EQ(live_count, 1);
    }
  }
  EXPECT_EQ(live_count, 0);
}

Task<> WaitOnWorker(WorkerPool& pool, std::latch& latch, bool& has_resumed) {
  has_resumed = co_await pool.Run([&latch] { return latch.wait(), true; });
}

TEST(WorkerPoolTest, JobMayOutliveItsTaskAndLoop) {
  std::latch loop_destroyed(1);
  bool has_resumed = false;
  {
    WorkerPool pool("test", 1);
    LoopThread().Spawn(WaitOnWorker(pool, loop_destroyed, has_resumed));
    loop_destroyed.count_down();
  }
  EXPECT_FALSE(has_resumed);
}

}  // namespace
}  // namespace firn
