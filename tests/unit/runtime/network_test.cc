#include <sys/resource.h>

#include <atomic>
#include <latch>
#include <thread>

#include <gmock/gmock.h>

#include "support/echo_cluster.h"

namespace firn {
namespace {

using testing::HasSubstr;

constexpr Method<Bytes, Bytes> kCustom{3, "Custom", kClientRole};
constexpr Duration kTimeout = 60s;

Task<Result<Bytes>> EchoAfter(Duration delay, Bytes request) {
  co_await Sleep(delay);
  co_return request;
}

Task<Result<Bytes>> Return(Result<Bytes> result) { co_return result; }

Task<> SleepFor(Duration duration) { co_await Sleep(duration); }

size_t CountDescriptors() { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); }

// Blocks a thread until it is destroyed. To a caller that looks like a partition: the connection is open and silent.
class ThreadPause {
 public:
  explicit ThreadPause(LoopThread& thread) {
    thread.GetLoop().Post([paused = paused_, resumed = resumed_] {
      paused->count_down();
      resumed->wait();
    });
    paused_->wait();
  }
  ~ThreadPause() { resumed_->count_down(); }

 private:
  std::shared_ptr<std::latch> paused_ = std::make_shared<std::latch>(1);
  std::shared_ptr<std::latch> resumed_ = std::make_shared<std::latch>(1);
};

class NetworkTest : public testing::Test {
 protected:
  void StartServer(uint32_t reactor_count = 1) {
    ServerOptions options = cluster.GetServerOptions(1, reactor_count);
    options.io_thread_count = 1;
    server.emplace(options);
  }

  // Replaces `network` by a client's whose context has passed through `edit`.
  void RecreateNetwork(FunctionRef<void(NetworkContext&)> edit) {
    NetworkContext context = **NetworkContext::Create(cluster.config, cluster.Issue({cluster.config.cluster_id}));
    edit(context);
    network = std::make_unique<TcpNetwork>(std::make_shared<NetworkContext>(std::move(context)));
  }

  // Calls reactor 0 from each of `callers` until the process has `descriptor_count` descriptors.
  void CallUntilDescriptorCount(const std::vector<Network*>& callers, size_t descriptor_count, Duration pause = 0s) {
    const TimePoint deadline = GetNow() + 30s;
    do {
      ASSERT_LT(GetNow(), deadline) << CountDescriptors() << " descriptors, expected " << descriptor_count;
      std::vector<Task<Result<Bytes>>> calls;
      const Bytes request;
      for (size_t index = 0; index < callers.size() * (pause == 0s ? 20 : 1); ++index) {
        calls.push_back(CallNode(*callers[index % callers.size()], {1, 0}, kEcho, request, kTimeout));
      }
      for (const Result<Bytes>& response : loop.RunUntilComplete(WhenAll(std::move(calls)))) ASSERT_TRUE(response.ok());
      loop.RunUntilComplete(SleepFor(pause));
    } while (CountDescriptors() != descriptor_count);
  }

  // Makes the client busy until reactor 0 serves it while the I/O thread is paused.
  void WaitForDirectConnection() {
    const TimePoint deadline = GetNow() + 30s;
    while (true) {
      ASSERT_LT(GetNow(), deadline);
      for (int index = 0; index < 50; ++index) ASSERT_TRUE(Call(kEcho).ok());
      const ThreadPause pause(server->GetHost().GetIoThread(0));
      if (Call(kEcho, "", 200ms).ok()) return;
    }
  }

  void RegisterCustom(auto handler) {
    server->RunOnEachReactor([&](RpcServer& rpc, size_t /*reactor*/) { rpc.Register(kCustom, handler); });
  }

  // kCustom then answers with the index of the reactor that handles it.
  void RegisterReactorQuery() {
    server->RunOnEachReactor([](RpcServer& rpc, size_t reactor) {
      rpc.Register(kCustom,
                   [reactor](const CallContext&, Bytes&) { return Return(MakeBytes(std::to_string(reactor))); });
    });
  }

  Task<Result<Bytes>> StartCall(Method<Bytes, Bytes> method, std::string value, uint32_t reactor_key = 0,
                                Duration timeout = kTimeout) {
    co_return co_await CallNode(*network, {1, reactor_key}, method, MakeBytes(std::move(value)), timeout);
  }

  Result<Bytes> Call(Method<Bytes, Bytes> method, std::string value = {}, Duration timeout = kTimeout) {
    return loop.RunUntilComplete(StartCall(method, std::move(value), 0, timeout));
  }

  void WaitUntilReachable() {
    const TimePoint deadline = GetNow() + 10s;
    while (!Call(kEcho).ok()) {
      ASSERT_LT(GetNow(), deadline);
      loop.RunUntilComplete(SleepFor(5ms));
    }
  }

  void ExpectRouting(uint32_t reactor_count) {
    std::vector<Task<Result<Bytes>>> calls;
    calls.reserve(24);
    for (uint32_t reactor_key = 0; reactor_key < 24; ++reactor_key)
      calls.push_back(StartCall(kCustom, "", reactor_key + 1));
    uint32_t reactor_key = 0;
    for (const Result<Bytes>& reactor : loop.RunUntilComplete(WhenAll(std::move(calls)))) {
      ASSERT_TRUE(reactor.ok()) << reactor.status().ToString();
      EXPECT_EQ(reactor->value(), std::to_string(++reactor_key % reactor_count));
    }
  }

  SystemLoop loop;
  EchoCluster cluster;
  std::atomic<int> request_count = 0;
  std::optional<EchoServer> server;
  std::unique_ptr<Network> network = cluster.CreateClientFactory().CreateNetwork();
};

TEST_F(NetworkTest, EchoesConcurrentPayloadsOfAllSizes) {
  StartServer();
  std::vector<std::string> payloads;
  std::vector<Task<Result<Bytes>>> calls;
  for (const size_t size : {0UL, 1UL, 16362UL, 16384UL, 4 * kMiB, 100UL, kMaxMessageSize - 5, 300'000UL, 7UL}) {
    std::string& payload = payloads.emplace_back(size, '\0');
    for (size_t index = 0; index < size; index += 61) payload[index] = static_cast<char>(GetRandom());
    calls.push_back(StartCall(kEcho, payload));
  }
  const std::vector<Result<Bytes>> responses = loop.RunUntilComplete(WhenAll(std::move(calls)));
  for (size_t index = 0; index < payloads.size(); ++index)
    EXPECT_TRUE(responses[index]->value() == payloads[index]) << index;
}

TEST_F(NetworkTest, RefusesMessagesAboveTheLimit) {
  StartServer();
  RegisterCustom([](const CallContext&, Bytes&) { return Return(MakeBytes(std::string(kMaxMessageSize, 'x'))); });
  EXPECT_EQ(Call(kEcho, std::string(kMaxMessageSize, 'x')).code(), pb::INVALID_ARGUMENT);
  EXPECT_THAT(Call(kCustom).status().message(), HasSubstr("exceeds the limit"));
  EXPECT_TRUE(Call(kEcho).ok());
}

TEST_F(NetworkTest, ReturnsTheErrorOfTheHandler) {
  StartServer();
  EXPECT_EQ(Call(kCustom).code(), pb::UNAVAILABLE);
  RegisterCustom([](const CallContext&, Bytes&) { return Return(Status(pb::NOT_LEADER, "try 7", 7)); });
  const Status status = Call(kCustom).status();
  EXPECT_EQ(status.ToString(), "NOT_LEADER: try 7");
  EXPECT_EQ(status.detail(), 7);
}

TEST_F(NetworkTest, ClientUsesOneConnectionForAllReactors) {
  StartServer(3);
  RegisterReactorQuery();
  const size_t descriptor_count = CountDescriptors();
  ExpectRouting(3);
  EXPECT_EQ(CountDescriptors() - descriptor_count, 2);
}

TEST_F(NetworkTest, NodeUsesADirectConnectionForEachReactor) {
  StartServer(3);
  network = ClientNetworkFactory::Create(cluster.config, cluster.GetServerOptions(2).credentials)->CreateNetwork();
  const size_t descriptor_count = CountDescriptors();
  const ThreadPause pause(server->GetHost().GetIoThread(0));
  for (uint32_t reactor_key = 0; reactor_key < 6; ++reactor_key)
    EXPECT_TRUE(loop.RunUntilComplete(StartCall(kEcho, "", reactor_key)).ok());
  EXPECT_EQ(CountDescriptors() - descriptor_count, 2 * 3);
}

TEST_F(NetworkTest, ClientHasADirectConnectionOnlyWhileItIsBusy) {
  StartServer(2);
  RecreateNetwork([](NetworkContext& context) { context.direct_connection_interval = 300ms; });
  const size_t descriptor_count = CountDescriptors();
  for (int round = 0; round < 2; ++round) {
    WaitForDirectConnection();
    CallUntilDescriptorCount({network.get()}, descriptor_count + 2, /*pause=*/100ms);
  }
}

TEST_F(NetworkTest, DirectConnectionsOfClientsAreBounded) {
  const size_t direct_count = ServerOptions().max_direct_client_count;
  const size_t client_count = 2 * direct_count;
  StartServer();
  const ClientNetworkFactory factory = cluster.CreateClientFactory();
  const size_t expected_count = CountDescriptors() + 2 * (client_count + direct_count);
  std::vector<std::unique_ptr<Network>> networks(client_count);
  std::vector<Network*> callers;
  callers.reserve(client_count);
  for (std::unique_ptr<Network>& client : networks) callers.push_back((client = factory.CreateNetwork()).get());
  for (const TimePoint end_time = GetNow() + 1s; GetNow() < end_time;)
    CallUntilDescriptorCount(callers, expected_count);

  networks.clear();  // Frees their slots.
  WaitForDirectConnection();
}

TEST_F(NetworkTest, StalledReactorFailsOnlyItsOwnCalls) {
  StartServer(2);
  RegisterCustom([](const CallContext&, Bytes& request) { return EchoAfter(6s, request); });
  WaitUntilReachable();
  {
    const ThreadPause pause(server->GetHost().GetReactorThread(0));
    std::vector<Task<Result<Bytes>>> calls;
    calls.push_back(StartCall(kEcho, "", /*reactor_key=*/0));
    calls.push_back(StartCall(kCustom, "slow", /*reactor_key=*/1));
    const std::vector<Result<Bytes>> responses = loop.RunUntilComplete(WhenAll(std::move(calls)));
    EXPECT_EQ(responses[0].code(), pb::TIMED_OUT);
    EXPECT_THAT(responses[0].status().message(), HasSubstr("event loop 0 is stalled"));
    EXPECT_TRUE(responses[1].ok());
    EXPECT_EQ(Call(kEcho).code(), pb::UNAVAILABLE);
  }
  WaitUntilReachable();
}

TEST_F(NetworkTest, ReactorThatStallsAfterStartingARequestFailsIt) {
  StartServer();
  std::optional<ThreadPause> pause;
  RegisterCustom([&](const CallContext&, Bytes& request) {
    loop.Post([&] { pause.emplace(server->GetHost().GetReactorThread(0)); });
    return EchoAfter(1h, request);
  });
  EXPECT_THAT(Call(kCustom).status().message(), HasSubstr("event loop 0 is stalled"));
}

TEST_F(NetworkTest, BacklogOfAStalledReactorIsBoundedAndDoesNotBlockTheOthers) {
  StartServer(2);
  server->RunOnEachReactor([this](RpcServer& rpc, size_t /*reactor*/) {
    rpc.RegisterOneWay(kCustom, [this](const CallContext&, Bytes&) { ++request_count; });
  });
  WaitUntilReachable();
  {
    const ThreadPause pause(server->GetHost().GetReactorThread(0));
    for (int index = 0; index < 60; ++index) network->Send({1, 0}, kCustom.id, MakeBytes(std::string(kMiB, 'x')));
    EXPECT_TRUE(loop.RunUntilComplete(StartCall(kEcho, "", /*reactor_key=*/1)).ok());
  }
  WaitUntilReachable();
  EXPECT_THAT(request_count.load(), testing::AllOf(testing::Gt(0), testing::Le(33)));
}

TEST_F(NetworkTest, SlowReactorDelaysItsCallersWithoutRefusingThem) {
  StartServer();
  RegisterCustom([](const CallContext&, Bytes&) {
    std::this_thread::sleep_for(5ms);
    return Return(Bytes());
  });
  std::vector<Task<Result<Bytes>>> calls;
  calls.reserve(150);
  for (int index = 0; index < 150; ++index) calls.push_back(StartCall(kCustom, std::string(kMiB, 'x')));
  for (const Result<Bytes>& response : loop.RunUntilComplete(WhenAll(std::move(calls)))) {
    EXPECT_TRUE(response.ok()) << response.status().ToString();
  }
}

TEST_F(NetworkTest, ProgressOfOneReactorDoesNotExtendTheCallsOfAnother) {
  StartServer(2);
  constexpr Method<Bytes, Bytes> kQueueable{kCustom.id, kCustom.name, kClientRole, MethodKind::kQueueable};
  RegisterCustom([](const CallContext&, Bytes& request) { return EchoAfter(3s, request); });
  WaitUntilReachable();
  const ThreadPause pause(server->GetHost().GetReactorThread(0));
  const Bytes request;
  std::vector<Task<Result<Bytes>>> calls;
  for (const uint32_t reactor_key : {0, 1})
    calls.push_back(CallNode(*network, {1, reactor_key}, kQueueable, request, 1s, kTimeout));
  const std::vector<Result<Bytes>> responses = loop.RunUntilComplete(WhenAll(std::move(calls)));
  EXPECT_THAT(responses[0].status().message(), HasSubstr("no response in time"));
  EXPECT_TRUE(responses[1].ok());
}

TEST_F(NetworkTest, ServerShutsDownUnderLoad) {
  for (int round = 0; round < 10; ++round) {
    StartServer(3);
    WaitUntilReachable();
    int pending_count = 3000;
    for (uint32_t reactor_key = 0; reactor_key < 3000; ++reactor_key) {
      network->Call({1, reactor_key}, kEcho.id, Bytes(), {kTimeout}, [&](Result<std::string_view> /*payload*/) {
        server.reset();
        if (--pending_count == 0) loop.Stop();
      });
    }
    const TimePoint start = GetNow();
    loop.Run();
    EXPECT_LT(GetNow() - start, 10s);
  }
}

TEST_F(NetworkTest, ClientClosesAnUnusedConnectionButNotOneWithACall) {
  StartServer();
  RegisterCustom([](const CallContext&, Bytes& request) { return EchoAfter(500ms, request); });
  RecreateNetwork([](NetworkContext& context) { context.idle_connection_timeout = 50ms; });
  const size_t descriptor_count = CountDescriptors();
  EXPECT_TRUE(Call({kCustom.id, kCustom.name, kClientRole, MethodKind::kLongPoll}).ok());
  const TimePoint deadline = GetNow() + 10s;
  while (CountDescriptors() > descriptor_count) {
    ASSERT_LT(GetNow(), deadline);
    loop.RunUntilComplete(SleepFor(10ms));
  }
  EXPECT_TRUE(Call(kEcho).ok());
}

TEST_F(NetworkTest, LearnsTheReactorCountAgainAfterARestart) {
  for (const uint32_t reactor_count : {4, 3, 1, 5}) {
    StartServer(reactor_count);
    RegisterReactorQuery();
    loop.RunUntilComplete(SleepFor(50ms));  // Lets the network see that its connections are closed.
    ExpectRouting(reactor_count);
  }
}

TEST_F(NetworkTest, NodeCallsItselfWithItsIdentity) {
  StartServer(2);
  constexpr Method<Bytes, Bytes> kDescribeCaller{4, "DescribeCaller", kMetaRole};
  server->RunOnEachReactor([&](RpcServer& rpc, size_t /*reactor*/) {
    rpc.Register(kDescribeCaller, [](const CallContext& context, Bytes&) {
      return Return(MakeBytes(fmt::format("{} {}", context.node, context.reactor_key)));
    });
  });
  Network& own_network = *server->GetHost().GetEnvironment().reactors[1].network;
  const Result<Bytes> caller =
      server->GetHost().GetReactorThread(1).RunTask(CallNode(own_network, {1, 7}, kDescribeCaller, {}, kTimeout));
  EXPECT_EQ(caller->value(), "1 7");
  EXPECT_EQ(Call(kDescribeCaller).code(), pb::NOT_PERMITTED);
}

TEST_F(NetworkTest, ResolvesAHostName) {
  StartServer();
  std::string& address = cluster.config.nodes[0].address;
  address.replace(0, address.find(':'), "localhost");
  network = cluster.CreateClientFactory().CreateNetwork();
  EXPECT_TRUE(Call(kEcho).ok());
}

TEST_F(NetworkTest, DeliversOneWayMessages) {
  StartServer();
  server->RunOnEachReactor([this](RpcServer& rpc, size_t /*reactor*/) {
    rpc.RegisterOneWay(kCustom, [this](const CallContext&, Bytes&) { ++request_count; });
  });
  for (int index = 0; index < 1000; ++index) network->Send({1, 0}, kCustom.id, MakeBytes("message"));
  ASSERT_TRUE(Call(kEcho).ok());
  EXPECT_EQ(request_count, 1000);
}

TEST_F(NetworkTest, RefusedConnectionIsUnreachableAtOnceAndRecovers) {
  const TimePoint start = GetNow();
  for (int attempt = 0; attempt < 20; ++attempt) EXPECT_EQ(Call(kEcho).code(), pb::UNREACHABLE);
  EXPECT_LT(GetNow() - start, 2s);
  EXPECT_THAT(Call(kEcho).status().message(), HasSubstr("meta-1 at " + cluster.config.nodes[0].address));
  EXPECT_EQ(loop.RunUntilComplete(CallNode(*network, {99, 0}, kEcho, {}, kTimeout)).code(), pb::UNREACHABLE);
  StartServer();
  WaitUntilReachable();
}

TEST_F(NetworkTest, UnreachableRequestIsNeverDelivered) {
  StartServer();
  RegisterCustom([this](const CallContext&, Bytes&) { return ++request_count, Return(Bytes()); });
  {
    const ThreadPause pause(server->GetHost().GetIoThread(0));
    EXPECT_EQ(Call(kCustom, "", 100ms).code(), pb::UNREACHABLE);
  }
  WaitUntilReachable();
  EXPECT_EQ(request_count, 0);
}

TEST_F(NetworkTest, LateResponseIsIgnored) {
  StartServer();
  RegisterCustom([](const CallContext&, Bytes& request) { return EchoAfter(200ms, request); });
  WaitUntilReachable();
  EXPECT_EQ(Call(kCustom, "first", 10ms).code(), pb::TIMED_OUT);
  EXPECT_EQ(Call(kCustom, "second")->value(), "second");
}

TEST_F(NetworkTest, BrokenConnectionFailsItsCallsAtOnce) {
  StartServer();
  RegisterCustom([this](const CallContext&, Bytes& request) {
    loop.Post([this] { server.reset(); });
    return EchoAfter(1h, request);
  });
  const TimePoint start = GetNow();
  EXPECT_EQ(Call(kCustom).code(), pb::TIMED_OUT);
  EXPECT_LT(GetNow() - start, 2s);
}

TEST_F(NetworkTest, SlowHandlerDoesNotCountAsSilence) {
  StartServer();
  RegisterCustom([](const CallContext&, Bytes& request) { return EchoAfter(5500ms, request); });
  EXPECT_EQ(Call(kCustom, "slow")->value(), "slow");
}

TEST_F(NetworkTest, SilentConnectionIsReplaced) {
  StartServer();
  WaitUntilReachable();
  {
    const ThreadPause pause(server->GetHost().GetIoThread(0));
    const TimePoint start = GetNow();
    const Status status = Call(kEcho).status();
    EXPECT_EQ(status.code(), pb::TIMED_OUT);
    EXPECT_THAT(status.message(), HasSubstr("silent"));
    EXPECT_LT(GetNow() - start, 6s);
  }
  WaitUntilReachable();
}

TEST_F(NetworkTest, SendQueueIsBoundedAndDrains) {
  StartServer();
  WaitUntilReachable();
  // All 320 MiB are submitted before the loop can send any.
  std::vector<Task<Result<Bytes>>> calls;
  const Bytes request = MakeBytes(std::string(4 * kMiB, 'x'));
  calls.reserve(80);
  for (int index = 0; index < 80; ++index) calls.push_back(CallNode(*network, {1, 0}, kEcho, request, kTimeout));
  int index = 0;
  for (const Result<Bytes>& response : loop.RunUntilComplete(WhenAll(std::move(calls)))) {
    EXPECT_EQ(response.code(), index++ < 64 ? pb::OK : pb::UNREACHABLE) << response.status().ToString();
  }
}

TEST_F(NetworkTest, CallbackMayDestroyTheNetwork) {
  StartServer();
  int callback_count = 0;
  for (int index = 0; index < 10; ++index) {
    network->Call({1, 0}, kEcho.id, Bytes(), {10s}, [&](Result<std::string_view> /*payload*/) {
      ++callback_count;
      network.reset();
      loop.Stop();
    });
  }
  loop.Run();
  loop.RunUntilComplete(SleepFor(20ms));
  EXPECT_EQ(callback_count, 1);
}

TEST_F(NetworkTest, AcceptSurvivesExhaustedDescriptors) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the vptr check opens a pipe, and reports a valid object if no descriptor is free";
#endif
  StartServer();
  const std::unique_ptr<Network> established = cluster.CreateClientFactory().CreateNetwork();
  ASSERT_TRUE(loop.RunUntilComplete(CallNode(*established, {1, 0}, kEcho, {}, kTimeout)).ok());
  // Leaves exactly one descriptor, which the caller's socket takes.
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit lowered{static_cast<rlim_t>(UniqueDescriptor(dup(0)).Get() + 1), original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &lowered);
  const ErrorCode new_connection_code = Call(kEcho, "", 200ms).code();
  const ErrorCode old_connection_code =
      loop.RunUntilComplete(CallNode(*established, {1, 0}, kEcho, {}, kTimeout)).code();
  const bool could_accept_clients = server->GetHost().GetReactorNetwork(0).CanAcceptClients();
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_FALSE(could_accept_clients);
  EXPECT_TRUE(server->GetHost().GetReactorNetwork(0).CanAcceptClients());
  EXPECT_EQ(new_connection_code, pb::UNREACHABLE);
  EXPECT_EQ(old_connection_code, pb::OK);
  WaitUntilReachable();
}

}  // namespace
}  // namespace firn
