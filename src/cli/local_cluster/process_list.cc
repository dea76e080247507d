#include "cli/local_cluster/process_list.h"

#include <algorithm>
#include <map>

#include <absl/strings/str_join.h>

#include "admin/status.h"
#include "cli/output.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

using ShardsByLeader = std::map<NodeId, std::vector<ShardId>>;

// Paused servers are not asked, because the answer would only be a timeout.
Result<ShardsByLeader> FindLeaders(const LocalCluster& cluster) {
  std::vector<NodeId> nodes;
  for (const LocalProcess& process : cluster.ListProcesses()) {
    const bool is_running = process.handle.GetState() == ProcessState::kRunning;
    if (is_running && process.node.role == kMetaRole) nodes.push_back(process.node.id);
  }
  ShardsByLeader leaders;
  if (nodes.empty()) return leaders;
  SystemLoop loop;
  const ClusterConfig& config = cluster.GetConfig();
  const Result<std::unique_ptr<Network>> network = CreateClientNetwork(cluster.GetFiles(), config);
  FIRN_RETURN_IF_ERROR(network);
  const std::vector<pb::NodeReport> reports = loop.RunUntilComplete(CollectNodeReports(**network, config, nodes));
  ShardId last_shard = 0;
  for (const pb::NodeReport& report : reports) {
    for (const pb::ReplicaStatus& replica : report.meta().replicas())
      last_shard = std::max(last_shard, replica.shard());
  }
  for (ShardId shard = kFirstShard; shard <= last_shard; ++shard) {
    if (const NodeId leader = FindShardLeader(reports, shard)) leaders[leader].push_back(shard);
  }
  return leaders;
}

const char* GetStateName(const ProcessHandle& handle) {
  const ProcessState state = handle.GetState();
  if (state == ProcessState::kPaused) return "paused";
  return state == ProcessState::kRunning ? "running" : "stopped";
}

void PrintProcessesAsJson(const LocalCluster& cluster, ShardsByLeader leaders) {
  Json output = {{"processes", Json::array()}, {"mounts", Json::array()}};
  for (const LocalProcess& process : cluster.ListProcesses()) {
    const Json directory = process.directory.string();
    output["processes"].push_back(
        {{"name", process.node.name},
         {"role", process.GetRoleName()},
         {"pid", process.IsAlive() ? Json(process.handle.GetPid()) : Json()},
         {"address", process.node.address.empty() ? Json() : Json(process.node.address)},
         {"metrics_address", process.metrics_address.empty() ? Json() : Json(process.metrics_address)},
         {"data_dir", process.IsMount() ? Json() : directory},
         {"leader", !leaders[process.node.id].empty()},
         {"led_shards", leaders[process.node.id]},
         {"state", GetStateName(process.handle)},
         {"mount_point", process.IsMount() ? directory : Json()},
         {"log", cluster.GetLogPath(process).string()}});
    if (process.IsMount()) output["mounts"].push_back(directory);
  }
  PrintJson(output);
}

void PrintProcessesAsTable(const LocalCluster& cluster, ShardsByLeader leaders) {
  std::vector<std::vector<std::string>> rows = {{"NAME", "STATE", "PID", "ADDRESS", "LEADS SHARDS", "DIRECTORY"}};
  for (const LocalProcess& process : cluster.ListProcesses()) {
    rows.push_back({process.node.name, GetStateName(process.handle),
                    process.IsAlive() ? std::to_string(process.handle.GetPid()) : "", process.node.address,
                    absl::StrJoin(leaders[process.node.id], ","), process.directory});
  }
  PrintTable(rows);
}

}  // namespace

Status PrintProcessList(const LocalCluster& cluster, bool is_json) {
  const Result<ShardsByLeader> leaders = FindLeaders(cluster);
  FIRN_RETURN_IF_ERROR(leaders);
  (is_json ? PrintProcessesAsJson : PrintProcessesAsTable)(cluster, *leaders);
  return {};
}

}  // namespace firn
