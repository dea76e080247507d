#pragma once

#include "cluster/cluster_map.h"
#include "common/coding.h"
#include "io/key_value_store.h"
#include "meta/membership/maintenance.h"
#include "sim/cluster/violation.h"

namespace firn::sim {

// Checks that no active storage node is replaced during its maintenance window.
class MapChecker {
 public:
  // `batch` is from the store of any replica of the map.
  void ObserveBatch(const WriteBatch& batch) {
    const auto put = std::ranges::find(batch.operations, "M", &WriteBatch::Operation::key);
    if (put == batch.operations.end()) return;
    auto next = ParseStored<pb::ClusterMap>(put->value);
    if (next.version() <= map_.version()) return;
    for (const pb::MapNode& node : map_.nodes()) {
      if (next.version() != map_.version() + 1 || !meta::IsInMaintenance(map_, node)) continue;
      if (FindNode(next, node.id())->state() == pb::NODE_ACTIVE && IsInUse(map_, node.id()) &&
          !IsInUse(next, node.id()))
        ReportViolation("{} is replaced during its maintenance, in {}", node.name(), next.ShortDebugString());
    }
    map_ = std::move(next);
  }

 private:
  static bool IsInUse(const pb::ClusterMap& map, NodeId node) {
    return Contains(map.chunk_placements().rbegin()->nodes(), node) || Contains(map.archive_nodes(), node);
  }

  pb::ClusterMap map_;
};

}  // namespace firn::sim
