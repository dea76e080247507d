#pragma once

#include <map>
#include <utility>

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

  // A large append is held whole until its commit. It reserves its length beside the limit, so it blocks no other
  // write.
  bool CanReserve(ShardId shard, uint64_t byte_count) const {
    const auto count = shard_reserved_counts_.find(shard);
    return reserved_count_ + byte_count <= 3 * limit_ || count == shard_reserved_counts_.end() || count->second == 0;
  }
  void Reserve(ShardId shard, uint64_t byte_count) {
    reserved_count_ += byte_count;
    shard_reserved_counts_[shard] += byte_count;
  }
  void EndReservation(ShardId shard, uint64_t byte_count) {
    reserved_count_ -= byte_count;
    shard_reserved_counts_[shard] -= byte_count;
    released_.NotifyAll();
  }

  uint64_t GetLimit() const { return limit_; }

  // While the uploads have a backlog of several seconds, the buffer counts as full.
  void SetUploadBacklogFull(bool is_full) {
    if (std::exchange(is_upload_backlog_full_, is_full) && !is_full) released_.NotifyAll();
  }

  // Each shard may use 1/16 of the limit in any case, because a shard that is down never releases its bytes.
  bool HasSpace(ShardId shard, uint64_t excess_bytes = 0) const {
    const auto count = shard_byte_counts_.find(shard);
    const bool is_full = byte_count_ >= limit_ + excess_bytes || (excess_bytes == 0 && is_upload_backlog_full_);
    return !is_full || count == shard_byte_counts_.end() || count->second < limit_ / 16;
  }

  // Waiters resume in the order of their arrival.
  Notifier::Awaiter WaitForRelease(TimePoint deadline) { return released_.Wait(deadline); }

 private:
  const uint64_t limit_;
  uint64_t byte_count_ = 0;
  bool is_upload_backlog_full_ = false;
  std::map<ShardId, uint64_t> shard_byte_counts_;
  uint64_t reserved_count_ = 0;
  std::map<ShardId, uint64_t> shard_reserved_counts_;
  Notifier released_;
};

}  // namespace firn
