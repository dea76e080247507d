// The leader's decisions: commitment, the read lease, confirmation of restarted replicas, membership and transfer.
#include <algorithm>
#include <functional>
#include <utility>

#include <absl/container/inlined_vector.h>

#include "raft/core.h"

namespace firn::raft {
namespace {

constexpr Duration kTransferTimeout = 1s;
constexpr Duration kStartUpDuration = 3s;
constexpr uint64_t kMaxCommandSize = kMaxMessageSize / 2;

}  // namespace

// The highest value that a majority of current voters has reached.
template <typename Value, typename GetValue>
Value Core::GetQuorumValue(Value own_value, Value default_value, GetValue get_value) const {
  absl::InlinedVector<Value, 8> values;
  for (NodeId voter : GetMembership().voters()) {
    if (voter == options_.node) {
      values.push_back(own_value);
    } else {
      const Peer& peer = peers_.at(voter);
      values.push_back(peer.is_current ? std::invoke(get_value, peer) : default_value);
    }
  }
  std::ranges::sort(values, std::greater());
  return values[GetMajority() - 1];
}

void Core::BecomeLeader(TimePoint now) {
  const bool is_cold_start =
      !is_current_ && std::ranges::none_of(votes_, [](const auto& item) { return item.second.is_current; });
  state_ = State::kLeader;
  leader_ = options_.node;
  is_current_ = true;
  first_pre_vote_round_ = 0;
  lost_voters_.clear();
  transfer_target_ = 0;
  is_resigning_ = false;
  start_up_end_ = is_cold_start ? now + kStartUpDuration : TimePoint::min();
  term_start_index_ = log_.GetLastIndex() + 1;
  predecessor_term_ = is_cold_start ? 0 : log_.GetLast().term;
  UpdatePeers(now);

  // The last round of the election has confirmed this leader for every incarnation that voted before it.
  for (const auto& [node, ballot] : votes_) {
    if (ballot.first_round > vote_round_ || !peers_.contains(node)) continue;
    Peer& peer = peers_.at(node);
    peer.incarnation = ballot.incarnation;
    peer.is_confirmed = true;
    peer.catch_up_index = term_start_index_;
  }
  pb::LogEntry entry;
  entry.set_term(term_);
  AppendEntry(std::move(entry));
  AdvanceCommitIndex();
}

void Core::UpdatePeers(TimePoint now) {
  const pb::Membership& membership = GetMembership();
  std::erase_if(peers_, [&](const auto& item) { return GetMemberRole(membership, item.first) == MemberRole::kNone; });
  for (const auto* nodes : {&membership.voters(), &membership.learners()}) {
    for (NodeId node : *nodes) {
      if (node != options_.node) peers_.try_emplace(node, Peer{.sent_index = log_.GetLastIndex(), .contact_time = now});
    }
  }
}

void Core::HandleLeaderTick(Duration lateness, TimePoint now) {
  size_t live_count = 1;
  for (auto& [node, peer] : peers_) {
    peer.contact_time = std::min(now, peer.contact_time + lateness);
    peer.needs_heartbeat = true;
    peer.overdue_index = std::exchange(peer.tick_index, peer.sent_index);
    if (IsVoter(node) && CountsAsLive(peer, now)) ++live_count;
  }
  if (live_count < GetMajority()) BecomeFollower(now);
}

void Core::RequestHeartbeats() {
  for (auto& [node, peer] : peers_) peer.needs_heartbeat = true;
}

bool Core::CountsAsLive(const Peer& peer, TimePoint now) const {
  return peer.contact_time + kQuorumTimeout > now && (peer.incarnation == 0 || peer.is_current || peer.is_confirmed);
}

// A restarted peer may trust this leader once a majority without it has acknowledged the term after its start.
void Core::ConfirmPeers() {
  for (auto& [node, peer] : peers_) {
    if (peer.incarnation == 0 || peer.is_current || peer.is_confirmed) continue;
    if (GetQuorumValue(TimePoint::max(), TimePoint::min(), &Peer::acknowledged_time) <= peer.discovery_time) continue;
    peer.is_confirmed = true;
    peer.needs_heartbeat = true;
  }
}

void Core::AdvanceCommitIndex() {
  const uint64_t quorum_index = GetQuorumValue(durable_index_, uint64_t{0}, &Peer::durable_index);
  // An entry of an earlier term can still be replaced although a majority stores it (Raft, figure 8).
  if (quorum_index >= term_start_index_) commit_index_ = std::max(commit_index_, quorum_index);

  replicated_index_ = std::min(commit_index_, durable_index_);
  for (const auto& [node, peer] : peers_) replicated_index_ = std::min(replicated_index_, peer.durable_index);

  const TimePoint quorum_time = GetQuorumValue(TimePoint::max(), TimePoint::min(), &Peer::acknowledged_time);
  lease_end_ = std::min(quorum_time, TimePoint::max() - kReadLeaseDuration) + kReadLeaseDuration;
}

bool Core::IsOwnDiskNeeded() const {
  return GetQuorumValue(written_index_, uint64_t{0}, &Peer::durable_index) > commit_index_;
}

bool Core::HasReadLease(TimePoint now) const {
  return IsLeader() && commit_index_ >= term_start_index_ && now < lease_end_;
}

Status Core::CheckAcceptsProposal() const {
  if (!IsLeader()) return {pb::NOT_LEADER, "", leader_};
  if (transfer_target_ != 0) return {pb::NOT_LEADER, "", transfer_target_};
  if (is_disk_full_) return {pb::UNAVAILABLE, "the write-ahead log has no free segment and the disk is full"};
  if (log_.GetBytesAfter(commit_index_) > kMaxUncommittedBytes) {
    return {pb::UNAVAILABLE,
            fmt::format("shard {} has over {} uncommitted bytes", options_.group, kMaxUncommittedBytes)};
  }
  return {};
}

Result<uint64_t> Core::Propose(std::string command) {
  FIRN_RETURN_IF_ERROR(CheckAcceptsProposal());
  if (command.size() > kMaxCommandSize) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("command size {} exceeds {}", command.size(), kMaxCommandSize));
  }
  pb::LogEntry entry;
  entry.set_term(term_);
  entry.set_command(std::move(command));
  AppendEntry(std::move(entry));
  return log_.GetLastIndex();
}

Status Core::ProposeStateCheck(const pb::StateCheck& check) {
  FIRN_RETURN_IF_ERROR(CheckAcceptsProposal());
  pb::LogEntry entry;
  entry.set_term(term_);
  *entry.mutable_state_check() = check;
  AppendEntry(std::move(entry));
  return {};
}

Result<uint64_t> Core::ChangeMembership(NodeId node, MemberRole role) {
  FIRN_RETURN_IF_ERROR(CheckAcceptsProposal());
  if (node == 0 || node == options_.node || GetMemberRole(GetMembership(), node) == role) {
    return Status(pb::INVALID_ARGUMENT,
                  fmt::format("node {} is the leader, is invalid or already has that role", node));
  }
  // Without an entry of this term, an earlier leader's uncommitted change could form a disjoint majority.
  if (commit_index_ < std::max(term_start_index_, memberships_.rbegin()->first)) {
    return Status(pb::UNAVAILABLE, "an earlier membership change may be uncommitted");
  }
  if (role == MemberRole::kVoter && !(peers_.contains(node) && peers_.at(node).is_current)) {
    return Status(pb::UNAVAILABLE, fmt::format("node {} is not a current learner", node));
  }
  pb::LogEntry entry;
  entry.set_term(term_);
  pb::Membership& membership = *entry.mutable_membership() = GetMembership();
  for (auto* nodes : {membership.mutable_voters(), membership.mutable_learners()}) {
    nodes->erase(std::remove(nodes->begin(), nodes->end(), node), nodes->end());
  }
  if (role == MemberRole::kVoter) membership.add_voters(node);
  if (role == MemberRole::kLearner) membership.add_learners(node);
  AppendEntry(std::move(entry));
  UpdatePeers(last_send_time_);
  AdvanceCommitIndex();
  return log_.GetLastIndex();
}

Status Core::TransferLeadership(NodeId target, TimePoint now) {
  if (!IsLeader()) return {pb::NOT_LEADER, "", leader_};
  if (is_resigning_) return {};
  if (target == options_.node || !IsVoter(target)) {
    return {pb::INVALID_ARGUMENT, fmt::format("target {} is not another voter of shard {}", target, options_.group)};
  }
  Peer& peer = peers_.at(target);
  if (!peer.is_current || !CountsAsLive(peer, now)) {
    return {pb::UNAVAILABLE, fmt::format("target {} is not current or does not answer", target)};
  }
  // The group runs on disks from before a move, and could elect no successor.
  if (log_.GetLast() < election_floor_) return {pb::UNAVAILABLE, "the log ends before the election floor"};
  transfer_target_ = target;
  transfer_deadline_ = now + kTransferTimeout;
  peer.needs_heartbeat = true;
  return {};
}

Status Core::Resign(NodeId target, TimePoint now) {
  FIRN_RETURN_IF_ERROR(TransferLeadership(target, now));
  is_resigning_ = true;
  return {};
}

NodeId Core::ChooseTransferTarget(TimePoint now) const {
  const bool is_disk_stuck = !pending_records_.empty() && now - pending_records_.front().start_time > kStuckDiskTimeout;
  if ((!is_disk_stuck && now >= start_up_end_) || commit_index_ < term_start_index_) return 0;
  for (const auto& [node, peer] : peers_) {
    if (!peer.is_current || !IsVoter(node) || peer.contact_time + 2 * kHeartbeatInterval < now) continue;
    const bool is_eligible = is_disk_stuck ? commit_index_ > durable_index_ && peer.durable_index >= commit_index_
                                           : node == GetMembership().voters(0);
    if (is_eligible) return node;
  }
  return 0;
}

void Core::AdvanceTransfer(TimePoint now) {
  if (transfer_target_ == 0) {
    const NodeId target = ChooseTransferTarget(now);
    if (target == 0 || !TransferLeadership(target, now).ok()) return;
    start_up_end_ = TimePoint::min();
  }
  const Peer& peer = peers_.at(transfer_target_);
  // Waiting for the commit gives every accepted proposal a known outcome.
  const bool has_caught_up =
      peer.is_current && peer.matched_index == log_.GetLastIndex() && commit_index_ == log_.GetLastIndex();
  if (has_caught_up || (is_resigning_ && now >= transfer_deadline_)) {
    // The message can arrive at any later time and overrides the followers' embargo, so the lease must end permanently.
    AddMessage(transfer_target_).mutable_timeout_now();
    BecomeFollower(now);
  } else if (now >= transfer_deadline_) {
    transfer_target_ = 0;
  }
}

}  // namespace firn::raft
