#include "fuse/kernel/lock_queue_monitor.h"

#include <array>
#include <deque>

#include <gtest/gtest.h>

namespace firn {
namespace {

// Models threads that queue on the kernel's lock of one directory.
class LockQueueMonitorTest : public testing::Test {
 protected:
  struct Waiter {
    pid_t thread;
    TimePoint call_time;
    int remaining_call_count;
    bool has_stolen = false;
  };

  // With `may_steal`, a thread that calls again gets the lock once before the first waiter.
  void RunThreads(int thread_count, int call_count, Duration request_duration, bool may_steal) {
    std::deque<Waiter> queue;
    for (int index = 0; index < thread_count; ++index) queue.push_back({++last_thread_, now_, call_count});
    while (!queue.empty()) {
      Waiter waiter = queue.front();
      queue.pop_front();
      const LockQueueMonitor::Call call{locks_, waiter.thread, LockMode::kExclusive, now_};
      const bool is_admitted = monitor_.Admit(call);
      now_ += is_admitted ? request_duration : 200us;
      monitor_.RecordEnd(call, now_, !is_admitted);
      ++(is_admitted ? admitted_count_ : rejected_count_);
      longest_call_ = std::max(longest_call_, now_ - std::exchange(waiter.call_time, now_));
      if (--waiter.remaining_call_count == 0) continue;
      waiter.has_stolen = may_steal && !waiter.has_stolen;
      queue.insert(waiter.has_stolen ? queue.begin() : queue.end(), waiter);
    }
  }

  Duration thread_age_ = Duration::max();
  LockQueueMonitor monitor_{[this](pid_t /*thread*/) { return thread_age_; }};
  std::array<Fid, 1> locks_ = {kRootFid};
  TimePoint now_{1h};
  pid_t last_thread_ = 0;
  int admitted_count_ = 0;
  int rejected_count_ = 0;
  Duration longest_call_{};
};

TEST_F(LockQueueMonitorTest, LongQueueIsBoundedAndMakesProgress) {
  for (const Duration request_duration : {Duration(100ms), Duration(500ms), Duration(10s)}) {
    for (const bool may_steal : {false, true}) {
      admitted_count_ = 0;
      RunThreads(200, 50, request_duration, may_steal);
      EXPECT_GT(admitted_count_, 1);
      now_ += 2s;
    }
  }
  EXPECT_LE(longest_call_, 21s);
}

TEST_F(LockQueueMonitorTest, HoldersThatWaitForACpuDoNotHideAQueue) {
  monitor_.SetProbeStarter([](Fid /*lock*/) {});  // The probe stays behind all callers.
  const TimePoint start_time = now_;
  while (rejected_count_ == 0 && now_ < start_time + 1min) {
    RunThreads(/*thread_count=*/5, /*call_count=*/1, 1s, /*may_steal=*/false);
    now_ += 300ms;
  }
  EXPECT_LT(now_ - start_time, 15s);
}

TEST_F(LockQueueMonitorTest, ShortQueueIsNeverRejectedHoweverLongItLasts) {
  for (const int thread_count : {1, 2, 6}) {
    for (const bool may_steal : {false, true}) {
      RunThreads(thread_count, 200, 500ms, may_steal);
      now_ += 2s;
    }
  }
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, SeriesOfNewProcessesIsNotAQueue) {
  thread_age_ = 20ms;
  for (int index = 0; index < 100; ++index) RunThreads(1, 1, 1s, false);
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, FailoverBeforeFastRequestsRejectsNothing) {
  RunThreads(1, 1, 6s, false);
  RunThreads(3000, 10, 1ms, true);
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, RecoveryAfterMaxWaitRejectsNothing) {
  RunThreads(2, 1, 5s, false);
  RunThreads(40, 10, 1ms, true);
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, DrainedQueueAdmitsAgain) {
  RunThreads(200, 1, 500ms, false);
  EXPECT_EQ(admitted_count_, 18);
  now_ += 1500ms;
  RunThreads(1, 1, 500ms, false);
  EXPECT_EQ(admitted_count_, 19);
}

TEST_F(LockQueueMonitorTest, OnlyFailedTransfersCountAsSlow) {
  const auto run_transfer = [&](bool has_failed) {
    const LockQueueMonitor::Call call{locks_, ++last_thread_, LockMode::kTransfer, now_};
    const bool is_admitted = monitor_.Admit(call);
    monitor_.RecordEnd(call, now_ += 20s, has_failed);
    return is_admitted;
  };
  for (int index = 0; index < 10; ++index) EXPECT_TRUE(run_transfer(/*has_failed=*/false));
  EXPECT_TRUE(run_transfer(/*has_failed=*/true));
  EXPECT_FALSE(run_transfer(/*has_failed=*/true));
}

TEST_F(LockQueueMonitorTest, HoldersThatWaitForFilesShareOneLimit) {
  EXPECT_EQ(monitor_.RecordWaitingHolder(kRootFid, now_ - 8s, now_), 8s);
  now_ += 8s;
  EXPECT_EQ(monitor_.RecordWaitingHolder(kRootFid, now_ - 8s, now_), 16s);
  RunThreads(200, 1, 500ms, false);
  EXPECT_EQ(admitted_count_, 18);
}

TEST_F(LockQueueMonitorTest, SharedLookupsFormNoQueue) {
  for (int index = 0; index < 1000; ++index) {
    const LockQueueMonitor::Call call{locks_, ++last_thread_, LockMode::kShared, now_};
    ASSERT_TRUE(monitor_.Admit(call));
    monitor_.RecordEnd(call, now_ += 30ms, /*has_failed=*/false);
  }
  RunThreads(1, 1, 30ms, false);
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, LookupsInDifferentDirectoriesQueueOnTheRenameLock) {
  const TimePoint start_time = now_;
  for (pid_t thread = 1; thread <= 800; ++thread) {
    const std::array<Fid, 2> locks = {kRootFid + thread, LockQueueMonitor::kRenameLock};
    const bool is_inspected = monitor_.MayHaveQueued(now_ - start_time, now_);
    const LockQueueMonitor::Call call{std::span(locks).first(is_inspected ? 2 : 1), thread,
                                      is_inspected ? LockMode::kExclusiveLookup : LockMode::kShared, now_,
                                      now_ - start_time};
    const bool is_admitted = monitor_.Admit(call);
    monitor_.RecordEnd(call, now_ += is_admitted ? 150ms : 2ms, !is_admitted);
  }
  EXPECT_LE(now_ - start_time, 15s);
}

TEST_F(LockQueueMonitorTest, OnlyAnIdleThreadBehindSlowRequestsIsInspected) {
  RunThreads(1000, 1, 1ms, false);
  EXPECT_FALSE(monitor_.MayHaveQueued(Duration::max(), now_));
  RunThreads(8, 1, 500ms, false);
  EXPECT_TRUE(monitor_.MayHaveQueued(4s, now_));
  EXPECT_FALSE(monitor_.MayHaveQueued(100ms, now_));
  EXPECT_FALSE(monitor_.MayHaveQueued(Duration::max(), now_ + 2s));
}

TEST(LockBacklogTest, AgeAddsUpBehindALockAndOutlastsTheBacklogOfAFailover) {
  LockQueueMonitor monitor([](pid_t /*thread*/) { return Duration(1h); });
  const Fid lock = kRootFid;
  TimePoint now = TimePoint() + 1h;
  EXPECT_EQ(monitor.GetBacklogAge(now), 0s);
  for (const pid_t thread : {1, 2}) {
    const LockQueueMonitor::Call call{{&lock, 1}, thread, LockMode::kExclusive, now};
    EXPECT_TRUE(monitor.Admit(call));
    now += 1s;
    monitor.RecordEnd(call, now, /*has_failed=*/false);
  }
  EXPECT_EQ(monitor.GetBacklogAge(now + 8s), 2s);
  EXPECT_EQ(monitor.GetBacklogAge(now + LockQueueMonitor::kMaxWait), 0s);
}

TEST(LockBacklogTest, ShortAgeEndsAfterFiveTimesItsDuration) {
  LockQueueMonitor monitor([](pid_t /*thread*/) { return Duration(1h); });
  const Fid lock = kRootFid;
  const LockQueueMonitor::Call call{{&lock, 1}, 1, LockMode::kExclusive, TimePoint() + 1h};
  const TimePoint end_time = call.start_time + 100ms;
  EXPECT_TRUE(monitor.Admit(call));
  monitor.RecordEnd(call, end_time, /*has_failed=*/false);
  EXPECT_EQ(monitor.GetBacklogAge(end_time + 499ms), 100ms);
  EXPECT_EQ(monitor.GetBacklogAge(end_time + 500ms), 0s);
}

}  // namespace
}  // namespace firn
