// Admission and progress reports, in virtual time.
#include <map>

#include <gmock/gmock.h>

#include "rpc/server.h"
#include "sim/runtime/world.h"

namespace firn {
namespace {

using testing::ElementsAre;

constexpr Method<pb::Empty, pb::Empty> kWork{1, "Work", kClientRole, MethodKind::kQueueable};
constexpr Method<pb::Empty, pb::Empty> kImmediateWork{2, "ImmediateWork", kClientRole};
constexpr Duration kRequestCost = 10ms;
constexpr Duration kAttemptTimeout = 1s;

class WorkService : public Service {
 public:
  explicit WorkService(Network& network) : server_(network) {
    for (const auto& method : {kWork, kImmediateWork}) {
      server_.Register(method, [this](const CallContext&, pb::Empty&) { return CountStart(); });
    }
  }

  int started_count = 0;

 private:
  Task<Result<pb::Empty>> CountStart() {
    ++started_count;
    co_return pb::Empty();
  }

  RpcServer server_;
};

Task<Result<std::unique_ptr<Service>>> StartWorkService(Environment& environment) {
  co_return std::unique_ptr<Service>(std::make_unique<WorkService>(*environment.reactors[0].network));
}

class OverloadTest : public testing::Test {
 protected:
  OverloadTest() { world.GetFabric().GetQueueConditions() = {.request_cost = kRequestCost, .reports_progress = true}; }

  Task<ErrorCode> CallAndCount(Method<pb::Empty, pb::Empty> method, Duration max_timeout) {
    const ErrorCode code =
        (co_await CallNode(world.GetNetwork(), {.node = 1}, method, {}, kAttemptTimeout, max_timeout)).code();
    ++outcome_counts[code];
    co_return code;
  }

  void StartCalls(int count, Duration max_timeout) {
    for (int index = 0; index < count; ++index) world.Start(CallAndCount(kWork, max_timeout));
  }

  int GetStartedCount() const { return server.GetService<WorkService>()->started_count; }

  std::map<ErrorCode, int> outcome_counts;
  sim::World world;
  sim::Process& server = world.AddNode(sim::MakeClusterConfig(), 1, StartWorkService);
};

TEST_F(OverloadTest, QueueIsServedAtTheFullRateAndPassedByImmediateMethods) {
  StartCalls(500, 10s);
  world.RunFor(2s);
  EXPECT_NEAR(GetStartedCount(), 2s / kRequestCost, 2);
  EXPECT_EQ(world.Run(CallAndCount(kImmediateWork, 0s)), pb::OK);
  world.RunFor(4s);
  EXPECT_THAT(outcome_counts, ElementsAre(std::pair(pb::OK, 501)));
}

TEST_F(OverloadTest, RequestsThatCannotStartInTimeAreRefusedWithoutEffect) {
  StartCalls(500, 3s);
  world.RunFor(3s);
  const int count = GetStartedCount();
  EXPECT_THAT(outcome_counts, ElementsAre(std::pair(pb::OK, count), std::pair(pb::OVERLOADED, 500 - count)));
}

TEST_F(OverloadTest, CallsTimeOutOneSecondAfterTheLastReport) {
  StartCalls(500, 10s);
  world.RunFor(2s);
  server.Pause();
  world.RunFor(1001ms);
  EXPECT_EQ(outcome_counts[pb::OK] + outcome_counts[pb::TIMED_OUT], 500);
}

TEST_F(OverloadTest, HeldRequestsStartWhenTheHoldEnds) {
  world.RunFor(1s);
  server.Invoke([&] { server.GetNetwork().YieldToBacklog(GetNow() - 1s); });
  StartCalls(1, 10s);
  world.RunFor(40ms);
  EXPECT_EQ(GetStartedCount(), 0);
  world.RunFor(20ms);
  EXPECT_EQ(GetStartedCount(), 1);
}

}  // namespace
}  // namespace firn
