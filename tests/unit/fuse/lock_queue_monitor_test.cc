#include "fuse/kernel/lock_queue_monitor.h"

#include <sys/syscall.h>

#include <map>

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <gtest/gtest.h>

#include "client/state_archive.h"
#include "sim/runtime/sim_lock.h"
#include "sim/runtime/world.h"

namespace firn {
namespace {

constexpr Fid kRenameLock = LockQueueMonitor::kRenameLock;

class LockQueueMonitorTest : public testing::Test {
 protected:
  struct Call {
    std::vector<Fid> locks = {kRootFid};  // In the kernel's order.
    LockMode mode = LockMode::kExclusive;
    Duration duration = 500ms;
    Duration cpu_wait{};  // Between the acquisition of the locks and the request.
    bool fails = false;
  };

  Task<> MakeCalls(Call call, int call_count) {
    const bool is_shared = call.mode == LockMode::kLookup && system_call_ == SYS_statx;
    TimePoint reply_time = GetNow() - 1h;
    for (int index = 0; index < call_count; ++index) {
      const TimePoint start_time = GetNow();
      std::vector<sim::SimLock::Guard> guards;
      guards.reserve(call.locks.size());
      for (const Fid lock : call.locks) guards.push_back(co_await locks_[lock].Acquire(is_shared));
      co_await Sleep(call.cpu_wait);
      LockQueueMonitor::Holder holder{.locks = {call.locks.back()}, .mode = call.mode, .start_time = GetNow()};
      if (monitor_.MayHaveLongQueue(call.locks.back())) holder.SetSystemCall({.number = system_call_});
      const bool is_admitted = monitor_.BeginRequest(holder, GetNow() - reply_time);
      co_await Sleep(is_admitted ? std::max(call.duration, outage_end_ - GetNow()) : 50us);
      monitor_.EndRequest(holder, call.fails || !is_admitted);
      reply_time = GetNow();
      ++(is_admitted ? admitted_count_ : rejected_count_);
      max_duration_ = std::max(max_duration_, GetNow() - start_time);
    }
  }

  void StartThreads(int thread_count, const Call& call, int call_count = 1) {
    for (int thread = 0; thread < thread_count; ++thread) threads_.Spawn(MakeCalls(call, call_count));
  }
  void JoinThreads() { world_.Run(threads_.WaitUntilAtMost(0)); }

  Task<bool> ProbeLock(Fid lock) {
    ++probe_count_;
    if (lock == kRenameLock && rejected_count_ > 0 && std::exchange(overtakes_draining_queue_, false)) co_return true;
    std::ignore = co_await locks_[lock].Acquire();
    co_return true;
  }

  std::optional<Fid> FindParent(Fid directory) const {
    return has_subdirectories_ && directory > kRootFid ? std::optional(kRootFid) : std::nullopt;
  }

  sim::World world_;
  bool has_subdirectories_ = false;
  std::map<Fid, sim::SimLock> locks_;
  int system_call_ = SYS_unlinkat;
  int probe_count_ = 0;
  bool overtakes_draining_queue_ = false;  // One probe does.
  int inspection_count_ = 0;
  LockQueueMonitor monitor_{[this](Fid lock) { return ProbeLock(lock); },
                            [this](pid_t /*thread*/) {
                              ++inspection_count_;
                              return SystemCall{.number = system_call_};
                            },
                            [this](Fid directory) { return FindParent(directory); }};
  TimePoint outage_end_;
  int admitted_count_ = 0;
  int rejected_count_ = 0;
  Duration max_duration_{};
  TaskScope threads_;
};

TEST_F(LockQueueMonitorTest, LongQueueIsBoundedAndMakesProgress) {
  for (const Duration duration : {Duration(100ms), Duration(500ms), Duration(10s)}) {
    admitted_count_ = 0;
    StartThreads(200, {.duration = duration, .fails = duration == 10s}, 50);
    JoinThreads();
    EXPECT_LE(max_duration_, 21s);
    EXPECT_GT(admitted_count_, duration == 10s ? 0 : 1);
  }
}

TEST_F(LockQueueMonitorTest, RemovalsThatWaitForBusyDirectoriesDoNotAddUp) {
  has_subdirectories_ = true;
  for (Fid directory = kRootFid + 1; directory <= kRootFid + 40; ++directory)
    StartThreads(2, {.locks = {directory}, .duration = 2s}, 100);
  world_.RunFor(1s);
  for (Fid directory = kRootFid + 1; directory <= kRootFid + 40; ++directory)
    StartThreads(1, {.locks = {kRootFid, directory}, .duration = 1ms});
  JoinThreads();
  EXPECT_LE(max_duration_, 25s);
}

TEST_F(LockQueueMonitorTest, HoldersThatWaitForACpuDoNotHideAQueue) {
  for (int group = 0; group < 20; ++group) {
    StartThreads(1, {.cpu_wait = 600ms});
    StartThreads(9, {});
  }
  world_.RunFor(15s);
  EXPECT_GT(rejected_count_, 0);
  JoinThreads();
  EXPECT_LE(max_duration_, 25s);
}

TEST_F(LockQueueMonitorTest, ShortQueueIsNeverRejectedHoweverLongItLasts) {
  for (const int thread_count : {1, 2, 6, 11}) {
    StartThreads(thread_count, {}, 200);
    JoinThreads();
    EXPECT_EQ(rejected_count_, 0) << thread_count;
  }
}

TEST_F(LockQueueMonitorTest, SeriesOfNewProcessesIsNotAQueue) {
  for (int index = 0; index < 100; ++index) {
    StartThreads(1, {.duration = 1s});
    JoinThreads();
  }
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, OutageBeforeFastRequestsRejectsNothing) {
  for (const Duration outage : {3s, 8s, 10s}) {
    outage_end_ = GetNow() + outage;
    StartThreads(200, {.duration = 6ms}, 2);
    JoinThreads();
    EXPECT_EQ(rejected_count_, 0) << outage.count();
    world_.RunFor(3s);
  }
}

TEST_F(LockQueueMonitorTest, DrainedQueueAdmitsAgain) {
  StartThreads(200, {});
  JoinThreads();
  ASSERT_GT(std::exchange(rejected_count_, 0), 0);
  world_.RunFor(1ms);
  StartThreads(1, {});
  JoinThreads();
  EXPECT_EQ(rejected_count_, 0);
}

TEST_F(LockQueueMonitorTest, OnlyFailedTransfersCountAsSlow) {
  StartThreads(50, {.mode = LockMode::kTransfer, .duration = 2s});
  JoinThreads();
  EXPECT_EQ(rejected_count_, 0);
  StartThreads(50, {.mode = LockMode::kTransfer, .duration = 10s, .fails = true});
  JoinThreads();
  EXPECT_GE(rejected_count_, 48);
}

TEST_F(LockQueueMonitorTest, SharedLookupsGetNoProbe) {
  system_call_ = SYS_statx;
  StartThreads(8, {.mode = LockMode::kLookup, .duration = 2s}, 20);
  JoinThreads();
  EXPECT_EQ(rejected_count_, 0);
  EXPECT_EQ(probe_count_, 0);
}

TEST_F(LockQueueMonitorTest, LookupsInDifferentDirectoriesQueueOnTheRenameLock) {
  system_call_ = SYS_renameat;
  for (Fid index = 0; index < 800; ++index)
    StartThreads(1, {.locks = {kRenameLock, kRootFid + index}, .mode = LockMode::kLookup, .duration = 150ms});
  JoinThreads();
  EXPECT_LE(max_duration_, 14s);
}

TEST_F(LockQueueMonitorTest, ProbeThatOvertakesTheWaitersDoesNotEndTheDrain) {
  overtakes_draining_queue_ = true;
  StartThreads(100, {.locks = {kRenameLock}});
  world_.RunFor(2s);
  StartThreads(100, {.locks = {kRenameLock}});
  JoinThreads();
  EXPECT_FALSE(overtakes_draining_queue_);
  EXPECT_LE(max_duration_, 14s);
}

TEST_F(LockQueueMonitorTest, RenamesBehindTheQueuesOfSeveralDirectoriesShareOneLimit) {
  system_call_ = SYS_renameat;
  for (Fid index = 0; index < 10; ++index) {
    StartThreads(10, {.locks = {kRootFid + index}}, 20);
    StartThreads(1, {.locks = {kRenameLock, kRootFid + index}, .mode = LockMode::kLookup});
  }
  JoinThreads();
  EXPECT_LE(max_duration_, 25s);
}

TEST_F(LockQueueMonitorTest, EarlierPartOfAWaitersCallCounts) {
  StartThreads(200, {});
  world_.RunFor(500ms);
  monitor_.RecordWaiter(kRootFid, GetNow() - 15s);
  JoinThreads();
  EXPECT_LE(max_duration_, 5s);
}

TEST_F(LockQueueMonitorTest, FastRequestsCauseNoProbeAndNoInspection) {
  StartThreads(100, {.mode = LockMode::kLookup, .duration = 2ms}, 100);
  StartThreads(100, {.duration = 4ms}, 100);
  JoinThreads();
  EXPECT_EQ(probe_count_ + inspection_count_ + rejected_count_, 0);
  EXPECT_EQ(monitor_.GetBacklogAge(), 0s);
}

TEST_F(LockQueueMonitorTest, BacklogAgeFollowsTheQueueAndEnds) {
  StartThreads(10, {});
  JoinThreads();
  EXPECT_GE(monitor_.GetBacklogAge(), 3s);
  world_.RunFor(LockQueueMonitor::kMaxWait);
  EXPECT_EQ(monitor_.GetBacklogAge(), 0s);
}

TEST_F(LockQueueMonitorTest, ShortBacklogAgeEndsAfterFiveTimesItsDuration) {
  StartThreads(1, {.duration = 100ms});
  JoinThreads();
  world_.RunFor(499ms);
  EXPECT_EQ(monitor_.GetBacklogAge(), 100ms);
  world_.RunFor(1ms);
  EXPECT_EQ(monitor_.GetBacklogAge(), 0s);
}

TEST_F(LockQueueMonitorTest, SuccessorOfATakeoverKeepsTheAgeOfAQueue) {
  StartThreads(200, {});
  world_.RunFor(8s);
  std::string state;
  {
    google::protobuf::io::StringOutputStream stream(&state);
    google::protobuf::io::CodedOutputStream output(&stream);
    StateArchive writer(output, /*version=*/1);
    writer(monitor_);
  }
  LockQueueMonitor successor([this](Fid lock) { return ProbeLock(lock); },
                             [](pid_t /*thread*/) { return SystemCall(); },
                             [this](Fid directory) { return FindParent(directory); });
  google::protobuf::io::ArrayInputStream stream(state.data(), static_cast<int>(state.size()));
  google::protobuf::io::CodedInputStream input(&stream);
  StateArchive reader(input, /*version=*/1);
  reader(successor);
  ASSERT_FALSE(reader.HasFailed());

  world_.RunFor(2s);
  EXPECT_GE(successor.GetMaxWait(kRootFid), 10s);
  JoinThreads();
  world_.RunFor(5s);
  EXPECT_EQ(successor.GetMaxWait(kRootFid), 0s);
}

}  // namespace
}  // namespace firn
