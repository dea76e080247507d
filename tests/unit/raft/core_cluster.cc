#include "core_cluster.h"

#include <gtest/gtest.h>

namespace firn::raft {

CoreCluster::CoreCluster(NodeId voter_count) : voter_count_(voter_count) {
  for (NodeId node = 1; node <= voter_count; ++node) Start(node);
  RunFor(2 * kHeartbeatInterval);
  EXPECT_EQ(FindLeader(), 1);
  for (const auto& [id, node] : nodes_) EXPECT_TRUE(node.core->IsCurrent());
}

NodeId CoreCluster::FindLeader() const {
  for (auto item = leaders_by_term_.rbegin(); item != leaders_by_term_.rend(); ++item) {
    const std::optional<Core>& core = nodes_.at(item->second).core;
    if (core && core->IsLeader() && core->GetTerm() == item->first) return item->second;
  }
  return 0;
}

bool CoreCluster::IsCommitted(const std::string& command) const {
  return std::ranges::any_of(committed_entries_, [&](const auto& item) { return item.second.command() == command; });
}

bool CoreCluster::HasCommand(NodeId node, const std::string& command) {
  const Log& log = GetCore(node).GetLog();
  for (uint64_t index = log.GetBase().index + 1; index <= log.GetLastIndex(); ++index) {
    if (log.GetEntry(index).command() == command) return true;
  }
  return false;
}

void CoreCluster::Start(NodeId id) {
  Node& node = nodes_[id];
  DurableState durable;
  for (const pb::WalRecord& record : node.disk) durable.Replay(record);
  AppliedState applied;
  for (NodeId voter = 1; voter <= voter_count_; ++voter) applied.membership.add_voters(voter);
  node.core.emplace(CoreOptions{1, id, random_() | 1}, std::move(durable), std::move(applied), now_);
  node.pending_records.clear();
  node.checked_index = 0;
}

void CoreCluster::Partition(std::set<NodeId> side) {
  is_held_ = [side](const Packet& packet) { return side.contains(packet.sender) != side.contains(packet.destination); };
}

void CoreCluster::Deliver(Packet packet) {
  std::optional<Core>& core = nodes_[packet.destination].core;
  if (core) core->Receive(packet.sender, packet.message, now_);
  CheckInvariants();
}

void CoreCluster::Propose(NodeId node, std::string command) {
  EXPECT_TRUE(GetCore(node).Propose(std::move(command)).ok());
  ExchangeMessages();
}

void CoreCluster::FlushNode(NodeId id, Node& node, std::vector<Packet>& packets) {
  if (std::optional<pb::WalRecord> record = node.core->TakeRecord(now_)) node.pending_records.push_back(*record);
  if (!node.is_disk_stalled && !node.pending_records.empty()) {
    node.disk.insert(node.disk.end(), node.pending_records.begin(), node.pending_records.end());
    node.core->HandleDurableRecords(std::exchange(node.pending_records, {}).size(), now_);
  }
  for (const OutgoingMessage& outgoing : node.core->TakeMessages(now_))
    packets.push_back({id, outgoing.destination, outgoing.message});
}

void CoreCluster::ExchangeMessages() {
  std::vector<Packet> packets;
  do {
    packets.clear();
    for (auto& [id, node] : nodes_) {
      if (node.core) FlushNode(id, node, packets);
    }
    for (const Packet& packet : packets) {
      is_held_&& is_held_(packet) ? held_packets_.push_back(packet) : Deliver(packet);
    }
  } while (!packets.empty());
  CheckInvariants();
}

void CoreCluster::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool CoreCluster::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; now_ < deadline && !condition();) {
    now_ += 1ms;
    for (auto& [id, node] : nodes_) {
      if (node.core && node.has_timers) node.core->HandleTimer(now_);
    }
    ExchangeMessages();
  }
  return condition();
}

void CoreCluster::CheckInvariants() {
  int lease_count = 0;
  for (auto& [id, node] : nodes_) {
    if (!node.core) continue;
    const Core& core = *node.core;
    lease_count += core.HasReadLease(now_) ? 1 : 0;
    if (core.IsLeader()) ASSERT_EQ(leaders_by_term_.try_emplace(core.GetTerm(), id).first->second, id);
    while (node.checked_index < core.GetApplicableIndex()) {
      const pb::LogEntry& entry = core.GetLog().GetEntry(++node.checked_index);
      const pb::LogEntry& expected = committed_entries_.try_emplace(node.checked_index, entry).first->second;
      ASSERT_EQ(entry.SerializeAsString(), expected.SerializeAsString()) << "index " << node.checked_index;
    }
  }
  ASSERT_LE(lease_count, 1);
}

}  // namespace firn::raft
