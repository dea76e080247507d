#pragma once

#include <string>

#include "cluster/shard_router.h"
#include "sim/cluster/scenario.h"

namespace firn::sim {

// Changes the membership at random while the load and the faults run: adds the scenario's further nodes and shards,
// drains, undrains and removes nodes, and switches between three and five voters. It uses a metadata node's role, from
// a process that no fault touches.
class Operator {
 public:
  Operator(World& world, const Scenario& scenario);

  void Start();
  void Stop() { tasks_.CancelAll(); }

  // Empty once every move has ended, each drained node holds nothing, each group's membership is that of the map, and
  // no other replica is left.
  std::string DescribeUnfinishedChanges();

  uint64_t GetMapVersion() const { return router_.GetMap().version(); }

 private:
  Task<> RunChanges();
  pb::ChangeClusterRequest DrawChange();
  std::string DescribeReplicas(const pb::ClusterMap& map, NodeId node);

  World& world_;
  const Scenario& scenario_;
  Process& process_;
  ShardRouter router_;
  TaskScope tasks_;
};

}  // namespace firn::sim
