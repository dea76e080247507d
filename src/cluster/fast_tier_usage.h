#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/meta_admin.pb.h"

namespace firn {

// The fast tier's capacity and content in bytes of file data, from the status of each shard.
class FastTierUsage {
 public:
  // `status` is null for a shard that did not answer. Its bytes then count as the other shards last knew them.
  void AddShard(const pb::ShardStatus* status) {
    is_complete_ &= status != nullptr;
    if (status == nullptr) return;
    const auto resident_bytes = static_cast<uint64_t>(status->counters().resident_bytes());
    capacity_ = std::max(capacity_, status->fast_tier_capacity());
    answered_bytes_ += resident_bytes;
    reported_bytes_ = std::max(reported_bytes_, resident_bytes + status->other_resident_bytes());
  }

  // 0 if it is unknown.
  uint64_t GetCapacity() const { return capacity_; }
  uint64_t GetResidentBytes() const {
    return is_complete_ ? answered_bytes_ : std::max(answered_bytes_, reported_bytes_);
  }

  // Each limits a figure of the data nodes' disks, without replication, to what the capacity allows.
  uint64_t LimitTotalBytes(uint64_t disk_bytes) const {
    return capacity_ == 0 ? disk_bytes : std::min(disk_bytes, capacity_);
  }
  uint64_t LimitAvailableBytes(uint64_t disk_bytes) const {
    return capacity_ == 0 ? disk_bytes : std::min(disk_bytes, capacity_ - std::min(capacity_, GetResidentBytes()));
  }

 private:
  uint64_t capacity_ = 0;
  uint64_t answered_bytes_ = 0;
  uint64_t reported_bytes_ = 0;
  bool is_complete_ = true;
};

}  // namespace firn
