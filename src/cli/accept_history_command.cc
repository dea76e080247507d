#include <iostream>

#include "backup/accept_history.h"
#include "cli/cluster_operator.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/finding_format.h"

namespace firn {
namespace {

class RollbackReport final : public backup::Report {
 public:
  void AddFile(const pb::RecoveryFinding& finding) override { std::cout << FormatFinding(finding) << '\n'; }
  void AddUnreadableObject(const pb::ArchiveObject& object) override {
    std::cout << FormatUnreadableObject(object) << '\n';
  }
  Status Finish(const pb::RecoveryTotals& /*totals*/) override { return FlushReport(); }
};

ExitStatus RunAcceptHistory(const ClusterFiles& files, bool allows_empty_shards) {
  const auto cluster = ClusterOperator::Connect(files);
  if (!cluster.ok()) return ReportOperatorError(cluster.status());
  const Result<Network*> network = (*cluster)->GetPrivilegedNetwork();
  if (!network.ok()) return ReportStatus(network.status());
  RollbackReport report;
  const Result<std::vector<ShardId>> shards =
      (*cluster)->Run(backup::AcceptHistory(**network, (*cluster)->GetConfig(), allows_empty_shards, report));
  if (!shards.ok()) return ReportStatus(shards.status());
  for (ShardId shard : *shards) std::cout << fmt::format("Shard {} serves its present metadata.\n", shard);
  if (shards->empty()) std::cout << "No shard is halted.\n";
  return ExitStatus::kSuccess;
}

}  // namespace

void AddAcceptHistoryCommand(CLI::App& app, ExitStatus& exit_status) {
  auto files = std::make_shared<ClusterFiles>();
  auto allows_empty_shards = std::make_shared<bool>(false);
  CLI::App& command = *app.add_subcommand("accept-history", "Let halted shards continue with older or empty metadata");
  AddConfigOptions(command, *files)->required();
  command.add_flag("--allow-empty-shards", *allows_empty_shards,
                   "Start a shard empty if its replicas have moved to nodes that have none of its metadata");
  command.footer(
      R"(A shard halts when a data or archive node has seen changes that its metadata lacks. If the right metadata
disks still exist, restart the metadata nodes on them instead. This command gives those changes up. Chunks and archive
copies that only they named are deleted after purge_delay. It lists each file whose content is lost or
comes from a newer archive copy, and each name that it repairs. All shards are halted meanwhile. All data and archive
nodes must run. Unmount all clients first. Needs a metadata node's key.

Example:
  firn accept-history --config /etc/firn/firn.toml)");
  command.callback([=, &exit_status] { exit_status = RunAcceptHistory(*files, *allows_empty_shards); });
}

}  // namespace firn
