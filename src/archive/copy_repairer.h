#pragma once

#include <map>
#include <set>
#include <vector>

#include "archive/copy_transfer.h"
#include "archive/sole_copy_tracker.h"
#include "cluster/shard_router.h"
#include "storage/due_queue.h"
#include "storage/loss_tracker.h"
#include "storage/rebuild_pacer.h"

namespace firn {

// Rebuilds this node's missing and bad copies from another archive node, several volumes at a time, and tells the
// shards their new locations.
class CopyRepairer {
 public:
  CopyRepairer(VolumeStore& store, ShardRouter& router, CopyTransfer& transfer, SoleCopyTracker& sole_copies);

  // Makes sure that this node has an intact copy of `object`, at the location that `object` gives for this node.
  // Without such a location, does nothing unless FindReplacedNode selects this node. Tells `sole_copies` if this node
  // has or will have the only copy.
  void CheckObject(const pb::ArchiveObject& object, bool retires_imports = false);
  void RepairBadCopy(const CatalogEntry& copy);

  // Asks the archive nodes in use, this one too, whether they have space to take over copies.
  Task<> RefreshFullNodes();
  // The same in the background, unless that is running.
  void StartFullNodeRefresh() {
    if (refreshes_.GetTaskCount() == 0) refreshes_.Spawn(RefreshFullNodes());
  }
  const std::set<NodeId>& GetFullNodes() const { return full_nodes_; }

  // Backpressure for callers that check many objects.
  bool HasCapacity() const;
  Task<> WaitForCapacity();

  // Failed repairs are retried only while they fill at most half of the queue. The others need another CheckObject.
  uint64_t GetDroppedCount() const { return dropped_count_; }
  Task<> WaitForDroppedRepairs(uint64_t known_count);

  bool IsPending(const ObjectId& id) const { return objects_.contains(id); }
  bool IsLost(const ObjectId& id) const { return losses_.Contains(id); }
  uint64_t GetPendingCount() const { return objects_.size(); }
  uint64_t GetRepairedCount() const { return repaired_count_; }
  uint64_t GetLostCount() const { return losses_.GetCount(); }

 private:
  // The copy of a node that has left, or with replaced_node 0 a second copy.
  struct Takeover {
    NodeId replaced_node;
    pb::ArchiveObject object;  // A peer needs the locations to find an imported copy.
    bool retires_imports;
  };

  void Schedule(const ObjectId& id, uint64_t size, uint64_t checksum);
  void DropRepair(const ObjectId& id);
  bool NeedsRebuild(const ObjectId& id) const;
  bool IsTakenOverElsewhere(const ObjectId& id) const;
  Task<> RunRepairs();
  Task<> CheckCataloguedCopies(const std::vector<ObjectId>& ids);
  pb::ArchiveObject DescribeObject(const ObjectId& id) const;
  Task<> RebuildVolume(NodeId peer, VolumeId volume, std::vector<CopyToRead> copies);
  Task<> SalvageCopies(CopySources sources);
  // Those takeovers among `ids` that may replace their node's location now, each with that node.
  Task<std::map<ObjectId, NodeId>> ConfirmReplacements(const std::vector<ObjectId>& ids);
  Task<> FinishRepairs(std::vector<ObjectId> ids);

  const NodeId node_;
  VolumeStore& store_;
  ShardRouter& router_;
  CopyTransfer& transfer_;
  SoleCopyTracker& sole_copies_;
  std::map<ObjectId, CopyToRead> objects_;  // Queued or in progress.
  std::map<ObjectId, Takeover> takeovers_;  // For some of objects_.
  std::set<NodeId> full_nodes_;
  RebuildPacer pacer_{router_};
  DueQueue<ObjectId> queue_;
  LossTracker<ObjectId> losses_{router_, [this](const ObjectId& id) { return !NeedsRebuild(id); }};
  uint64_t repaired_count_ = 0;
  uint64_t dropped_count_ = 0;
  Notifier repair_dropped_;
  TaskScope refreshes_;
  TaskScope tasks_;
};

}  // namespace firn
