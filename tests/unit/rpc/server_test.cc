#include "rpc/server.h"

#include <gmock/gmock.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

constexpr Method<pb::Credentials, pb::Credentials> kDelay{1, "Delay", kClientRole};
constexpr Method<pb::Credentials, pb::Credentials> kMoversOnly{2, "MoversOnly", kMoverRole};

class RpcServerTest : public testing::Test {
 protected:
  RpcServerTest() {
    node.Invoke([this] {
      server.emplace(node.GetNetwork());
      for (const auto& method : {kDelay, kMoversOnly})
        server->Register(method, std::bind_front(&RpcServerTest::Delay, this));
    });
  }

  Task<Result<pb::Credentials>> Delay(const CallContext& /*context*/, pb::Credentials& request) {
    co_await Sleep(1s);
    ++finished_count;
    co_return request;
  }

  template <typename Request, typename Response>
  Result<Response> Call(Method<Request, Response> method, const Request& request = {}, Duration timeout = 5s) {
    return world.Run(CallNode(world.GetNetwork(), {1, 0}, method, request, timeout));
  }

  sim::World world;
  sim::Process& node = world.AddNode(sim::MakeClusterConfig(), 1);
  int finished_count = 0;
  std::optional<RpcServer> server;
};

TEST_F(RpcServerTest, RequestOutlivesTheSuspendedHandler) {
  pb::Credentials request;
  request.add_groups(7);
  EXPECT_THAT(Call(kDelay, request)->groups(), testing::ElementsAre(7));
}

TEST_F(RpcServerTest, RefusesAnotherRole) {
  EXPECT_EQ(Call(kMoversOnly).code(), pb::NOT_PERMITTED);
  EXPECT_EQ(finished_count, 0);
}

TEST_F(RpcServerTest, RefusesAMalformedRequest) {
  pb::Empty request;
  request.GetReflection()->MutableUnknownFields(&request)->AddLengthDelimited(pb::Credentials::kGroupsFieldNumber,
                                                                              "\xff");
  EXPECT_EQ(Call(Method<pb::Empty, pb::Empty>{kDelay.id}, request).code(), pb::INVALID_ARGUMENT);
}

TEST_F(RpcServerTest, DestructionCancelsHandlersAndUnregisters) {
  EXPECT_EQ(Call(kDelay, {}, 500ms).code(), pb::TIMED_OUT);
  server.reset();
  world.RunFor(2s);
  EXPECT_EQ(finished_count, 0);
  EXPECT_EQ(Call(kDelay).code(), pb::UNAVAILABLE);
}

}  // namespace
}  // namespace firn
