#pragma once

#include <array>
#include <string_view>

#include "client/expiring_map.h"
#include "cluster/shard_router.h"
#include "common/partitions.h"

namespace firn {

// Routes names to the partitions of split directories. A directory counts as whole until a shard refuses one of its
// names, so a whole directory costs no request. The shards check every route, so a layout needs no lease.
class DirectoryLayouts {
 public:
  // The directories in which an operation has names. The second is 0 unless it is a rename.
  using Parents = std::array<Fid, 2>;

  explicit DirectoryLayouts(ShardRouter& router) : router_(router) {}

  // The partition of `directory` that has `name`, as far as the layout is known.
  Fid GetOwner(Fid directory, std::string_view name) {
    const pb::DirectoryLayout* layout = layouts_.Find(directory);
    return layout == nullptr ? directory : GetNameOwner(directory, *layout, name);
  }

  // Follows WRONG_PARTITION. Fetches the layouts of `parents`, or fails with UNAVAILABLE.
  Task<Status> PrepareRetry(Parents parents, int earlier_refusal_count, TimePoint deadline);

 private:
  static constexpr size_t kMaxLayoutCount = 256;
  static constexpr Duration kRetention = 1h;

  ShardRouter& router_;
  ExpiringMap<Fid, pb::DirectoryLayout> layouts_{kMaxLayoutCount, kRetention};
};

}  // namespace firn
