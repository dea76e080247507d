#pragma once

#include "cluster/chunk_placement.h"

namespace firn {

// Keeps the result of ComputeChunkShares, which takes long for many nodes, until the map changes.
class ChunkShareCache {
 public:
  const std::map<NodeId, double>& GetShares(const pb::ClusterMap& map) {
    if (shares_.empty() || version_ != map.version()) shares_ = ComputeChunkShares(map);
    version_ = map.version();
    return shares_;
  }

 private:
  uint64_t version_ = 0;
  std::map<NodeId, double> shares_;
};

}  // namespace firn
