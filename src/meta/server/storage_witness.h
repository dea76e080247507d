#pragma once

#include "io/notifier.h"
#include "io/task.h"
#include "meta/state/shard_state.h"

namespace firn::meta {

// Delays a reply until a data or archive node has stored a position that includes its change, so that the shard halts
// if all its replicas lose that change. One node is asked at a time. Without an answer the reply goes out, and the
// client is the only witness; see PositionReporter.
class StorageWitness {
 public:
  explicit StorageWitness(const ShardState& state) : state_(state) {}

  // Waits for a bounded time until a node has all changes so far.
  Task<> WaitForWitness();

  // For a claim that the shard's history contains.
  void RecordClaim(NodeId node, const pb::HistoryClaim& claim);
  // Holds the long poll of `node` until it should fetch the position, or until `deadline`.
  Task<> HoldPoll(NodeId node, TimePoint deadline);
  void EndPolls();

  // The highest change_count that a node has on its disk.
  uint64_t GetSyncedCount() const { return synced_count_; }

 private:
  Task<bool> WaitForCount(uint64_t change_count, Duration timeout);

  const ShardState& state_;
  uint64_t requested_count_ = 0;
  uint64_t witnessed_count_ = 0;
  uint64_t synced_count_ = 0;
  NodeId witness_ = 0;  // The node that has answered first. With 0, all are asked.
  // After a timeout no reply waits, until a node answers at or after this time.
  std::optional<TimePoint> resume_time_;
  Notifier witness_requested_;
  Notifier others_requested_;
  Notifier count_witnessed_;
};

}  // namespace firn::meta
