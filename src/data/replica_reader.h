#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "common/limits.h"
#include "data/data_methods.h"

namespace firn {

// Remembers which data nodes have recently failed or been slow, so that only the first request pays for it.
class SuspectList {
 public:
  static constexpr Duration kSuspicionDuration = 3s;

  void Add(NodeId node) { expiries_[node] = GetNow() + kSuspicionDuration; }
  bool Contains(NodeId node) const {
    const auto entry = expiries_.find(node);
    return entry != expiries_.end() && GetNow() < entry->second;
  }

 private:
  std::map<NodeId, TimePoint> expiries_;
};

// Finds a node whose answers keep taking several times as long as those of others, although each beats its timeout.
class LateAnswerCounter {
 public:
  // Returns whether the node is slow.
  bool RecordAnswer(NodeId node, Duration latency, Duration expected_latency) {
    int& late_count = late_counts_[node];
    late_count =
        latency > kSlowFactor * expected_latency + kLatencyMargin ? std::min(late_count + 1, kMaxLateCount) : 0;
    return late_count == kMaxLateCount;
  }

 private:
  static constexpr int kSlowFactor = 4;
  static constexpr Duration kLatencyMargin = 2ms;
  static constexpr int kMaxLateCount = 3;

  std::map<NodeId, int> late_counts_;  // Consecutive.
};

// Of the map that `network` has now.
inline uint64_t GetPlacementVersion(const Network& network) {
  return network.GetClusterMap() == nullptr ? 0 : network.GetClusterMap()->chunk_placement_version();
}

// The detail of a NOT_FOUND or CORRUPTED error if every replica has answered that it has no intact copy.
inline constexpr uint64_t kAllReplicasAnswered = 1;

// For the error of a read whose layout is current: a replica that has not answered may be intact, so it is no loss.
inline Status DemoteUnconfirmedLoss(const Status& error) {
  const bool is_unconfirmed = error.code() == pb::NOT_FOUND && error.detail() != kAllReplicasAnswered;
  return is_unconfirmed ? Status(pb::UNAVAILABLE, error.message()) : error;
}

// Reads a chunk from whichever replica delivers it, and asks the next one when a replica is slower than usual.
class ReplicaReader {
 public:
  // A request that makes progress may outlast the deadline of its read by `max_overtime`.
  ReplicaReader(Network& network, SuspectList& suspects, uint32_t reactor_key, Duration max_overtime)
      : network_(network), suspects_(suspects), reactor_key_(reactor_key), max_overtime_(max_overtime) {}

  // Errors are those of ChunkClient::ReadChunk. A `length` of 0 reads to the end of the chunk. Fails with
  // STALE if a newer placement than that of `replicas` exists, and they do not deliver the chunk.
  Task<Result<std::string>> Read(ChunkId id, std::vector<NodeId> replicas, uint64_t offset, uint64_t length,
                                 TimePoint deadline);

 private:
  struct Round;

  Task<Result<std::string>> RunRound(const pb::ReadChunkRequest& request, const std::vector<NodeId>& replicas,
                                     Duration timeout, TimePoint deadline);
  Task<> AskReplica(Round& round, size_t index, const pb::ReadChunkRequest& request, Duration timeout,
                    TimePoint deadline);
  void RecordLatency(NodeId node, Duration latency, uint64_t length);
  Duration GetHedgeDelay(uint64_t length) const;

  Network& network_;
  SuspectList& suspects_;
  const uint32_t reactor_key_;
  const Duration max_overtime_;
  Duration average_latency_ = 0s;
  NodeId last_node_ = 0;
  Duration last_latency_ = 0s;
  Duration other_node_latency_ = kRequestTimeout;  // Of the latest answer from a node other than last_node_.
  LateAnswerCounter late_answers_;
};

}  // namespace firn
