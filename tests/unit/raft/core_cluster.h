#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "raft/core.h"

namespace firn::raft {

// Cores connected by a network and disks without latency, for scripted scenarios. A test fails as soon as two nodes
// lead one term, commit different entries at one index, or hold read leases at the same time.
class CoreCluster {
 public:
  struct Packet {
    NodeId sender;
    NodeId destination;
    pb::RaftMessage message;
  };
  using Filter = std::function<bool(const Packet&)>;
  using Records = std::vector<pb::WalRecord>;

  // Starts the voters 1 to `voter_count`, and runs until node 1 leads and all are current.
  explicit CoreCluster(NodeId voter_count);

  Core& GetCore(NodeId node) { return *nodes_.at(node).core; }
  TimePoint GetNow() const { return now_; }
  // The leader of the highest term, or 0.
  NodeId FindLeader() const;
  bool IsCommitted(const std::string& command) const;
  bool HasCommand(NodeId node, const std::string& command);

  // Starts a new incarnation from the node's disk. Records that were not durable are lost.
  void Start(NodeId node);
  void Stop(NodeId node) { nodes_.at(node).core.reset(); }
  void StopTimers(NodeId node) { nodes_.at(node).has_timers = false; }
  Records& GetDisk(NodeId node) { return nodes_[node].disk; }
  void SetDiskStalled(NodeId node, bool is_stalled) { nodes_.at(node).is_disk_stalled = is_stalled; }

  // Packets for which `is_held` is true go to GetHeldPackets instead of their destination.
  void HoldPackets(Filter is_held) { is_held_ = std::move(is_held); }
  void Partition(std::set<NodeId> side);
  void Heal() { is_held_ = nullptr; }
  const std::vector<Packet>& GetHeldPackets() const { return held_packets_; }
  void Deliver(Packet packet);

  // Proposes on `node` and exchanges messages without advancing the clock.
  void Propose(NodeId node, std::string command);
  void ExchangeMessages();
  void RunFor(Duration duration);
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 5s);

 private:
  struct Node {
    std::optional<Core> core;
    Records disk;
    Records pending_records;
    bool is_disk_stalled = false;
    bool has_timers = true;
    uint64_t checked_index = 0;
  };

  void FlushNode(NodeId id, Node& node, std::vector<Packet>& packets);
  void CheckInvariants();

  const NodeId voter_count_;
  TimePoint now_{1000s};
  std::mt19937_64 random_{1};
  std::map<NodeId, Node> nodes_;
  Filter is_held_;
  std::vector<Packet> held_packets_;
  std::map<uint64_t, NodeId> leaders_by_term_;
  std::map<uint64_t, pb::LogEntry> committed_entries_;
};

}  // namespace firn::raft
