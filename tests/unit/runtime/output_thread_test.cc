#include "runtime/output_thread.h"

#include <numeric>
#include <vector>

#include <gtest/gtest.h>

#include "support/echo_cluster.h"

namespace firn {
namespace {

TEST(OutputThreadTest, JobsRunOnceAndInOrderWhileTheThreadSleepsAndWakes) {
  OutputThread output;
  std::vector<int> results;
  std::vector<int> expected(50000);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int index : expected) {
    output.ShouldOffload();
    output.Submit([&results, index] { results.push_back(index); });
    if (index % 5000 == 0) std::this_thread::sleep_for(5ms);
  }
  OutputThread::Drain();
  EXPECT_EQ(results, expected);
}

TEST(OutputThreadTest, JobsRunInOrderAndWithoutADrainWhileHelpersComeAndGo) {
  constexpr int kJobCount = 20000;
  OutputThread output;
  output.SetHasHelpers(true);
  std::atomic<int> completed_count = 0;
  const auto help = [&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      output.BeginHelping();
      for (int count = 0; count < 8; ++count) output.RunNextJob();
      output.EndHelping();
      std::this_thread::yield();
    }
  };
  {
    const std::array helpers = {std::jthread(help), std::jthread(help)};
    for (int index = 0; index < kJobCount; ++index)
      output.Submit([&completed_count, index] { EXPECT_EQ(completed_count++, index); });
  }
  EXPECT_EQ(completed_count, kJobCount);
}

TEST(OutputThreadTest, DrainRunsTheJobsOfAStalledHelper) {
  OutputThread output;
  output.BeginHelping();
  bool has_run = false;
  output.Submit([&has_run] { has_run = true; });
  EXPECT_FALSE(has_run);
  OutputThread::Drain();
  EXPECT_TRUE(has_run);
  output.EndHelping();
}

Task<> EchoSmallMessages(Network& network, std::promise<void>& all_sent) {
  constexpr int kMessageCount = 8000;
  int intact_count = 0;
  TaskScope calls;
  const auto call = [](Network& network, int index, int& intact_count) -> Task<> {
    const Bytes request = MakeBytes(std::string(3000, static_cast<char>(index)));
    const Result<Bytes> response = co_await CallNode(network, {1, 0}, kEcho, request, 60s);
    intact_count += response.ok() && response->value() == request.value() ? 1 : 0;
  };
  for (int index = 0; index < kMessageCount; ++index) {
    for (int count = 0; count < 10; ++count) OutputThread::GetCurrent()->ShouldOffload();
    calls.Spawn(call(network, index, intact_count));
    co_await Sleep(1ns);  // Each request gets its own send.
  }
  all_sent.set_value();
  co_await calls.WaitUntilAtMost(0);
  EXPECT_EQ(intact_count, kMessageCount);
}

// The server reads nothing until the last request is sent, so the socket refuses some offloaded sends.
TEST(OutputThreadTest, FullSocketLosesAndReordersNoBytes) {
  EchoCluster cluster;
  ServerOptions options = cluster.GetServerOptions(1);
  options.io_thread_count = 1;
  EchoServer server(options);
  SystemLoop loop;
  OutputThread output;
  const std::unique_ptr<Network> network = cluster.CreateClientFactory().CreateNetwork();
  ASSERT_TRUE(loop.RunUntilComplete(CallNode(*network, {1, 0}, kEcho, Bytes(), 60s)).ok());
  std::promise<void> all_sent;
  // Resumes before the caller would take the silence for a failure.
  server.GetHost().GetIoThread(0).GetLoop().Post([sent = all_sent.get_future()] { sent.wait_for(500ms); });
  loop.RunUntilComplete(EchoSmallMessages(*network, all_sent));
}

}  // namespace
}  // namespace firn
