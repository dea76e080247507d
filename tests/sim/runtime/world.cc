#include "sim/runtime/world.h"

#include <cstdio>
#include <cstdlib>

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "cluster/placement.h"

namespace firn::sim {
namespace {

// Prefixes each line with the virtual time and the running process.
class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const LoopGroup* group = SimLoop::GetRunningGroup();
    fmt::print(stderr, "{:11.6f} {:9} {} {}\n", std::chrono::duration<double>(scheduler_.GetNow() - kStartTime).count(),
               group == nullptr ? "-" : group->name, spdlog::level::to_short_c_str(message.level), message.payload);
  }
  void flush_() override { std::fflush(stderr); }

  const Scheduler& scheduler_;
};

}  // namespace

World::World(uint64_t seed) : scheduler_(seed), previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<VirtualTimeSink>(scheduler_));
  const char* level = std::getenv("FIRN_SIM_LOG");
  logger->set_level(level == nullptr ? spdlog::level::critical : spdlog::level::from_str(level));
  spdlog::set_default_logger(std::move(logger));
  SetAbortHook(SimLoop::InterceptAbort);
  EventLoop::SetCurrent(&AddClient("main").GetLoop());
}

World::~World() {
  fabric_.SetFilter(nullptr);
  fabric_.SetDelayFunction(nullptr);
  // The main process goes first, because its tasks may refer to the objects of the others.
  for (Process& process : processes_) process.Crash(UnsyncedFate::kDropped);
  EventLoop::SetCurrent(nullptr);
  SetAbortHook(nullptr);
  spdlog::set_default_logger(previous_logger_);
}

Process& World::AddProcess(ProcessOptions options) {
  Process& process = processes_.emplace_back(*this, std::move(options));
  if (const NodeId node = process.GetNodeId(); node != 0) {
    FIRN_CHECK(fabric_.nodes_.emplace(node, &process).second, "node {} was added twice", node);
  }
  process.Start();
  return process;
}

Process& World::AddNode(const ClusterConfig& config, NodeId node, ServiceStarter start_service, size_t reactor_count) {
  const NodeConfig* node_config = FindNode(config, node);
  FIRN_CHECK(node_config != nullptr, "the configuration has no node {}", node);
  return AddProcess({node_config->name, node_config->role, node, reactor_count, config, std::move(start_service)});
}

std::vector<Process*> World::AddNodes(const ClusterConfig& config, Role role, ServiceFactory factory,
                                      size_t reactor_count) {
  std::vector<Process*> processes;
  for (const NodeId node : GetNodesWithRole(config, role)) {
    processes.push_back(&AddNode(config, node, factory, reactor_count));
  }
  return processes;
}

Process& World::GetNode(NodeId node) {
  FIRN_CHECK(fabric_.nodes_.contains(node), "node {} was not added", node);
  return *fabric_.nodes_[node];
}

void World::RunFor(Duration duration) {
  const TimePoint limit = GetNow() + duration;
  while (scheduler_.RunNextEvent(limit)) {
  }
}

bool World::RunUntil(FunctionRef<bool()> condition, Duration timeout) {
  const TimePoint limit = GetNow() + timeout;
  while (!condition()) {
    if (!scheduler_.RunNextEvent(limit)) return condition();
  }
  return true;
}

void World::BreakConnections(NodeId node) {
  for (Process& process : processes_) {
    for (size_t reactor = 0; reactor < process.GetReactorCount(); ++reactor)
      process.GetNetwork(reactor).BreakConnections(node);
  }
}

ClusterConfig MakeClusterConfig(const ClusterShape& shape) {
  ClusterConfig config;
  config.cluster_id = "00000000-0000-4000-8000-000000000001";
  config.shard_count = shape.shard_count;
  config.max_inline_file_size = 0;  // Tests write a few bytes to reach the data nodes.
  const auto add_nodes = [&config](Role role, std::string_view prefix, uint32_t count) {
    for (uint32_t number = 1; number <= count; ++number) {
      const NodeId id = config.nodes.size() + 1;
      config.nodes.push_back({id, fmt::format("{}{}", prefix, number), role, fmt::format("127.0.0.1:{}", 7000 + id)});
    }
  };
  add_nodes(kMetaRole, "meta", shape.meta_count);
  add_nodes(kDataRole, "data", shape.data_count);
  add_nodes(kArchiveRole, "archive", shape.archive_count);
  add_nodes(kMoverRole, "mover", shape.mover_count);
  return config;
}

}  // namespace firn::sim
