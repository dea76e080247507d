// firn disk.
#include <iostream>
#include <thread>

#include <fmt/format.h>

#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cluster/disk_paths.h"
#include "cluster/units.h"
#include "data/data_methods.h"
#include "data/disk_methods.h"
#include "io/task_scope.h"

namespace firn {
namespace {

using Request = pb::ChangeDiskRequest;

constexpr Duration kListTimeout = 3s;
constexpr Duration kPollInterval = 500ms;
// A drain lowers the node's share, which frees space once the placement has followed.
constexpr int kMaxStalledPollCount = 20;

struct DiskArguments {
  ClusterFiles files;
  std::string node_name;
  std::string path;
  bool waits = false;
  bool is_forced = false;
  bool is_json = false;
};

Result<NodeId> FindDataNode(const ClusterOperator& cluster, const std::string& name) {
  Result<NodeId> node = cluster.FindNodeId(name);
  if (!node.ok() || Contains(GetNodesWithRole(*cluster.GetMap(), kDataRole), *node)) return node;
  return Status(pb::INVALID_ARGUMENT, fmt::format("{} is not a data node of the cluster", name));
}

Status AddNodeName(const std::string& name, const Status& status) {
  return {status.code(), fmt::format("{}: {}", name, status.message().empty() ? status.ToString() : status.message())};
}

Json FormatDisk(const std::string& node_name, const pb::DiskStatus& disk) {
  return {{"node", node_name},
          {"path", disk.path()},
          {"state", disk.state()},
          {"error", disk.error()},
          {"total_bytes", disk.total_bytes()},
          {"available_bytes", disk.available_bytes()},
          {"bytes_used", disk.bytes_used()},
          {"chunk_count", disk.chunk_count()},
          {"bad_chunks_found", disk.bad_chunks_found()}};
}

Status ListDisks(ClusterOperator& cluster, const DiskArguments& arguments) {
  const SharedMap map = cluster.GetMap();
  std::vector<NodeId> nodes = GetNodesWithRole(*map, kDataRole);
  if (!arguments.node_name.empty()) {
    const Result<NodeId> node = FindDataNode(cluster, arguments.node_name);
    FIRN_RETURN_IF_ERROR(node);
    nodes = {*node};
  }
  const pb::Empty request;
  std::vector<Task<Result<pb::DiskList>>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes)
    calls.push_back(CallNode(cluster.GetNetwork(), {node}, methods::kListDisks, request, kListTimeout));
  std::vector<std::vector<std::string>> rows = {
      {"NODE", "PATH", "STATE", "SIZE", "USED", "AVAILABLE", "CHUNKS", "BAD", "ERROR"}};
  std::vector<std::string> silent_names;
  for (auto node = nodes.begin(); const Result<pb::DiskList>& list : cluster.Run(WhenAll(std::move(calls)))) {
    const std::string& name = FindNode(*map, *node++)->name();
    if (!list.ok()) {
      silent_names.push_back(name);
      continue;
    }
    for (const pb::DiskStatus& disk : list->disks()) {
      if (arguments.is_json) PrintJson(FormatDisk(name, disk));
      rows.push_back({name, disk.path(), disk.state(), FormatApproximateSize(disk.total_bytes()),
                      FormatApproximateSize(disk.bytes_used()), FormatApproximateSize(disk.available_bytes()),
                      std::to_string(disk.chunk_count()), std::to_string(disk.bad_chunks_found()), disk.error()});
    }
  }
  if (!arguments.is_json) PrintTable(rows);
  if (silent_names.empty()) return {};
  return {pb::UNAVAILABLE, fmt::format("no answer from {}", fmt::join(silent_names, ", "))};
}

// Null for a disk that the node no longer lists.
const pb::DiskStatus* FindDisk(const pb::DiskList& list, const std::string& path) {
  const auto disk = std::ranges::find(list.disks(), path, &pb::DiskStatus::path);
  return disk == list.disks().end() ? nullptr : &*disk;
}

// Outlasts a restart of the node.
Result<pb::DiskList> WaitForDrain(ClusterOperator& cluster, NodeId node, const std::string& path) {
  for (int full_count = 0, loss_count = 0;; std::this_thread::sleep_for(kPollInterval)) {
    Result<pb::DiskList> list =
        cluster.Run(CallNode(cluster.GetNetwork(), {node}, methods::kListDisks, {}, kListTimeout));
    if (!list.ok()) continue;
    const pb::DiskStatus* disk = FindDisk(*list, path);
    if (disk == nullptr || disk->state() == "drained") return list;
    if (disk->state() != "draining") return Status(pb::CANCELED, "the drain was undone");
    const auto has_space = [](const pb::DiskStatus& other) { return other.state() == "active"; };
    const bool is_full = std::ranges::none_of(list->disks(), has_space) && cluster.FetchLatestMap().ok() &&
                         cluster.GetMap()->chunk_placements_size() == 1;
    full_count = is_full ? full_count + 1 : 0;
    if (full_count == kMaxStalledPollCount) {
      return Status(pb::NO_SPACE, fmt::format("{} still has {} chunks, and no other disk of the node has space; the "
                                              "drain goes on once one has",
                                              path, disk->chunk_count()));
    }
    const Result<pb::DataNodeStatus> status =
        cluster.Run(CallNode(cluster.GetNetwork(), {node}, methods::kGetDataNodeStatus, {}, kListTimeout));
    const bool is_rest_lost = status.ok() && disk->chunk_count() > 0 && disk->chunk_count() <= status->lost_chunks();
    loss_count = is_rest_lost ? loss_count + 1 : 0;
    if (loss_count == kMaxStalledPollCount) {
      return Status(pb::CORRUPTED,
                    fmt::format("{} still has {} chunks, and no node has an intact copy of {}; the drain "
                                "goes on once the files that `firn fsck` names are deleted",
                                path, disk->chunk_count(), status->lost_chunks()));
    }
  }
}

Status ChangeDisk(ClusterOperator& cluster, const DiskArguments& arguments, Request::Action action) {
  const Result<NodeId> node = FindDataNode(cluster, arguments.node_name);
  FIRN_RETURN_IF_ERROR(node);
  FIRN_RETURN_IF_ERROR(ValidateDiskPath(arguments.path));
  Request request;
  request.set_action(action);
  request.set_path(NormalizeDiskPath(arguments.path));
  request.set_is_forced(arguments.is_forced);
  Result<pb::DiskList> list = cluster.ChangeDisk(*node, request);
  if (list.ok() && arguments.waits) list = WaitForDrain(cluster, *node, request.path());
  if (!list.ok()) return AddNodeName(arguments.node_name, list.status());
  const pb::DiskStatus* disk = FindDisk(*list, request.path());
  const char* absent_state = action == Request::REMOVE ? "removed" : "drained";
  std::cout << fmt::format("{} of {} is {}.\n", request.path(), arguments.node_name,
                           disk == nullptr ? absent_state : disk->state());
  if (action == Request::ADD || action == Request::REMOVE)
    std::cout << fmt::format("Copy {} to the machine of {}.\n", arguments.files.config_path, arguments.node_name);
  return {};
}

}  // namespace

void AddDiskCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<DiskArguments>();
  CLI::App& disk = *app.add_subcommand("disk", "List, add, drain and replace the disks of running data nodes");
  disk.footer(
      R"(PATH is a directory on the node's machine, absolute or relative to its data directory. The commands that
change a disk need the key of a metadata node.

Example, once an empty disk is mounted in the place of a failed one:
  firn disk replace --config firn.toml data-3 /srv/firn/17)");
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = *disk.add_subcommand(name, description);
    AddConfigOptions(command, arguments->files)->required();
    command.callback([arguments, run, &exit_status] {
      const auto cluster = ClusterOperator::Connect(arguments->files);
      exit_status = ReportOperatorError(cluster.ok() ? run(**cluster, *arguments) : cluster.status());
    });
    return command;
  };
  const auto add_change = [&](const char* name, const char* description, Request::Action action) -> CLI::App& {
    CLI::App& command = add_command(name, description, [action](ClusterOperator& cluster, const DiskArguments& given) {
      return ChangeDisk(cluster, given, action);
    });
    command.add_option("NODE", arguments->node_name, "The data node's name")->required();
    command.add_option("PATH", arguments->path, "The disk's directory")->required();
    command.footer(fmt::format("Example:\n  firn disk {} --config firn.toml data-3 /srv/firn/17", name));
    return command;
  };

  CLI::App& list = add_command("list", "Show the disks, their states and their usage", ListDisks);
  list.add_option("NODE", arguments->node_name, "Only the disks of this data node");
  list.add_flag("--json", arguments->is_json, "Print one JSON object for each disk");
  list.footer("Example:\n  firn disk list --config firn.toml");
  add_change("add", "Use an empty disk, and list it in FILE", Request::ADD);
  add_change("drain", "Move all chunks off a disk", Request::DRAIN)
      .add_flag("--wait", arguments->waits, "Return once the disk holds no chunk");
  add_change("undrain", "Use a draining or drained disk again", Request::UNDRAIN);
  add_change("remove", "Stop using a disk that holds no chunk, and take it out of FILE", Request::REMOVE)
      .add_flag("--force", arguments->is_forced, "Give up the chunks of a failed disk that are not repaired yet");
  add_change("replace", "Give up the disk that was at PATH, and use the empty one that is there now", Request::REPLACE);
}

}  // namespace firn
