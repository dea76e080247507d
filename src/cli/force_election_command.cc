#include <iostream>

#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "raft/methods.h"

namespace firn {
namespace {

struct ElectionArguments {
  ClusterFiles files;
  std::string lost_name;
  std::string certificate_name;
};

Task<Status> ForceElections(Network& network, SharedMap map, NodeConfig lost_node) {
  for (ShardId shard = kMapGroup; shard <= GetShardCount(*map); ++shard) {
    std::vector<NodeId> replicas = GetGroupHosts(*map, shard);
    if (std::erase(replicas, lost_node.id) == 0) continue;
    pb::ForceElectionRequest request;
    request.set_group(shard);
    request.add_lost_voters(lost_node.id);
    for (NodeId node : replicas) {
      const Result<pb::Empty> response =
          co_await CallNode(network, {node, shard}, methods::kForceElection, request, kRequestTimeout);
      // During a move, a host may have no replica yet, or a log in which the lost node is no voter.
      if (response.ok() || map->groups(static_cast<int>(shard)).is_changing()) continue;
      co_return Status(response.code(), fmt::format("shard {} on {}: {}", shard, FindNode(*map, node)->name(),
                                                    response.status().ToString()));
    }
    if (shard != kMapGroup)
      std::cout << fmt::format("Shard {} may elect a leader without {}.\n", shard, lost_node.name);
  }
  co_return Status();
}

ExitStatus RunForceElection(const ElectionArguments& arguments) {
  const auto cluster = ClusterOperator::Connect(arguments.files, arguments.certificate_name);
  if (!cluster.ok()) return ReportOperatorError(cluster.status());
  const SharedMap map = (*cluster)->GetMap();
  const pb::MapNode* lost_node = FindNodeByName(*map, arguments.lost_name);
  if (lost_node == nullptr || lost_node->role() != kMetaRole) {
    return ReportUsageError(
        Status(pb::INVALID_ARGUMENT, fmt::format("--without {}: no metadata node has this name", arguments.lost_name)));
  }
  const Result<Network*> network = (*cluster)->GetPrivilegedNetwork();
  if (!network.ok()) return ReportStatus(network.status());
  return ReportStatus((*cluster)->Run(ForceElections(**network, map, ToNodeConfig(*lost_node))));
}

}  // namespace

void AddForceElectionCommand(CLI::App& app, ExitStatus& exit_status) {
  auto arguments = std::make_shared<ElectionArguments>();
  CLI::App& command = *app.add_subcommand("force-election", "Let waiting shards continue without a lost metadata node");
  AddConfigOptions(command, arguments->files)->required();
  command.add_option("--without", arguments->lost_name, "The metadata node that cannot be started")->required();
  command.add_option("--as", arguments->certificate_name, "The metadata node whose certificate to use")->required();
  command.footer(
      R"(After all its replicas have restarted, a shard waits for every one of them, because none knows whether
its own disk is current. This command ends that wait. Changes that only the lost node stored, and that the others lost
with their disks, are permanently lost. A shard that has a leader is not affected.

Example:
  firn force-election --config /etc/firn/firn.toml --without meta-2 --as meta-0)");
  command.callback([arguments, &exit_status] { exit_status = RunForceElection(*arguments); });
}

}  // namespace firn
