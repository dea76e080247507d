#include "sim/cluster/upgrade_operator.h"

#include <spdlog/spdlog.h>

#include "cluster/placement.h"
#include "sim/cluster/violation.h"

namespace firn::sim {

UpgradeOperator::UpgradeOperator(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      process_(world.AddProcess({.name = "upgrade operator", .role = kMetaRole})),
      router_(process_.GetNetwork(), scenario.config) {
  if (scenario_.config.feature_level != kFirstFeatureLevel) return;
  for (const NodeConfig& node : scenario_.config.nodes) {
    nodes_[node.id] = {};
    Environment& environment = world_.GetNode(node.id).GetEnvironment();
    environment.highest_feature_level = kFirstFeatureLevel;
    environment.require_feature_level = std::bind_front(&UpgradeOperator::RequireLevel, this, node);
  }
}

void UpgradeOperator::Start() {
  if (nodes_.empty()) return;
  process_.Invoke([this] {
    tasks_.Spawn(RunUpgrades());
    tasks_.Spawn(WatchMaps());
  });
}

void UpgradeOperator::Stop() {
  tasks_.CancelAll();
  for (const auto& [node, state] : nodes_) UpgradeNode(node);
}

Task<> UpgradeOperator::RunUpgrades() {
  Random& random = world_.GetRandom();
  while (true) {
    co_await Sleep(random.GetDuration(0s, scenario_.duration / 8));
    for (const auto& [node, state] : nodes_) {
      if (random.Draw(0.6)) UpgradeNode(node);
    }
    // In the background, so that a node can go back while the leader decides.
    const auto finalize = [](UpgradeOperator& self) -> Task<> {
      pb::UpgradeRequest request;
      request.set_finalizes(true);
      const FeatureLevel earlier_level = self.reported_level_;
      const auto status = co_await self.router_.Call(kMapGroup, methods::kUpgradeCluster, request, GetNow() + 8s, 4s);
      spdlog::warn("finalize: {}", status.ok() ? status->ShortDebugString() : status.status().ToString());
      if (!status.ok()) co_return;
      if (status->feature_level() < earlier_level) ReportViolation("the level fell from {}", earlier_level);
      self.reported_level_ = std::max(self.reported_level_, status->feature_level());
    };
    tasks_.Spawn(finalize(*this));
    co_await Sleep(random.GetDuration(0s, 30ms));
    const NodeId node = random.Choose(scenario_.config.nodes).id;
    if (random.Draw(0.5) && nodes_.at(node).required_level == kFirstFeatureLevel)
      world_.GetNode(node).GetEnvironment().highest_feature_level = kFirstFeatureLevel;
  }
}

Task<> UpgradeOperator::WatchMaps() {
  while (true) {
    co_await Sleep(50ms);
    for (const auto& [node, state] : nodes_) {
      if (const SharedMap& map = world_.GetNode(node).GetNetwork().GetClusterMap()) CheckMap(*map);
    }
  }
}

void UpgradeOperator::UpgradeNode(NodeId node) {
  nodes_.at(node).was_upgraded = true;
  world_.GetNode(node).GetEnvironment().highest_feature_level = GetHighestFeatureLevel();
}

// A node that has gone back after its last report exits here, and its operator upgrades it again.
Status UpgradeOperator::RequireLevel(const NodeConfig& node, FeatureLevel level) {
  NodeState& state = nodes_.at(node.id);
  if (level <= state.required_level) return {};
  if (!state.was_upgraded && !node.is_added) {
    const pb::MapNode* entry = FindNode(*world_.GetNode(node.id).GetNetwork().GetClusterMap(), node.id);
    if (entry->state() != pb::NODE_REMOVED) ReportViolation("level {} is required of the old {}", level, node.name);
  }
  UpgradeNode(node.id);
  state.required_level = level;
  return {};
}

void UpgradeOperator::CheckMap(const pb::ClusterMap& map) const {
  const FeatureLevel level = GetFeatureLevel(map);
  for (const NodeConfig& node : scenario_.config.nodes) {
    if (!node.is_added && FindNode(map, node.id)->state() != pb::NODE_REMOVED &&
        nodes_.at(node.id).required_level < level) {
      ReportViolation("level {} is active, and {} could still go back", level, node.name);
    }
  }
  for (const pb::GroupPlacement& group : map.groups()) {
    if (level < kFiveVotersLevel && std::cmp_greater(group.voters_size(), kReplicaCount))
      ReportViolation("a group has {} voters at level {}", group.voters_size(), level);
  }
}

}  // namespace firn::sim
