#pragma once

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "cluster/shard_router.h"
#include "io/task.h"
#include "proto/tiering.pb.h"

namespace firn {

// What one user can still pin, to tell in advance which pins the shards would refuse.
class PinBudget {
 public:
  // Fails unless all shards answer and know the capacity of the fast tier.
  static Task<Result<PinBudget>> Fetch(ShardRouter& router, pb::Credentials user);

  // Returns false, and counts nothing, if the pin would exceed a limit.
  bool AddPin(uint32_t file_owner, const pb::HsmFileStatus& status);

  uint64_t GetFreeBytes() const { return std::min(free_total_bytes_, free_user_bytes_); }

 private:
  uint32_t uid_ = 0;
  uint64_t free_total_bytes_ = 0;
  uint64_t free_user_bytes_ = 0;
  absl::flat_hash_set<Fid> added_fids_;
};

}  // namespace firn
