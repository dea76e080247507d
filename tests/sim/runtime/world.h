#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include <spdlog/fwd.h>

#include "sim/runtime/process.h"

namespace firn::sim {

// Simulated processes, their network and their disks on one thread, in virtual time. A seed determines a run.
//
//   sim::World world;
//   const ClusterConfig config = sim::MakeClusterConfig({.meta_count = 0, .data_count = 3});
//   world.AddNodes(config, kDataRole, StartDataServer);
//   auto client = ChunkClient::Create(world.GetNetwork(), config);
//   EXPECT_TRUE(world.Run(client->WriteChunk(id, "data", GetNow() + 10s)).ok());
//   world.GetNode(1).Restart();
//
// A test's body runs in the main process, a client whose loop is current between events. Declare the world before the
// objects that use it. The environment variable FIRN_SIM_LOG (for example "debug") turns logging on.
class World {
 public:
  static constexpr Duration kDefaultRunTimeout = 1h;

  explicit World(uint64_t seed = 1);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // Each of these starts the process. It lives as long as the world.
  Process& AddProcess(ProcessOptions options);
  Process& AddClient(std::string name) { return AddProcess({.name = std::move(name)}); }
  // The node `node` of `config`. Without `start_service`, the test uses the node's endpoints directly.
  Process& AddNode(const ClusterConfig& config, NodeId node, ServiceStarter start_service = {},
                   size_t reactor_count = 1);
  std::vector<Process*> AddNodes(const ClusterConfig& config, Role role, ServiceFactory factory,
                                 size_t reactor_count = 1);

  Process& GetNode(NodeId node);
  Process& GetMainProcess() { return processes_.front(); }
  SimNetwork& GetNetwork() { return GetMainProcess().GetNetwork(); }
  SimDisk& GetDisk() { return GetMainProcess().GetDisk(); }

  Fabric& GetFabric() { return fabric_; }
  Scheduler& GetScheduler() { return scheduler_; }
  Random& GetRandom() { return scheduler_.GetRandom(); }

  // The true time. A process's clock shows the same unless its options say otherwise.
  TimePoint GetNow() const { return scheduler_.GetNow(); }

  void RunFor(Duration duration);

  // Runs until `condition` holds after an event. Returns false if `timeout` passes first.
  [[nodiscard]] bool RunUntil(FunctionRef<bool()> condition, Duration timeout = kDefaultRunTimeout);

  // Runs `task` in `process` and returns its result. Aborts if it has not finished after kDefaultRunTimeout.
  template <typename T>
  T Run(Process& process, Task<T> task, size_t reactor = 0) {
    const auto result = Start(process, std::move(task), reactor);
    FIRN_CHECK(RunUntil([&result] { return result->has_value(); }), "a task of {} did not finish", process.GetName());
    if constexpr (!std::is_void_v<T>) return std::move(**result);
  }
  template <typename T>
  T Run(Task<T> task) {
    return Run(GetMainProcess(), std::move(task));
  }

  // Starts `task` in the background. The optional gets its result, or `true` for a Task<>.
  template <typename T>
  auto Start(Process& process, Task<T> task, size_t reactor = 0) {
    auto result = std::make_shared<std::optional<std::conditional_t<std::is_void_v<T>, bool, T>>>();
    process.Spawn(StoreResult(std::move(task), result), reactor);
    return result;
  }
  template <typename T>
  auto Start(Task<T> task) {
    return Start(GetMainProcess(), std::move(task));
  }

  // Resets every connection to `node`.
  void BreakConnections(NodeId node);

 private:
  template <typename T, typename Slot>
  static Task<> StoreResult(Task<T> task, Slot slot) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      slot->emplace(true);
    } else {
      slot->emplace(co_await task);
    }
  }

  Scheduler scheduler_;
  Fabric fabric_{scheduler_};
  std::deque<Process> processes_;
  std::shared_ptr<spdlog::logger> previous_logger_;
};

struct ClusterShape {
  uint32_t meta_count = 3;
  uint32_t data_count = 3;
  uint32_t archive_count = 2;
  uint32_t mover_count = 2;
  uint32_t shard_count = 2;
};

// Numbers the nodes from 1 in the order meta, data, archive, mover, and names them "meta1", "meta2" and so on.
ClusterConfig MakeClusterConfig(const ClusterShape& shape = {});

}  // namespace firn::sim
