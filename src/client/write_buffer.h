#pragma once

#include <map>

#include "common/ids.h"
#include "io/notifier.h"

namespace firn {

// Counts the uncommitted bytes of all files of a client.
class WriteBuffer {
 public:
  explicit WriteBuffer(uint64_t limit) : limit_(limit) {}

  void Charge(ShardId shard, uint64_t byte_count) {
    byte_count_ += byte_count;
    shard_byte_counts_[shard] += byte_count;
  }
  void Release(ShardId shard, uint64_t byte_count) {
    byte_count_ -= byte_count;
    shard_byte_counts_[shard] -= byte_count;
    released_.NotifyAll();
  }

  // Each shard may use 1/16 of the limit in any case, because a shard that is down never releases its bytes.
  bool HasSpace(ShardId shard, uint64_t excess_bytes = 0) const {
    const auto count = shard_byte_counts_.find(shard);
    return byte_count_ < limit_ + excess_bytes || count == shard_byte_counts_.end() || count->second < limit_ / 16;
  }

  // Waiters resume in the order of their arrival.
  Notifier::Awaiter WaitForRelease(TimePoint deadline) { return released_.Wait(deadline); }

 private:
  const uint64_t limit_;
  uint64_t byte_count_ = 0;
  std::map<ShardId, uint64_t> shard_byte_counts_;
  Notifier released_;
};

}  // namespace firn
