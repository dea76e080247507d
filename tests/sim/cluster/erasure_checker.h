#pragma once

#include <map>

#include "archive/volume_device.h"
#include "sim/cluster/scenario.h"

namespace firn::sim {

// Checks that erasing a volume never lowers the number of verified copies of an object: for each intact copy on it
// that a file has named and no shard has purged, the same node must have an intact, durable copy on another volume.
// The same holds for a volume that leaves the spool or the back end. Also checks that no error of a disk or a back end
// makes a copy count as lost.
class ErasureChecker {
 public:
  using Predicate = Function<bool(const ObjectId&)>;

  ErasureChecker(World& world, const ClusterConfig& config, Predicate is_live, Function<bool()> is_archive_damaged);

  // Volumes that were erased after the move of a live copy.
  uint64_t GetRepackedVolumeCount() const { return repacked_volume_count_; }

 private:
  // Every copy that the node has ever catalogued, which it does only after the read-back.
  using VerifiedCopies = std::map<ObjectId, std::map<VolumeId, pb::CopyRecord>>;

  void ObserveCatalog(NodeId node, const WriteBatch& batch);
  // `name` is that of a file, or of an object in the back end.
  void CheckErasure(NodeId node, const std::string& name);

  World& world_;
  Predicate is_live_;
  Function<bool()> is_archive_damaged_;
  std::map<NodeId, VerifiedCopies> copies_;
  uint64_t repacked_volume_count_ = 0;
};

}  // namespace firn::sim
