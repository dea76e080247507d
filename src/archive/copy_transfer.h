#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "archive/append_session.h"
#include "archive/archive_client.h"
#include "cluster/shard_router.h"

namespace firn {

// Where intact copies of some objects can be read.
struct CopySources {
  using CopiesByVolume = std::map<std::pair<NodeId, VolumeId>, std::vector<CopyToRead>>;  // Each in offset order.

  CopiesByVolume copies;
  CopiesByVolume salvageable_copies;  // Bad ones whose content may be intact.
  std::vector<ObjectId> missing_ids;
  std::set<ObjectId> unconfirmed_ids;  // A node may have an intact copy, but cannot tell now.
  bool have_all_answered = true;       // Otherwise a node that is not drained may still have the copies of missing_ids.
};

struct TransferOptions {
  bool is_preemptible = false;            // Uses REPACKING leases.
  bool requires_descriptor = true;        // Skips a source copy whose header is damaged.
  std::optional<uint64_t> append_offset;  // As in DriveLease.
  bool may_use_reserve = false;           // As in DriveLease.
};

struct TransferResult {
  std::vector<ObjectId> stored_ids;  // These copies are durable, read back and catalogued.
  uint64_t append_offset = 0;        // The size of the volume that took the last one.
};

struct MovedCopy {
  ObjectId id;
  NodeId replaced_node = 0;  // As in pb::RelocateObjectsRequest.
};

// Writes new copies on this node from intact ones on any archive node, for repairs and repacks.
class CopyTransfer {
 public:
  using ObjectsByNode = std::map<NodeId, std::vector<pb::ArchiveObject>>;

  CopyTransfer(Network& network, const ClusterConfig& config, VolumeStore& store, DrivePool& drives,
               ShardRouter& router);

  // The other nodes that may have copies, in the order of preference.
  std::vector<NodeId> ListPeers() const;
  Task<Result<pb::ArchiveNodeStatus>> GetNodeStatus(NodeId node);

  // Takes each of `objects` from the first of `nodes` that confirms its copy.
  Task<CopySources> FindSources(std::vector<NodeId> nodes, std::vector<pb::ArchiveObject> objects);

  // Those of `objects` whose node does not confirm its copy now.
  Task<std::set<ObjectId>> FindUnconfirmedCopies(ObjectsByNode objects);
  // Asks the other nodes in use to give `objects` their full redundancy, because an imported location is being retired.
  // Does not wait for the copies, and a request may be lost.
  Task<> RequestRedundancy(std::vector<pb::ArchiveObject> objects);

  // Each batch takes a few seconds, or is one larger copy. A `byte_limit` other than 0 can make them smaller.
  std::vector<std::span<const CopyToRead>> SplitIntoBatches(std::span<const CopyToRead> copies,
                                                            uint64_t byte_limit = 0) const;

  // Holds a drive on `source` and one on this node, which needs two drives if it is the source itself. A copy that
  // cannot be read is left out of the result, and marked as bad on `source`. A preemptible transfer fails with
  // TIMED_OUT if this node has no idle drive.
  Task<Result<TransferResult>> TransferBatch(NodeId source, VolumeId volume, std::span<const CopyToRead> copies,
                                             TransferOptions options);

  // Tells the shards the current locations of those of `copies` that are intact, and waits until they have answered.
  Task<> ReportLocations(std::vector<MovedCopy> copies);

 private:
  // Removes from `objects` those that it adds to `sources`.
  Task<> QueryNode(NodeId node, std::vector<pb::ArchiveObject>& objects, CopySources& sources);
  Task<Status> AcquireWriter(std::optional<LocalDriveLease>& lease, const TransferOptions& options);

  Network& network_;
  const ClusterConfig& config_;
  const NodeId node_;
  VolumeStore& store_;
  DrivePool& drives_;
  ShardRouter& router_;
  std::unique_ptr<ArchiveClient> archive_;
};

}  // namespace firn
