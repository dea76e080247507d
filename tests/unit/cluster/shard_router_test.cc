#include "cluster/shard_router.h"

#include <deque>

#include <gmock/gmock.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

using testing::ElementsAre;

constexpr Method<pb::Empty, pb::Empty> kMethod{1, "Method", kClientRole};

// Answers with `statuses` in order, and repeats the last. The initial cluster map is always the latest.
class ScriptedNetwork final : public Network {
 public:
  void Call(Destination destination, MethodId method, const google::protobuf::MessageLite& /*request*/,
            CallOptions options, ResponseCallback callback) override {
    if (method == methods::kGetClusterMap.id) return ConfirmMap(std::move(callback));
    called_nodes.push_back(destination.node);
    const Status status = statuses.front();
    if (statuses.size() > 1) statuses.pop_front();
    const Duration delay = status.code() == pb::TIMED_OUT ? options.timeout : 100us;
    EventLoop::GetCurrent().StartTimer(GetNow() + delay, [status, callback = std::move(callback)]() mutable {
      callback(status.ok() ? Result(std::string_view()) : status);
    });
  }
  void Send(Destination, MethodId, const google::protobuf::MessageLite&) override { ADD_FAILURE(); }
  void SetHandler(MethodId, RequestHandler) override { ADD_FAILURE(); }

  static void ConfirmMap(ResponseCallback callback) {
    EventLoop::GetCurrent().Post([callback = std::move(callback)]() mutable {
      pb::GetClusterMapResponse response;
      response.set_is_latest(true);
      callback(std::string_view(response.SerializeAsString()));
    });
  }

  std::deque<Status> statuses;
  std::vector<NodeId> called_nodes;
};

class ShardRouterTest : public testing::Test {
 protected:
  Status Call(std::deque<Status> statuses, ShardId shard = 1) {
    network.statuses = std::move(statuses);
    network.called_nodes.clear();
    return world.Run(router.Call(shard, kMethod, {}, GetNow() + 10s)).status();
  }

  sim::World world;
  ScriptedNetwork network;
  ShardRouter router{network, sim::MakeClusterConfig()};
};

TEST_F(ShardRouterTest, FollowsAndRemembersALeaderHint) {
  EXPECT_TRUE(Call({{pb::NOT_LEADER, "", 3}, {}}).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(1, 3));
  EXPECT_TRUE(Call({Status()}).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(3));
}

TEST_F(ShardRouterTest, TriesEachReplicaFromThePreferredLeader) {
  EXPECT_TRUE(Call({pb::UNREACHABLE, pb::TIMED_OUT, pb::NOT_LEADER, {}}, 2).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(2, 3, 1, 2));
}

TEST_F(ShardRouterTest, SlowLeaderIsNotFollowedByTheNodeThatIsDown) {
  EXPECT_TRUE(Call({pb::TIMED_OUT, pb::TIMED_OUT, {pb::NOT_LEADER, "", 1}, pb::TIMED_OUT, {}}).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(1, 2, 3, 1, 3));
}

TEST_F(ShardRouterTest, ReachesEveryReplicaAfterFailuresOfAnyKind) {
  EXPECT_TRUE(Call({{pb::NOT_LEADER, "", 2}, pb::TIMED_OUT, pb::NOT_LEADER, pb::TIMED_OUT, {}}).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(1, 2, 3, 1, 2));
}

TEST_F(ShardRouterTest, AsksAFormerLeaderForItsSuccessorAndKeepsItsOtherRoutes) {
  EXPECT_TRUE(Call({{pb::NOT_LEADER, "", 1}, {}}, 2).ok());
  EXPECT_TRUE(Call({{pb::TIMED_OUT, "", ShardRouter::kTermEnded}, {pb::NOT_LEADER, "", 3}, {}}).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(1, 1, 3));
  EXPECT_TRUE(Call({Status()}, 2).ok());
  EXPECT_THAT(network.called_nodes, ElementsAre(1));
}

TEST_F(ShardRouterTest, DoesNotRetryADefiniteError) {
  EXPECT_EQ(Call({pb::NOT_FOUND, {}}).code(), pb::NOT_FOUND);
  EXPECT_EQ(Call({Status()}, 99).code(), pb::STALE);
}

TEST_F(ShardRouterTest, BacksOffAndEndsAtTheDeadline) {
  const TimePoint start = GetNow();
  EXPECT_EQ(Call({pb::UNREACHABLE}).code(), pb::UNAVAILABLE);
  EXPECT_NEAR(ToMilliseconds(GetNow() - start), 10'000, 10);
  EXPECT_LT(network.called_nodes.size(), 250);
}

TEST_F(ShardRouterTest, DoesNotRepeatARequestThatAnOverloadedLeaderRefused) {
  EXPECT_EQ(Call({pb::OVERLOADED}).code(), pb::UNAVAILABLE);
  EXPECT_THAT(network.called_nodes, ElementsAre(1));
  EXPECT_EQ(Call({pb::TIMED_OUT, pb::OVERLOADED}).code(), pb::TIMED_OUT);
}

TEST_F(ShardRouterTest, RemembersThatAnAttemptMayHaveBeenApplied) {
  EXPECT_EQ(Call({pb::TIMED_OUT, pb::UNREACHABLE}).code(), pb::TIMED_OUT);
  EXPECT_EQ(Call({pb::TIMED_OUT, pb::SESSION_EXPIRED}).detail(), 1);
  EXPECT_EQ(Call({pb::UNREACHABLE, pb::SESSION_EXPIRED}).detail(), 0);
}

}  // namespace
}  // namespace firn
