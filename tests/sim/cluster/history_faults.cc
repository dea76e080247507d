#include "sim/cluster/history_faults.h"

#include "admin/status.h"
#include "backup/accept_history.h"
#include "sim/cluster/violation.h"

namespace firn::sim {

HistoryFaults::HistoryFaults(RunContext& context, Workload& workload)
    : context_(context),
      workload_(workload),
      world_(context.world),
      observer_(world_.AddClient("observer")),
      operator_(world_.AddProcess({.name = "acceptor", .role = kMetaRole})) {
  tasks_.Spawn(TakeOldImages());
}

HistoryFaults::Images HistoryFaults::TakeImages() {
  Images images;
  for (const NodeId node : ListAllNodes(context_.scenario.config, kMetaRole)) {
    images[node] = world_.GetNode(node).GetDisk().TakeImage();
  }
  return images;
}

Task<> HistoryFaults::TakeOldImages() {
  co_await Sleep(world_.GetRandom().GetDuration(0s, context_.scenario.duration));
  old_images_ = TakeImages();
}

HistoryFaults::Images HistoryFaults::ReplaceDisks(Images images) {
  const std::vector<NodeId> nodes = ListAllNodes(context_.scenario.config, kMetaRole);
  for (const NodeId node : nodes) world_.GetNode(node).Crash();
  Images replaced_images = TakeImages();
  for (const NodeId node : nodes) world_.GetNode(node).GetDisk().RestoreImage(std::move(images[node]));
  for (const NodeId node : nodes) world_.GetNode(node).Start();
  return replaced_images;
}

void HistoryFaults::UpdateClientLinks(void (Fabric::*update)(const Process&, const Process&)) {
  for (size_t index = 0; index <= workload_.GetClientCount(); ++index) {
    const Process& client = index < workload_.GetClientCount() ? workload_.GetProcess(index) : world_.GetMainProcess();
    for (const NodeId node : ListAllNodes(context_.scenario.config, kMetaRole)) {
      (world_.GetFabric().*update)(client, world_.GetNode(node));
    }
  }
}

std::set<ShardId> HistoryFaults::ListServingShards() {
  std::set<ShardId> shards;
  const pb::StatusReport report =
      world_.Run(observer_, CollectStatus(observer_.GetNetwork(), context_.scenario.config));
  for (const pb::ShardReport& shard : report.shards()) {
    if (shard.has_status()) shards.insert(shard.shard());
  }
  return shards;
}

void HistoryFaults::RunOnWrongMetadata() {
  const bool is_empty = world_.GetRandom().Draw(0.4);
  spdlog::warn("fault: all metadata nodes start on {} disks", is_empty ? "empty" : "old");
  UpdateClientLinks(&Fabric::Block);
  Images right_images = ReplaceDisks(is_empty ? Images() : old_images_);
  context_.monitor.SetIgnoresStores(true);
  world_.RunFor(world_.GetRandom().GetDuration(5s, 60s));
  const std::set<ShardId> serving_shards = ListServingShards();
  if (is_empty && serving_shards.contains(kFirstShard)) ReportViolation("the root's shard serves on empty disks");
  for (const ShardId shard : context_.monitor.GetPurgingShardsOnWrongDisks()) {
    if (!serving_shards.contains(shard)) ReportViolation("shard {} purged an archive copy but does not serve", shard);
  }

  spdlog::warn("the right metadata disks return");
  ReplaceDisks(std::move(right_images));
  context_.monitor.SetIgnoresStores(false);
  world_.RunFor(10s);
  // A shard whose old disks lacked nothing has served, and may have finished a purge that its right disks now lack.
  backup::Report report;
  const Result<std::vector<ShardId>> halted_shards = world_.Run(
      operator_,
      backup::AcceptHistory(operator_.GetNetwork(), context_.scenario.config, /*allows_empty_shards=*/false, report));
  if (!halted_shards.ok()) ReportViolation("on the right disks: {}", halted_shards.status().ToString());
  for (const ShardId shard : *halted_shards) {
    if (is_empty || !serving_shards.contains(shard)) ReportViolation("shard {} is halted on the right disks", shard);
  }
  UpdateClientLinks(&Fabric::Unblock);
}

}  // namespace firn::sim
