#include <set>

#include "unit/client/client_fixture.h"

namespace firn {
namespace {

// Stands in for the kernel of `first_`.
class OwnerObserver final : public CacheObserver {
 public:
  Task<> InvalidateLease(pb::Lease /*lease*/, uint64_t /*kernel_call_id*/) override { co_return; }
  Task<> InvalidateShard(ShardId /*shard*/) override { co_return; }
  Task<> RefreshOwner(Fid /*fid*/) override {
    ++report_count;
    co_return;
  }
  void VisitInodes(FunctionRef<void(Fid)> visit) override {
    for (const Fid fid : inodes) visit(fid);
  }

  std::set<Fid> inodes;
  int report_count = 0;
};

// A base class, so that the observer outlives the clients.
struct ObserverHolder {
  OwnerObserver kernel_;
};

class OwnerReportTest : protected ObserverHolder, public ClientTest {
 protected:
  static constexpr Duration kFilterDelay = 320s;  // Three reports.

  void Configure() override {
    first_options_.observer = &kernel_;
    first_options_.idle_session_timeout = Duration::max();
  }

  void SetUp() override {
    ClientTest::SetUp();
    StartClient(third_, "third", {.idle_session_timeout = Duration::max()});
    known_file_ = CreateFile(second_, "known");
    other_file_ = CreateFile(second_, "other");
    EXPECT_OK(Run(first_, first_->GetAttributes(root_, known_file_)));
    kernel_.inodes = {known_file_};
    EXPECT_OK(Run(third_, third_->GetAttributes(root_, other_file_)));
  }

  // Changes the group of `fid`, and returns whether `first_` has heard of that.
  bool IsChangeReported(Fid fid) {
    pb::SetAttributes change;
    change.set_fid(fid);
    change.set_gid(++last_group_);
    kernel_.report_count = 0;
    EXPECT_OK(Run(second_, second_->SetAttributes(root_, change)));
    return kernel_.report_count > 0;
  }

  Host third_;
  Fid known_file_ = 0;
  Fid other_file_ = 0;
  uint32_t last_group_ = 0;
};

TEST_F(OwnerReportTest, GoesOnlyToClientsThatHaveTheInode) {
  EXPECT_TRUE(IsChangeReported(known_file_));
  EXPECT_FALSE(IsChangeReported(other_file_));
}

TEST_F(OwnerReportTest, LastsUntilTheKernelHasDroppedTheInode) {
  world_.RunFor(kFilterDelay);
  EXPECT_TRUE(IsChangeReported(known_file_));
  kernel_.inodes.clear();
  world_.RunFor(kFilterDelay);
  EXPECT_FALSE(IsChangeReported(known_file_));
}

TEST_F(OwnerReportTest, CoversAnInodeThatReachesTheKernelLate) {
  for (int round = 0; round < 12; ++round) {
    const Fid fid = CreateFile(second_, std::to_string(round));
    EXPECT_OK(Run(first_, first_->GetAttributes(root_, fid)));
    world_.RunFor(30s);
    kernel_.inodes.insert(fid);
    EXPECT_TRUE(IsChangeReported(fid)) << round;
  }
}

TEST_F(OwnerReportTest, NewLeaderReportsEveryInodeUntilItHasAFilter) {
  GetLeader(kFirstShard).Kill();
  world_.RunFor(5s);
  EXPECT_TRUE(IsChangeReported(known_file_));
  world_.RunFor(kFilterDelay);
  EXPECT_TRUE(IsChangeReported(known_file_));
  EXPECT_FALSE(IsChangeReported(other_file_));
}

TEST_F(OwnerReportTest, ClientWithoutAKernelGetsNone) {
  world_.RunFor(2 * config_.lease_duration);
  int poll_count = 0;
  filter_ = [&](const sim::Message& message) {
    poll_count += &message.source == third_.process && message.method == methods::kPoll.id ? 1 : 0;
    return true;
  };
  for (int round = 0; round < 20; ++round) IsChangeReported(other_file_);
  filter_ = nullptr;
  EXPECT_LE(poll_count, 2);
}

}  // namespace
}  // namespace firn
