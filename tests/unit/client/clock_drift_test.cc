#include "unit/client/client_fixture.h"

namespace firn {
namespace {

// first_ runs on a clock that is as slow as docs/guarantees.md allows.
class ClockDriftTest : public ClientTest {
 protected:
  static constexpr int64_t kSlowestDrift = -(int64_t{1} << sim::ProcessClock::kDriftBits) * 149 / 1000;

  void Configure() override {
    config_.lease_duration = 8s;
    config_.session_lease_duration = 8s;
    first_clock_.drift = kSlowestDrift;
  }

  // Returns what the cut-off first_ finds after second_ has removed the name that it had cached.
  ErrorCode LookUpAfterRemoval(bool crashes_leader) {
    CreateFile(second_, "name");
    sim::Process& leader = GetLeader(kFirstShard);
    EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, "name")));
    world_.GetFabric().Isolate(*first_.process);
    if (crashes_leader) leader.Crash();
    EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, "name")));
    return Run(first_, first_->Lookup(root_, kRootFid, "name")).code();
  }
};

TEST_F(ClockDriftTest, LeaseEndsOnASlowClockBeforeTheChangeIsAcknowledged) {
  EXPECT_EQ(LookUpAfterRemoval(/*crashes_leader=*/false), pb::UNAVAILABLE);
}

TEST_F(ClockDriftTest, SessionLeaseEndsOnASlowClockWithinTheGracePeriod) {
  EXPECT_EQ(LookUpAfterRemoval(/*crashes_leader=*/true), pb::UNAVAILABLE);
}

}  // namespace
}  // namespace firn
