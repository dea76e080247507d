// firn node and firn shard.
#include <iostream>

#include <fmt/format.h>

#include "admin/stop_safety.h"
#include "cli/arguments.h"
#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/node_list.h"
#include "cluster/config_file.h"
#include "cluster/repair_count.h"

namespace firn {
namespace {

constexpr Duration kDrainCheckInterval = 2s;
// Consecutive ones, so that a restart of the draining node does not end the wait.
constexpr int kMaxDrainCheckFailureCount = 3;

struct NodeArguments {
  ClusterFiles files;
  NodeConfig node;
  std::string role_name;
  std::vector<std::string> names;
  uint32_t shard_count = 0;
  uint32_t replica_count = 0;
  bool waits = false;
  bool is_json = false;
};

using Runner = Status (*)(ClusterOperator& cluster, const NodeArguments& arguments);

Status AddNode(ClusterOperator& cluster, const NodeArguments& arguments) {
  NodeConfig node = arguments.node;
  node.role = *ParseRole(arguments.role_name);
  FIRN_RETURN_IF_ERROR(cluster.AddNode(node));
  std::cout << fmt::format(
      "Added {0}. Copy {1}, and ca.crt, {0}.crt and {0}.key from {2}, to its machine and run:\n"
      "  firn {3} --config FILE --name {0} --data-dir DIR\n",
      node.name, arguments.files.config_path, arguments.files.GetCertificateDirectory().native(),
      GetRoleName(node.role));
  return {};
}

// Fails if archive node `drained_node`, or another leaving one, has objects that no other node can take over. All
// leaving archive nodes become empty in one change of the map.
Status CheckStrandedObjects(ClusterOperator& cluster, NodeId drained_node) {
  const auto reports = cluster.CollectReports();
  const SharedMap map = cluster.GetMap();
  std::vector<NodeId> nodes = {drained_node};
  std::ranges::remove_copy(map->leaving_archive_nodes(), std::back_inserter(nodes), drained_node);
  for (const NodeId node : nodes) {
    for (const pb::NodeReport& report : reports) {
      const auto sample = report.archive().stranded_objects().find(node);
      if (sample == report.archive().stranded_objects().end()) continue;
      return {pb::IO_ERROR,
              fmt::format("{} files have no intact copy on a node that answers, among them FIDs {}; see `firn path`. "
                          "The drain ends once {} is started with its volumes, or those files are deleted and purged",
                          sample->second.count(), fmt::join(sample->second.fids(), " "), FindNode(*map, node)->name())};
    }
  }
  return {};
}

// Fails if chunks are lost, and no other chunk is still being copied.
Status CheckLostChunks(ClusterOperator& cluster) {
  uint64_t lost_count = 0;
  for (const pb::NodeReport& report : cluster.CollectReports()) {
    if (CountRepairs(report.data()) != 0) return {};
    lost_count = std::max(lost_count, report.data().lost_chunks());
  }
  if (lost_count == 0) return {};
  return {pb::IO_ERROR,
          fmt::format("at least {} chunks have no intact replica; `firn fsck` names their files. The drain "
                      "ends once those are deleted or overwritten",
                      lost_count)};
}

Status WaitForDrain(ClusterOperator& cluster, NodeId node) {
  const auto has_ended = [node](const pb::ClusterMap& map) {
    return !HoldsData(map, node) || FindNode(map, node)->state() == pb::NODE_ACTIVE;
  };
  bool has_explained_retention = false;
  for (int failure_count = 0; !cluster.WaitForMap(has_ended, kDrainCheckInterval);) {
    if (FindNode(*cluster.GetMap(), node)->retains_items() && !std::exchange(has_explained_retention, true)) {
      std::cerr << "The node retains data from before a restore or a rollback, until purge_delay has passed or `firn "
                   "backup confirm` has run. If it is gone for good, undrain it and drain it again.\n";
    }
    const uint32_t role = FindNode(*cluster.GetMap(), node)->role();
    if (role != kArchiveRole && role != kDataRole) continue;
    Status status = role == kDataRole ? CheckLostChunks(cluster) : CheckStrandedObjects(cluster, node);
    failure_count = status.ok() ? 0 : failure_count + 1;
    if (failure_count == kMaxDrainCheckFailureCount) return status;
  }
  return {};
}

Status DrainNode(ClusterOperator& cluster, const NodeArguments& arguments) {
  const Result<NodeId> found = cluster.FindNodeId(arguments.node.name);
  FIRN_RETURN_IF_ERROR(found);
  const NodeId node = *found;
  FIRN_RETURN_IF_ERROR(cluster.SetNodeState(node, pb::NODE_DRAINING));
  // From then on, the node's retention outlasts its death. It either reports or counts as dead within seconds.
  cluster.WaitForMap([node](const pb::ClusterMap& map) { return FindNode(map, node)->drain_map_version() == 0; });
  if (arguments.waits) FIRN_RETURN_IF_ERROR(WaitForDrain(cluster, node));
  const SharedMap map = cluster.GetMap();
  if (FindNode(*map, node)->state() == pb::NODE_ACTIVE) return {pb::CANCELED, "the drain was undone"};
  std::cout << fmt::format("{} is {}.\n", arguments.node.name, DescribeNodeState(*map, *FindNode(*map, node)));
  return {};
}

Status UndrainNode(ClusterOperator& cluster, const NodeArguments& arguments) {
  const Result<NodeId> node = cluster.FindNodeId(arguments.node.name);
  return node.ok() ? cluster.SetNodeState(*node, pb::NODE_ACTIVE) : node.status();
}

Status RemoveNode(ClusterOperator& cluster, const NodeArguments& arguments) {
  const Result<NodeId> node = cluster.FindNodeId(arguments.node.name);
  FIRN_RETURN_IF_ERROR(node);
  FIRN_RETURN_IF_ERROR(cluster.RemoveNode(*node));
  std::cout << fmt::format("Removed {}. Its process can be stopped and its data directory deleted.\n",
                           arguments.node.name);
  return {};
}

Status ListNodes(ClusterOperator& cluster, const NodeArguments& arguments) {
  const SharedMap map = cluster.GetMap();
  const Json list = FormatNodeList(*map, cluster.CollectAllReports());
  arguments.is_json ? PrintJson(list) : PrintNodeList(list);
  return {};
}

Status CheckStop(ClusterOperator& cluster, const NodeArguments& arguments) {
  std::vector<NodeId> nodes;
  for (const std::string& name : arguments.names) {
    const Result<NodeId> node = cluster.FindNodeId(name);
    FIRN_RETURN_IF_ERROR(node);
    nodes.push_back(*node);
  }
  const SharedMap map = cluster.GetMap();
  FIRN_RETURN_IF_ERROR(cluster.Run(ConfirmSafeToStop(cluster.GetNetwork(), cluster.GetConfig(), *map, nodes)));
  std::cout << fmt::format("It is safe to stop {}.\n", fmt::join(arguments.names, ", "));
  return {};
}

Status AddShards(ClusterOperator& cluster, const NodeArguments& arguments) {
  FIRN_RETURN_IF_ERROR(cluster.FetchLatestMap());
  const uint32_t shard_count = GetShardCount(*cluster.GetMap()) + arguments.shard_count;
  pb::ChangeClusterRequest request;
  request.set_shard_count(shard_count);
  FIRN_RETURN_IF_ERROR(cluster.ChangeCluster(request));
  cluster.WaitForMap([shard_count](const pb::ClusterMap& map) { return map.open_shard_count() >= shard_count; });
  std::cout << fmt::format("The cluster has {} shards.\n", shard_count);
  return {};
}

Status SetReplicaCount(ClusterOperator& cluster, const NodeArguments& arguments) {
  FIRN_RETURN_IF_ERROR(cluster.SetMetaReplicaCount(arguments.replica_count));
  std::cout << fmt::format("Each shard and the cluster map have {} voters.\n",
                           cluster.GetMap()->groups(kMapGroup).voters_size());
  return {};
}

CLI::App& AddCommand(CLI::App& parent, const char* name, const char* description, Runner run,
                     const std::shared_ptr<NodeArguments>& arguments, ExitStatus& exit_status) {
  CLI::App& command = *parent.add_subcommand(name, description);
  AddConfigOptions(command, arguments->files)->required();
  command.callback([arguments, run, &exit_status] {
    const auto cluster = ClusterOperator::Connect(arguments->files);
    exit_status = ReportOperatorError(cluster.ok() ? run(**cluster, *arguments) : cluster.status());
  });
  return command;
}

}  // namespace

void AddNodeCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& node = *app.add_subcommand("node", "List, add, drain and remove the nodes of a running cluster");
  node.footer(R"(The commands that change the cluster need the key of a metadata node, and `add` also ca.key.

Example, which replaces a node:
  firn node add --config firn.toml meta-3 --role meta --address 10.0.0.9:7400    # then start meta-3
  firn node drain --config firn.toml meta-0 --wait
  firn node remove --config firn.toml meta-0)");
  const auto add_named_command = [&](const char* name, const char* description, Runner run) -> CLI::App& {
    CLI::App& command = AddCommand(node, name, description, run, arguments, exit_status);
    command.add_option("NAME", arguments->node.name, "The node's name")->required();
    command.footer(fmt::format("Example:\n  firn node {} --config firn.toml meta-0", name));
    return command;
  };

  AddCommand(node, "list", "Show the nodes and the moves in progress", ListNodes, arguments, exit_status)
      .footer(
          R"(The JSON has `version`, `shard_count`, the `moves` in progress, and `nodes`, each with its `state`, `reachable`,
`safe_to_stop` and `stop_reason`.

Example:
  firn node list --config firn.toml)")
      ->add_flag("--json", arguments->is_json, "Print one JSON object");

  CLI::App& add = add_named_command("add", "Add a node, issue its certificate and list it in FILE", AddNode);
  AddNodeOptions(add, "--role", arguments->role_name, arguments->node.domain);
  add.add_option("--address", arguments->node.address, "Where it listens")->type_name("HOST:PORT")->required();
  add.add_option("--disk", arguments->node.disks, "A disk of a data node; repeat it for each")
      ->type_name("PATH")
      ->allow_extra_args(false);
  add.footer("Example:\n  firn node add --config firn.toml meta-3 --role meta --address 10.0.0.9:7400");

  add_named_command("drain", "Move everything off a node, which may be dead", DrainNode)
      .add_flag("--wait", arguments->waits, "Return once the node holds nothing");
  add_named_command("undrain", "Use a draining or drained node again", UndrainNode);
  add_named_command("remove", "Permanently remove a drained node, and refuse its certificate", RemoveNode);

  AddCommand(node, "safe-to-stop", "Exit with 0 if the nodes can stop together now, otherwise with 75", CheckStop,
             arguments, exit_status)
      .footer("Example:\n  firn node safe-to-stop --config firn.toml meta-0 data-0")
      ->add_option("NAME", arguments->names, "The nodes' names")
      ->required();
}

void AddShardCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& shard = *app.add_subcommand("shard", "Add metadata shards to a running cluster, or change their voters");
  shard.footer("Example:\n  firn shard add --config /etc/firn/firn.toml 8");
  CLI::App& add = AddCommand(shard, "add", "Add shards, and return once they serve", AddShards, arguments, exit_status);
  add.add_option("COUNT", arguments->shard_count, "How many to add")
      ->transform(RemoveLeadingZeros)
      ->check(CLI::Range(1, 4096))
      ->required();
  add.footer(
      R"(Only new directories go to the new shards, and a shard cannot be removed. Needs the key of a metadata node.

Example:
  firn shard add --config /etc/firn/firn.toml 8)");

  CLI::App& replicas = AddCommand(shard, "replicas", "Set the voters of each shard and of the cluster map",
                                  SetReplicaCount, arguments, exit_status);
  replicas.add_option("COUNT", arguments->replica_count, "3 or 5")->transform(RemoveLeadingZeros)->required();
  replicas.footer(R"(With 5, any two metadata nodes may fail. That needs five of them, and feature level 2.
Returns once all replicas have moved, and goes on if it is interrupted. Needs the key of a metadata node.

Example:
  firn shard replicas --config /etc/firn/firn.toml 5)");
}

}  // namespace firn
