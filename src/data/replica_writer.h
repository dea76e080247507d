#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "data/replica_reader.h"
#include "io/task_scope.h"

namespace firn {

// Writes chunks to their replicas. Each node has a queue and a window of requests, so concurrent small chunks travel
// together, and the memory held for a node that does not answer is bounded.
class ReplicaWriter {
 public:
  ReplicaWriter(Network& network, SuspectList& suspects, uint32_t reactor_key = 0)
      : network_(network), suspects_(suspects), reactor_key_(reactor_key) {}

  // The contract is that of ChunkClient::WriteChunk. `targets` are those of GetChunkTargets. Fails with STALE if their
  // placement is outdated, and then sets `returned_data`, unless that is null.
  Task<Status> Write(ChunkId id, std::vector<NodeId> targets, std::string data, TimePoint deadline,
                     std::string* returned_data = nullptr);

  // Chunk bytes that wait in queues or for a response.
  uint64_t GetHeldBytes(NodeId node) const;

 private:
  struct PendingWrite;
  struct Delivery {
    std::shared_ptr<PendingWrite> write;
    size_t replica_index;
  };
  struct Channel {
    std::deque<Delivery> queue;
    uint64_t queued_bytes = 0;
    uint64_t sent_bytes = 0;
    size_t request_count = 0;
    TimePoint last_progress;  // The last response, or the request that ended an idle period.
    int timeout_count = 0;    // Consecutive.
    // The latest request has found no connection.
    bool is_unreachable = false;
    Notifier changed;
  };

  Task<Status> WaitForMajority(const std::shared_ptr<PendingWrite>& write, TimePoint deadline);
  // When the substitutes should get the chunk unless a replica answers before, or kNoDeadline.
  TimePoint GetSubstitutionTime(const PendingWrite& write) const;
  Task<> WaitForRemainingReplicas(PendingWrite& write, TimePoint deadline);
  // Whether a majority has the chunk, or has it queued on a channel whose latest request has not timed out.
  bool IsMakingProgress(const PendingWrite& write) const;
  bool IsSuspect(NodeId node) const;
  void Enqueue(NodeId node, Delivery delivery);
  Task<> RunChannel(NodeId node, Channel& channel);
  Task<> SendBatch(NodeId node, Channel& channel);

  Network& network_;
  SuspectList& suspects_;
  const uint32_t reactor_key_;
  std::map<NodeId, Channel> channels_;
  LateAnswerCounter late_answers_;
  TaskScope tasks_;
};

}  // namespace firn
