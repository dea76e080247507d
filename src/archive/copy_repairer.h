#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "archive/append_session.h"
#include "archive/archive_client.h"
#include "cluster/shard_router.h"
#include "storage/due_queue.h"
#include "storage/loss_tracker.h"

namespace firn {

// Rebuilds this node's missing and bad copies from another archive node, several volumes at a time, and tells the
// shards their new locations.
class CopyRepairer {
 public:
  CopyRepairer(Network& network, const ClusterConfig& config, NodeId node, VolumeStore& store, DrivePool& drives,
               ShardRouter& router);

  // Makes sure that this node has an intact copy of `object`, at the location that `object` gives for this node.
  // Without such a location, does nothing unless this node must take over the copy of one that has left.
  void CheckObject(const pb::ArchiveObject& object);
  void RepairBadCopy(const CatalogEntry& copy);

  // Asks the archive nodes in use, this one too, whether they have space to take over copies.
  Task<> RefreshFullNodes();

  // Backpressure for callers that check many objects.
  Task<> WaitForCapacity();

  uint64_t GetPendingCount() const { return objects_.size(); }
  uint64_t GetRepairedCount() const { return repaired_count_; }
  uint64_t GetLostCount() const { return losses_.GetCount(); }

 private:
  // By node and volume.
  using SourceMap = std::map<std::pair<NodeId, VolumeId>, std::vector<CopyToRead>>;

  // The copy of a node that has left.
  struct Takeover {
    NodeId replaced_node;
    pb::ArchiveObject object;  // A peer needs the locations to find an imported copy.
  };

  void Schedule(const ObjectId& id, uint64_t size, uint64_t checksum);
  bool NeedsRebuild(const ObjectId& id) const;
  bool IsTakenOverElsewhere(const ObjectId& id) const;
  Task<> RunRepairs();
  // Removes from `ids` those that it adds to `sources`. Returns whether `peer` has answered for all.
  Task<bool> FindSources(NodeId peer, std::vector<ObjectId>& ids, SourceMap& sources);
  Task<> RebuildVolume(NodeId peer, VolumeId volume, std::vector<CopyToRead> copies);
  Task<Status> RebuildCopies(NodeId peer, VolumeId volume, std::span<const CopyToRead> copies);
  Task<Status> TransferCopies(std::unique_ptr<VolumeReader> reader, AppendSession& session,
                              std::span<const CopyToRead> copies);
  Task<> FinishRepairs(std::vector<ObjectId> ids);

  const ClusterConfig& config_;
  const NodeId node_;
  VolumeStore& store_;
  DrivePool& drives_;
  ShardRouter& router_;
  std::unique_ptr<ArchiveClient> peers_;
  std::map<ObjectId, CopyToRead> objects_;  // Queued or in progress.
  std::map<ObjectId, Takeover> takeovers_;  // For some of objects_.
  std::set<NodeId> full_nodes_;
  DueQueue<ObjectId> queue_;
  LossTracker<ObjectId> losses_{router_, [this](const ObjectId& id) { return !NeedsRebuild(id); }};
  uint64_t repaired_count_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
