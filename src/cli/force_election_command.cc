#include <algorithm>
#include <iostream>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cluster/config_file.h"
#include "cluster/placement.h"
#include "raft/methods.h"
#include "runtime/runtime.h"

namespace firn {
namespace {

struct ElectionArguments {
  ClusterFiles files;
  std::string lost_name;
  std::string certificate_name;
};

Task<Status> ForceElections(Network& network, const ClusterConfig& config, const NodeConfig& lost_node) {
  for (ShardId shard = kFirstShard; shard < kFirstShard + config.shard_count; ++shard) {
    std::vector<NodeId> replicas = GetShardReplicas(config, shard);
    if (std::erase(replicas, lost_node.id) == 0) continue;
    pb::ForceElectionRequest request;
    request.set_group(shard);
    request.add_lost_voters(lost_node.id);
    for (NodeId node : replicas) {
      const Result<pb::Empty> response =
          co_await CallNode(network, {node, shard}, methods::kForceElection, request, kRequestTimeout);
      if (response.ok()) continue;
      co_return Status(response.code(), fmt::format("shard {} on {}: {}", shard, FindNode(config, node)->name,
                                                    response.status().ToString()));
    }
    std::cout << fmt::format("Shard {} may elect a leader without {}.\n", shard, lost_node.name);
  }
  co_return Status();
}

ExitStatus RunForceElection(const ElectionArguments& arguments) {
  const Result<ClusterConfig> config = LoadConfig(arguments.files.config_path);
  if (!config.ok()) return ReportUsageError(config.status());
  const auto lost_node = std::ranges::find(config->nodes, arguments.lost_name, &NodeConfig::name);
  if (lost_node == config->nodes.end() || lost_node->role != kMetaRole) {
    return ReportUsageError(
        Status(pb::INVALID_ARGUMENT, fmt::format("--without {}: no metadata node has this name", arguments.lost_name)));
  }
  const auto factory =
      ClientNetworkFactory::Create(*config, arguments.files.GetCredentials(arguments.certificate_name));
  if (!factory.ok()) return ReportStatus(factory.status());
  SystemLoop loop;
  const std::unique_ptr<Network> network = factory->CreateNetwork();
  return ReportStatus(loop.RunUntilComplete(ForceElections(*network, *config, *lost_node)));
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
with their disks, are gone for good. A shard that has a leader is not affected.

Example:
  firn force-election --config /etc/firn/firn.toml --without meta-2 --as meta-0)");
  command.callback([arguments, &exit_status] { exit_status = RunForceElection(*arguments); });
}

}  // namespace firn
