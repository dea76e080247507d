#pragma once

#include <cstdint>
#include <map>

#include "raft/log.h"
#include "rpc/network.h"

namespace firn::raft {

// Collects messages into one batch for each node and reactor.
class Outbox {
 public:
  // Use it on the loop of `network`.
  Outbox(Network& network, size_t reactor_count) : network_(network), reactor_count_(reactor_count) {}

  // Sends the batch if it has become large.
  void AddMessage(OutgoingMessage outgoing);
  void SendBatches();

 private:
  using Key = std::pair<NodeId, uint32_t>;
  struct Batch {
    pb::RaftMessageBatch messages;
    uint64_t byte_count = 0;
  };

  void SendBatch(Key key, Batch& batch);

  Network& network_;
  const size_t reactor_count_;
  std::map<Key, Batch> batches_;
};

}  // namespace firn::raft
