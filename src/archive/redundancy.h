#pragma once

#include "cluster/cluster_map.h"
#include "proto/common.pb.h"

// The one definition of an object's full redundancy, for repairs, retirements and fsck. See
// journal/archive-redundancy.md.
namespace firn {

enum class RedundancyFault : uint8_t {
  kNone,
  kSingleCopy,    // Although several archive nodes are in use.
  kSharedDomain,  // Although a node of another failure domain is in use.
};

// An object whose locations are all imported ones is as redundant as its site has made it, and gets Firn's own copies
// at its first restore. It has a fault only if `retires_imports` is set, because one of these locations is to go.
RedundancyFault FindRedundancyFault(const pb::ClusterMap& map, const pb::ArchiveObject& object,
                                    bool retires_imports = false);

}  // namespace firn
