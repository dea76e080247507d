// A node that gets more requests than it can serve.
#include <atomic>
#include <latch>
#include <map>
#include <thread>

#include <gmock/gmock.h>

#include "rpc/admission_queue.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

constexpr Method<Bytes, Bytes> kWork{3, "Work", kClientRole, MethodKind::kQueueable};
constexpr Duration kWorkDuration = 5ms;
constexpr Duration kAttemptTimeout = 2s;

class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() {
    server.RunOnEachReactor([this](RpcServer& rpc, size_t /*reactor*/) {
      rpc.Register(kWork, [this](const CallContext&, Bytes&) { return BlockReactor(); });
    });
  }

  Task<Result<Bytes>> BlockReactor() {
    std::this_thread::sleep_for(kWorkDuration);
    ++started_count;
    co_return Bytes();
  }

  static Task<Result<Bytes>> CallWork(Network& caller, Duration max_timeout) {
    co_return co_await CallNode(caller, {1, 0}, kWork, Bytes(), kAttemptTimeout, max_timeout);
  }

  Task<> CallAndCount(Duration max_timeout) { ++outcome_counts[(co_await CallWork(*network, max_timeout)).code()]; }

  void StartCalls(int count, Duration max_timeout) {
    for (int index = 0; index < count; ++index) calls.Spawn(CallAndCount(max_timeout));
  }

  SystemLoop loop;
  EchoCluster cluster;
  std::atomic<int> started_count = 0;
  EchoServer server{cluster.GetServerOptions(1)};
  std::unique_ptr<Network> network = cluster.CreateClientFactory().CreateNetwork();
  std::map<ErrorCode, int> outcome_counts;
  TaskScope calls;
};

class AdmissionQueueTest : public testing::Test {
 protected:
  void Push(char name, Duration timeout, Duration age = 0s) {
    queue.Push(flow, start_time + timeout, age, [this, name](bool /*is_admitted*/) { start_order += name; });
  }

  Task<> WaitUntilStarted(size_t count) const {
    while (start_order.size() < count) co_await Sleep(1ms);
  }

  SystemLoop loop;
  const TimePoint start_time = GetNow();
  AdmissionQueue queue{loop};
  AdmissionQueue::Flow flow;
  std::string start_order;
};

TEST_F(AdmissionQueueTest, AgeCountsAsTimeInTheQueue) {
  queue.TryAdmit();
  Push('a', 5s);
  Push('c', 7s);
  Push('b', 9s, /*age=*/3s);
  loop.RunUntilComplete(WaitUntilStarted(3));
  EXPECT_EQ(start_order, "abc");
}

TEST_F(AdmissionQueueTest, HoldDelaysOnlyLaterRequests) {
  queue.HoldLaterRequests(start_time + 6s, kNoDeadline);
  EXPECT_FALSE(queue.TryAdmit());
  Push('b', 7s);
  Push('a', 9s, /*age=*/4s);
  loop.RunUntilComplete(WaitUntilStarted(1));
  EXPECT_EQ(start_order, "a");
  queue.HoldLaterRequests(start_time + 6s, GetNow() + 1ms);
  loop.RunUntilComplete(WaitUntilStarted(2));
}

TEST_F(AdmissionTest, QueuedCallsOutlastTheirAttemptTimeout) {
  constexpr int kCallCount = 2 * kAttemptTimeout / kWorkDuration;
  StartCalls(kCallCount, 60s);
  loop.RunUntilComplete(calls.WaitUntilAtMost(0));
  EXPECT_THAT(outcome_counts, testing::ElementsAre(std::pair(pb::OK, kCallCount)));
  EXPECT_EQ(started_count, kCallCount);
}

TEST_F(AdmissionTest, ImmediateMethodsAndOtherConnectionsPassTheBacklog) {
  constexpr int kCallCount = 10'000;
  StartCalls(kCallCount, 100s);
  loop.RunUntilComplete(calls.WaitUntilAtMost(kCallCount - 1));
  EXPECT_TRUE(loop.RunUntilComplete(CallNode(*network, {1, 0}, kEcho, Bytes(), 100s)).ok());
  const std::unique_ptr<Network> other_network = cluster.CreateClientFactory().CreateNetwork();
  EXPECT_TRUE(loop.RunUntilComplete(CallWork(*other_network, 100s)).ok());
  EXPECT_LT(started_count, kCallCount / 2);
}

TEST_F(AdmissionTest, RequestsThatCannotStartInTimeAreRefusedWithoutEffect) {
  constexpr int kCallCount = 2000;
  ASSERT_TRUE(loop.RunUntilComplete(CallNode(*network, {1, 0}, kEcho, Bytes(), 60s)).ok());
  StartCalls(kCallCount, 3s);
  loop.RunUntilComplete(calls.WaitUntilAtMost(0));
  const int count = started_count;
  EXPECT_THAT(outcome_counts,
              testing::ElementsAre(std::pair(pb::OK, count), std::pair(pb::OVERLOADED, kCallCount - count)));
}

TEST_F(AdmissionTest, CallsTimeOutWhenTheProgressReportsEnd) {
  StartCalls(10'000, 100s);
  loop.RunUntilComplete(calls.WaitUntilAtMost(10'000 - kAttemptTimeout / kWorkDuration));
  std::latch resumed(1);
  server.GetHost().GetReactorThread(0).GetLoop().Post([&resumed] { resumed.wait(); });
  const TimePoint pause_time = GetNow();
  loop.RunUntilComplete(calls.WaitUntilAtMost(0));
  EXPECT_LT(GetNow() - pause_time, 3s);  // The connection itself is closed after 4 s.
  EXPECT_GT(outcome_counts[pb::TIMED_OUT], 0);
  resumed.count_down();
  server.GetHost().GetReactorThread(0).RunFunction([] {});
}

}  // namespace
}  // namespace firn
