#pragma once

#include <optional>
#include <set>

#include "archive/copy_repairer.h"

// How the archive nodes in use take over the copies of nodes that have left.
namespace firn {

// The node whose copy of `object` `node` must take over, because it leaves or shares its failure domain with the other
// copy, or 0 if `node` must add a second copy. An only copy is replaced after that addition. All nodes with the same
// map and `full_nodes` agree. They prefer another failure domain than that of the other copy, then a node with space,
// and keep a volume together. `retires_imports` is as in FindRedundancyFault.
std::optional<NodeId> FindReplacedNode(const pb::ClusterMap& map, const pb::ArchiveObject& object, NodeId node,
                                       const std::set<NodeId>& full_nodes, bool retires_imports = false);

// While the map has leaving archive nodes, lists the objects of all shards and has `repairer` rebuild this node's
// share, until no inode names a copy on a node that is not in use.
class Evacuator {
 public:
  // Copies the undelete marks of another node to this one.
  using MarkCopier = Function<Task<Status>(NodeId)>;

  Evacuator(ShardRouter& router, CopyTransfer& transfer, CopyRepairer& repairer, MarkCopier copy_marks);

  Task<> FillHeartbeat(pb::Heartbeat& heartbeat);
  void FillStatus(pb::ArchiveNodeStatus& status) const;

 private:
  struct Pass {
    std::set<NodeId> silent_nodes;
    std::map<NodeId, pb::ObjectSample> stranded_objects;
  };

  Task<std::set<NodeId>> FindSilentNodes(SharedMap map);
  void RecordIfStranded(const pb::ArchiveObject& object, Pass& pass) const;
  Task<> RunPasses();
  // Returns true if no object of `shard` has a copy to move.
  Task<bool> EvacuateShard(ShardId shard, Pass& pass);

  ShardRouter& router_;
  CopyTransfer& transfer_;
  CopyRepairer& repairer_;
  MarkCopier copy_marks_;
  std::map<NodeId, pb::ObjectSample> stranded_objects_;  // Of the last pass.
  uint64_t settled_version_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
