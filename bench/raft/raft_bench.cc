// Measures commits of three nodes in one process, over TLS on loopback, with real disks and stores.

#include <malloc.h>

#include <algorithm>
#include <deque>
#include <thread>

#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "raft/replica.h"
#include "support/echo_cluster.h"

namespace firn {
namespace {

constexpr uint32_t kNodeCount = 3;
constexpr uint32_t kReactorCount = 2;
constexpr size_t kCommandSize = 200;

// A state machine that, while it leads, keeps a fixed number of proposals in flight.
struct LoadGenerator final : raft::StateMachine {
  void Apply(uint64_t index, std::string_view command, WriteBatch& batch) override {
    batch.Put(std::to_string(index % 100'000), std::string(command));
    store->Write(batch);
    if (start_times.empty()) return;
    latencies.push_back(GetNow() - start_times.front());
    start_times.pop_front();
    ProposeCommands();
  }
  void Reload() override {}
  void StartLeading(uint64_t /*term*/) override { ++election_count; }
  void StopLeading() override { start_times.clear(); }

  void ProposeCommands() {
    while (start_times.size() < concurrency && replica->Propose(std::string(kCommandSize, 'x')).ok()) {
      start_times.push_back(GetNow());
    }
  }

  LoopThread* thread = nullptr;
  std::unique_ptr<KeyValueStore> store;
  std::unique_ptr<raft::Replica> replica;
  size_t concurrency = 0;
  int election_count = 0;
  std::deque<TimePoint> start_times;
  std::vector<Duration> latencies;
};

struct Cluster {
  void StartNode(const ServerOptions& options, uint32_t group_count) {
    ServerHost& server = *servers.emplace_back(*ServerHost::Create(options));
    Environment& environment = server.GetEnvironment();
    raft::Host& host = *hosts.emplace_back(*server.GetReactorThread(0).RunTask(raft::Host::Open(environment)));
    for (raft::GroupId group = 1; group <= group_count; ++group) {
      LoadGenerator& generator = generators.emplace_back();
      generator.thread = &server.GetReactorThread(group % kReactorCount);
      generator.store = *generator.thread->RunTask(environment.disk->OpenStore(std::to_string(group), {false}));
      std::vector<NodeId> voters = {1, 2, 3};
      std::ranges::rotate(voters, voters.begin() + group % kNodeCount);
      generator.replica =
          *generator.thread->RunTask(host.StartReplica({group, voters, generator.store.get(), &generator}));
    }
  }

  void CallGenerators(FunctionRef<void(LoadGenerator&)> function) {
    for (LoadGenerator& generator : generators) generator.thread->RunFunction([&] { function(generator); });
  }

  void Measure(size_t concurrency, int seconds) {
    CallGenerators([&](LoadGenerator& generator) {
      generator.concurrency = concurrency;
      generator.election_count = 0;
      generator.ProposeCommands();
    });
    std::this_thread::sleep_for(seconds * 1s);
    std::vector<Duration> latencies;
    int election_count = 0;
    CallGenerators([&](LoadGenerator& generator) {
      generator.concurrency = 0;
      std::ranges::copy(std::exchange(generator.latencies, {}), std::back_inserter(latencies));
      election_count += generator.election_count;
    });
    FIRN_CHECK(!latencies.empty());
    std::ranges::sort(latencies);
    fmt::print("{:>4} in flight per group: {} commits/s, p50 {} us, p99 {} us, max {} us, {} elections, heap {} MiB\n",
               concurrency, latencies.size() / seconds, latencies[latencies.size() / 2] / 1us,
               latencies[latencies.size() * 99 / 100] / 1us, latencies.back() / 1us, election_count,
               mallinfo2().uordblks / kMiB);
  }

  std::vector<std::unique_ptr<ServerHost>> servers;
  std::vector<std::unique_ptr<raft::Host>> hosts;
  std::deque<LoadGenerator> generators;
};

}  // namespace
}  // namespace firn

int main(int argc, char** argv) {
  using namespace firn;
  uint32_t group_count = 1;
  int seconds = 3;
  std::vector<size_t> concurrencies = {1, 16, 256};
  CLI::App app("Measures Raft commits");
  app.add_option("--groups", group_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds, "Duration of each measurement")->check(CLI::PositiveNumber);
  app.add_option("--in-flight", concurrencies, "Proposals in flight per group, one value per measurement");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);

  Cluster cluster;
  {
    EchoCluster setup;
    const ReservedAddress third_address;
    setup.config.nodes.push_back({kNodeCount, "meta-3", kMetaRole, third_address.address});
    for (NodeId node = 1; node <= kNodeCount; ++node)
      cluster.StartNode(setup.GetServerOptions(node, kReactorCount), group_count);
    const auto start_time = std::chrono::steady_clock::now();
    for (uint32_t leader_count = 0; leader_count < group_count; std::this_thread::sleep_for(1ms)) {
      leader_count = 0;
      cluster.CallGenerators(
          [&](LoadGenerator& generator) { leader_count += generator.replica->HasReadLease() ? 1 : 0; });
    }
    fmt::print("all groups have a leader {} ms after the last start\n",
               ToMilliseconds(std::chrono::steady_clock::now() - start_time));
    std::this_thread::sleep_for(1s);
    for (size_t concurrency : concurrencies) cluster.Measure(concurrency, seconds);
    std::this_thread::sleep_for(1s);  // Lets the stores finish their flushes before the directory is removed.
  }
  // Servers have no shutdown protocol.
  std::fflush(stdout);
  std::_Exit(0);
}
