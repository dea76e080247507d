#include "meta/membership/load_policy.h"

#include <gmock/gmock.h>

namespace firn::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Transfer = LoadPolicy::Transfer;

class LoadPolicyTest : public testing::Test {
 protected:
  // Applies each transfer to `rates_` and `peer_rates_`.
  std::vector<Transfer> RunIntervals(int interval_count, Duration mean_queue_time) {
    std::vector<Transfer> transfers;
    for (int index = 0; index < interval_count; ++index) {
      std::vector<ShardLoad> loads;
      loads.reserve(rates_.size());
      for (const auto& [shard, rate] : rates_) {
        loads.push_back(
            {shard, static_cast<uint64_t>(rate), rate * mean_queue_time, {2, 3}, shard == inherited_shard_});
      }
      if (const std::optional<Transfer> transfer = policy_.AddInterval(loads, peer_rates_)) {
        peer_rates_[transfer->target] += rates_.extract(transfer->shard).mapped();
        transfers.push_back(*transfer);
      }
    }
    return transfers;
  }

  LoadPolicy policy_;
  ShardId inherited_shard_ = 0;
  std::map<ShardId, int> rates_ = {{1, 20'000}, {2, 15'000}, {3, 1000}};
  std::map<NodeId, double> peer_rates_ = {{2, 12'000}, {3, 2000}, {4, 0}};
};

TEST_F(LoadPolicyTest, OverloadedNodePassesOneBusyShardToItsLeastBusyFollower) {
  EXPECT_THAT(RunIntervals(100, 50ms), ElementsAre(Transfer{2, 3}));
}

TEST_F(LoadPolicyTest, UnevenLoadAndShortOverloadsMoveNothing) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(RunIntervals(9, 1s), IsEmpty());
    EXPECT_THAT(RunIntervals(20, 5ms), IsEmpty());
  }
  EXPECT_FALSE(policy_.IsBusy());
}

TEST_F(LoadPolicyTest, NodeThatIsOverloadedByAnInheritedShardPassesOneOnWithinTwoIntervals) {
  const auto gained = rates_.extract(1);
  RunIntervals(20, 0ms);
  rates_[inherited_shard_ = 1] = gained.mapped();
  EXPECT_THAT(RunIntervals(2, 50ms), ElementsAre(Transfer{2, 3}));
}

TEST_F(LoadPolicyTest, InheritedShardWithAShortBacklogMovesNothing) {
  const auto gained = rates_.extract(1);
  RunIntervals(20, 0ms);
  rates_[inherited_shard_ = 1] = gained.mapped();
  EXPECT_THAT(RunIntervals(1, 1s), IsEmpty());
  EXPECT_THAT(RunIntervals(20, 0ms), IsEmpty());
  EXPECT_THAT(RunIntervals(9, 1s), IsEmpty());
}

TEST_F(LoadPolicyTest, SuccessorsOfBusyShardsEvenOutTheFollowers) {
  const std::vector<ShardLoad> loads = {
      {1, 5000, 0s, {1, 2, 3}}, {2, 20'000, 0s, {1, 2, 3}}, {3, 4000, 0s, {1, 2, 3}}, {4, 10, 0s, {1, 2, 3}}};
  EXPECT_EQ(policy_.AddInterval(loads, peer_rates_), std::nullopt);
  EXPECT_THAT(policy_.PlanSuccessors(loads, peer_rates_),
              ElementsAre(testing::Pair(1, 2), testing::Pair(2, 3), testing::Pair(3, 2)));
  EXPECT_THAT(policy_.PlanSuccessors(loads, {{4, 0}}), IsEmpty());
}

TEST_F(LoadPolicyTest, PlanOfSuccessorsChangesOnlyForAClearGain) {
  const auto plan = [this](uint64_t first_count, uint64_t second_count, const std::map<NodeId, double>& peer_rates) {
    const std::vector<ShardLoad> loads = {{1, first_count, 0s, {1, 2, 3}}, {2, second_count, 0s, {1, 2, 3}}};
    policy_.AddInterval(loads, peer_rates);
    return policy_.PlanSuccessors(loads, peer_rates);
  };
  EXPECT_THAT(plan(1010, 1000, {{2, 0}, {3, 0}}), ElementsAre(testing::Pair(1, 2), testing::Pair(2, 3)));
  EXPECT_THAT(plan(900, 1100, {{2, 0}, {3, 0}}), ElementsAre(testing::Pair(1, 2), testing::Pair(2, 3)));
  EXPECT_THAT(plan(900, 1100, {{2, 5000}, {3, 0}}), ElementsAre(testing::Pair(1, 3), testing::Pair(2, 3)));
}

TEST_F(LoadPolicyTest, NothingMovesIfTheFollowersAreAsBusy) {
  peer_rates_ = {{2, 33'000}, {3, 35'000}};
  EXPECT_THAT(RunIntervals(100, 1s), IsEmpty());
}

TEST_F(LoadPolicyTest, NodeIsBusyUntilItsRemainingLoadHasHalved) {
  RunIntervals(10, 50ms);
  RunIntervals(100, 0ms);
  EXPECT_TRUE(policy_.IsBusy());
  rates_[1] = 5000;
  RunIntervals(20, 0ms);
  EXPECT_FALSE(policy_.IsBusy());
}

}  // namespace
}  // namespace firn::meta
