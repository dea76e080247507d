#pragma once

#include <map>

#include "cluster/shard_router.h"
#include "sim/cluster/scenario.h"

namespace firn::sim {

// In a cluster that starts at the first feature level, moves nodes between the previous release and this one, and tries
// to finalize, while the load and the faults run. A release is only the highest level that a node reports; its restarts
// are those of the fault injector.
class UpgradeOperator {
 public:
  UpgradeOperator(World& world, const Scenario& scenario);

  void Start();
  // Upgrades all nodes.
  void Stop();

 private:
  struct NodeState {
    FeatureLevel required_level = kFirstFeatureLevel;  // As in its data directory.
    bool was_upgraded = false;
  };

  Task<> RunUpgrades();
  Task<> WatchMaps();
  void UpgradeNode(NodeId node);
  Status RequireLevel(const NodeConfig& node, FeatureLevel level);
  void CheckMap(const pb::ClusterMap& map) const;

  World& world_;
  const Scenario& scenario_;
  Process& process_;
  ShardRouter router_;
  std::map<NodeId, NodeState> nodes_;
  FeatureLevel reported_level_ = kFirstFeatureLevel;
  TaskScope tasks_;
};

}  // namespace firn::sim
