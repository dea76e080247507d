#include "fuse/kernel/reply_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr pid_t kThread = 7;
constexpr Fid kFid = 100;

class ReplyMonitorTest : public testing::Test {
 protected:
  Task<std::optional<uint64_t>> GetCpuTicks() const { co_return cpu_ticks_; }

  Task<> Invalidate(ReplyMonitor::Grants grants) {
    invalidated_fids_.insert(invalidated_fids_.end(), grants.attributes.begin(), grants.attributes.end());
    co_return;
  }

  Task<bool> WaitForLateReplies(Fid fid) {
    co_await monitor_.WaitForLateReplies(fid, fid, kNoDeadline);
    co_return true;
  }

  void AddReply(Fid fid) {
    process_.Invoke([&] { monitor_.AddReply(kThread).attributes.push_back(fid); });
  }

  std::optional<uint64_t> cpu_ticks_ = 50;  // The thread waits for a CPU.
  std::vector<Fid> invalidated_fids_;
  sim::World world_;
  sim::Process& process_ = world_.AddClient("mount");
  ReplyMonitor& monitor_ = process_.Own(
      std::make_unique<ReplyMonitor>([this](pid_t /*thread*/) { return GetCpuTicks(); },
                                     [this](ReplyMonitor::Grants grants) { return Invalidate(std::move(grants)); }));
};

TEST_F(ReplyMonitorTest, TimelyRepliesAreNotInvalidated) {
  AddReply(kFid);
  world_.RunFor(10ms);
  AddReply(kFid + 1);
  cpu_ticks_.reset();
  world_.RunFor(1s);
  EXPECT_THAT(invalidated_fids_, IsEmpty());
}

TEST_F(ReplyMonitorTest, RevocationWaitsUntilALateReplyIsInvalidated) {
  AddReply(kFid);
  world_.RunFor(2s);
  const auto affected_wait = world_.Start(process_, WaitForLateReplies(kFid));
  const auto unrelated_wait = world_.Start(process_, WaitForLateReplies(kFid + 1));
  world_.RunFor(1s);
  EXPECT_FALSE(affected_wait->has_value());
  EXPECT_TRUE(unrelated_wait->has_value());
  EXPECT_THAT(invalidated_fids_, IsEmpty());

  cpu_ticks_ = 60;
  world_.RunFor(20ms);
  EXPECT_THAT(invalidated_fids_, ElementsAre(kFid));
  EXPECT_TRUE(affected_wait->has_value());
}

TEST_F(ReplyMonitorTest, ReplyIsLateIfTheMountWasPaused) {
  AddReply(kFid);
  process_.Pause();
  world_.RunFor(5s);
  cpu_ticks_.reset();
  process_.Resume();
  world_.RunFor(1ms);
  EXPECT_THAT(invalidated_fids_, ElementsAre(kFid));
}

TEST_F(ReplyMonitorTest, NextReplyToTheThreadConfirmsALateOne) {
  AddReply(kFid);
  world_.RunFor(1s);
  AddReply(kFid + 1);
  EXPECT_THAT(invalidated_fids_, ElementsAre(kFid));
}

}  // namespace
}  // namespace firn
