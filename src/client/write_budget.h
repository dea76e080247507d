#pragma once

#include <map>
#include <optional>
#include <utility>

#include "common/ids.h"
#include "io/notifier.h"

namespace firn {

// Counts the uncommitted bytes of all files of a client.
class WriteBudget {
 public:
  explicit WriteBudget(uint64_t limit) : limit_(limit) {}

  void Charge(ShardId shard, uint64_t byte_count) { used_.Add(shard, byte_count); }
  void Release(ShardId shard, uint64_t byte_count) {
    if (shrinking_limit_) *shrinking_limit_ -= std::min(*shrinking_limit_, byte_count / 2);
    Subtract(used_, shard, byte_count);
  }

  // A large append is held whole until its commit. It reserves its length beside the limit, so it blocks no other
  // write.
  bool CanReserve(ShardId shard, uint64_t byte_count) const {
    return reserved_.total + byte_count <= 3 * limit_ || reserved_.GetCount(shard) == 0;
  }
  void Reserve(ShardId shard, uint64_t byte_count) { reserved_.Add(shard, byte_count); }
  void EndReservation(ShardId shard, uint64_t byte_count) { Subtract(reserved_, shard, byte_count); }

  uint64_t GetLimit() const { return limit_; }

  // While the uploads have a backlog of several seconds, the buffer counts as full.
  void SetUploadBacklogFull(bool is_full) {
    if (std::exchange(is_upload_backlog_full_, is_full) && !is_full) released_.NotifyAll();
  }

  // While it shrinks, writes may use only half of the bytes that are released. So they slow down, but none waits for
  // the whole buffer.
  void SetShrinking(bool is_shrinking) {
    shrinking_limit_ = is_shrinking ? std::optional(used_.total) : std::nullopt;
    released_.NotifyAll();
  }

  // Each shard may use 1/16 of the limit in any case, because a shard that is down never releases its bytes.
  bool HasSpace(ShardId shard, uint64_t excess_bytes = 0) const {
    const bool is_limited = is_upload_backlog_full_ || used_.total >= shrinking_limit_.value_or(limit_);
    const bool is_full = used_.total >= limit_ + excess_bytes || (excess_bytes == 0 && is_limited);
    return !is_full || used_.GetCount(shard) < limit_ / 16;
  }

  // Waiters resume in the order of their arrival.
  Notifier::Awaiter WaitForRelease(TimePoint deadline) { return released_.Wait(deadline); }
  void WakeWaiters() { released_.NotifyAll(); }

 private:
  struct ByteCounts {
    uint64_t total = 0;
    std::map<ShardId, uint64_t> by_shard;

    uint64_t GetCount(ShardId shard) const { return by_shard.contains(shard) ? by_shard.at(shard) : 0; }
    void Add(ShardId shard, uint64_t byte_count) {
      total += byte_count;
      by_shard[shard] += byte_count;
    }
  };

  void Subtract(ByteCounts& counts, ShardId shard, uint64_t byte_count) {
    counts.total -= byte_count;
    counts.by_shard[shard] -= byte_count;
    released_.NotifyAll();
  }

  const uint64_t limit_;
  std::optional<uint64_t> shrinking_limit_;
  ByteCounts used_;
  ByteCounts reserved_;
  bool is_upload_backlog_full_ = false;
  Notifier released_;
};

}  // namespace firn
