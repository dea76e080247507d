#pragma once

#include <limits>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "proto/admin.pb.h"

namespace firn {

// Estimates how long idle drives take to restore a set of objects. Its memory grows only with the number of volumes.
// See journal/restore-estimate.md.
class RestoreEstimator {
 public:
  using Volume = std::pair<NodeId, uint64_t>;

  // What one pass over a volume reads.
  struct Sweep {
    uint64_t byte_count = 0;
    uint64_t max_object_size = 0;
    uint64_t begin_offset = std::numeric_limits<uint64_t>::max();
    uint64_t end_offset = 0;
  };

  void AddObject(const pb::ArchiveObject& object);

  // The volumes to read if each object is read from its first copy.
  size_t CountVolumes() const;

  // No value if an object has no copy on an archive node that has answered in `status`.
  std::optional<double> EstimateSeconds(const pb::StatusReport& status) const;

 private:
  // By the volumes of an object's copies, any of which can serve it. The offsets are those of the first.
  std::map<std::vector<Volume>, Sweep> sweeps_;
};

}  // namespace firn
