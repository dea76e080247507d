#pragma once

#include "io/notifier.h"
#include "io/task_scope.h"
#include "meta/state/shard_state.h"

namespace firn::meta {

// Has a data or archive node store a position that includes each change, so that the shard halts if all its replicas
// lose that change. One node is asked at a time. No reply waits for it: until it has the position, the client is the
// only witness; see PositionReporter.
class StorageWitness {
 public:
  explicit StorageWitness(const ShardState& state) : state_(state) {}

  // Follows each entry. Sends the position to a node if it has a new change: at once, or 10 ms after the previous one.
  void RequestWitness();

  // For a claim that the shard's history contains.
  void RecordClaim(NodeId node, const pb::HistoryClaim& claim);
  // Holds the long poll of `node` until it should fetch the position, or until `deadline`.
  Task<> HoldPoll(NodeId node, TimePoint deadline);
  void EndPolls();

  // The highest change_count that a node has on its disk.
  uint64_t GetSyncedCount() const { return synced_count_; }

 private:
  Task<> SendPositions();

  const ShardState& state_;
  uint64_t requested_count_ = 0;
  uint64_t witnessed_count_ = 0;
  uint64_t synced_count_ = 0;
  NodeId witness_ = 0;  // The node that has answered first. With 0, all are asked.
  Notifier witness_requested_;
  Notifier others_requested_;
  TaskScope tasks_;
};

}  // namespace firn::meta
