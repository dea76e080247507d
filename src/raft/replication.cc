// How the leader brings one follower up to date: probing, pipelining with flow control, and checkpoints.
#include <algorithm>
#include <utility>

#include "raft/core.h"

namespace firn::raft {
namespace {

// As fractions of CoreOptions::retained_bytes, or of kMaxFlowControlBytes if that is less.
constexpr uint64_t kWindowDivisor = 4;
constexpr uint64_t kMessageDivisor = 32;
// A connection refuses a message above kMaxMessageSize, and limits the bytes that are queued.
constexpr uint64_t kMaxFlowControlBytes = 64 * kMiB;

// After a rejection, entries and heartbeats share a connection for this long. The link or the log's reactor may be so
// slow that each heartbeat would otherwise cause a repeat of the entries.
constexpr Duration kFastPathRetryDelay = 2s;

int64_t EncodeTime(TimePoint time) { return time.time_since_epoch().count(); }

}  // namespace

// Send times double as sequence numbers, so they increase even when the clock has not.
TimePoint Core::MakeSendTime(TimePoint now) { return last_send_time_ = std::max(now, last_send_time_ + 1ns); }

void Core::SendAppendRequests(NodeId node, Peer& peer, TimePoint now) {
  if (peer.sent_index < log_.GetBase().index) {
    if (peer.mode == Peer::Mode::kReplicate) StartProbe(peer, log_.GetBase().index);
    peer.sent_index = log_.GetBase().index;
  }
  if (peer.mode != Peer::Mode::kReplicate) {
    peer.uses_fast_path = false;
  } else if (options_.uses_fast_path && peer.is_current && now >= peer.fast_path_time &&
             peer.matched_index == peer.sent_index) {
    peer.uses_fast_path = true;  // No entry is in flight that it could overtake.
  }
  const uint64_t flow_control_bytes = std::min(options_.retained_bytes, kMaxFlowControlBytes);
  while (peer.mode == Peer::Mode::kReplicate && peer.sent_index < log_.GetLastIndex() &&
         log_.GetBytesAfter(peer.durable_index) <
             log_.GetBytesAfter(peer.sent_index) + flow_control_bytes / kWindowDivisor) {
    Log::Entries& entries = *AddAppendRequest(node, peer, peer.sent_index, now).mutable_entries();
    messages_.back().uses_fast_path = peer.uses_fast_path;
    log_.CopyEntriesAfter(peer.sent_index, flow_control_bytes / kMessageDivisor, entries);
    peer.sent_index += entries.size();
  }
  if (!std::exchange(peer.needs_heartbeat, false)) return;
  // A heartbeat names the last entry that must have arrived, so a follower that has lost a request rejects it.
  const uint64_t arrived_index =
      std::clamp(std::max(peer.matched_index, peer.overdue_index), log_.GetBase().index, peer.sent_index);
  AddAppendRequest(node, peer, peer.uses_fast_path ? arrived_index : peer.sent_index, now);
}

pb::AppendRequest& Core::AddAppendRequest(NodeId node, const Peer& peer, uint64_t previous_index, TimePoint now) {
  pb::AppendRequest& request = *AddMessage(node).mutable_append_request();
  request.set_previous_index(previous_index);
  request.set_previous_term(log_.GetPosition(previous_index).term);
  request.set_commit_index(commit_index_);
  request.set_replicated_index(replicated_index_);
  request.set_send_time(EncodeTime(MakeSendTime(now)));
  if (peer.is_confirmed && !peer.is_current) {
    request.set_confirmed_incarnation(peer.incarnation);
    request.set_catch_up_index(peer.catch_up_index);
  }
  return request;
}

void Core::ReceiveAppendResponse(NodeId sender, const pb::RaftMessage& message, TimePoint now) {
  const pb::AppendResponse& response = message.append_response();
  const TimePoint send_time{Duration(response.send_time())};
  const auto found = peers_.find(sender);
  if (found == peers_.end() || send_time > last_send_time_) return;
  Peer& peer = found->second;
  if (message.incarnation() != peer.incarnation) {
    // Incarnations have no order, but only a later one can answer a request sent after the known one was discovered.
    if (send_time <= peer.discovery_time) return;
    ResetPeer(peer, message.incarnation(), now);
    if (!message.is_current()) RequestHeartbeats();
  }
  peer.contact_time = now;
  if (message.is_current()) {
    peer.is_current = true;
    peer.acknowledged_time = std::max(peer.acknowledged_time, send_time);
  }

  if (response.is_rejected()) {
    if (send_time > peer.mode_start_time) HandleRejection(peer, response);
  } else if (response.durable_index() <= response.matched_index() && response.matched_index() <= log_.GetLastIndex()) {
    peer.matched_index = std::max(peer.matched_index, response.matched_index());
    peer.durable_index = std::max(peer.durable_index, response.durable_index());
    if (peer.mode == Peer::Mode::kProbe && send_time > peer.mode_start_time &&
        response.matched_index() >= peer.sent_index) {
      peer.mode = Peer::Mode::kReplicate;
    }
    if (peer.mode == Peer::Mode::kReplicate) peer.sent_index = std::max(peer.sent_index, peer.matched_index);
  }
  ConfirmPeers();
  AdvanceCommitIndex();
}

// Discards what earlier incarnations acknowledged. The new one must store everything that they may have stored.
void Core::ResetPeer(Peer& peer, uint64_t incarnation, TimePoint now) {
  peer = {.incarnation = incarnation,
          .discovery_time = MakeSendTime(now),
          .catch_up_index = log_.GetLastIndex(),
          .sent_index = peer.sent_index};
}

void Core::HandleRejection(Peer& peer, const pb::AppendResponse& response) {
  if (peer.mode == Peer::Mode::kSendCheckpoint) return;
  if (std::exchange(peer.uses_fast_path, false)) peer.fast_path_time = peer.contact_time + kFastPathRetryDelay;
  uint64_t index = response.matched_index();
  // The follower skips a whole conflicting term, of which only the end may differ. So it may still match at the base.
  if (peer.sent_index > log_.GetBase().index) index = std::max(index, log_.GetBase().index);
  if (response.needs_checkpoint() || index < log_.GetBase().index || index > log_.GetLastIndex()) {
    peer.mode = Peer::Mode::kAwaitCheckpoint;
  } else {
    StartProbe(peer, index);
  }
}

void Core::StartProbe(Peer& peer, uint64_t previous_index) {
  peer.mode = Peer::Mode::kProbe;
  peer.mode_start_time = last_send_time_;
  peer.sent_index = previous_index;
  peer.needs_heartbeat = true;
}

std::map<NodeId, pb::CheckpointHeader> Core::StartCheckpoints(uint64_t applied_index, TimePoint now) {
  std::map<NodeId, pb::CheckpointHeader> headers;
  for (auto& [node, peer] : peers_) {
    if (peer.mode != Peer::Mode::kAwaitCheckpoint) continue;
    peer.mode = Peer::Mode::kSendCheckpoint;
    peer.mode_start_time = MakeSendTime(now);
    pb::CheckpointHeader& header = headers[node];
    header.set_leader_term(term_);
    header.set_transfer_id(EncodeTime(peer.mode_start_time));
    header.set_follower_incarnation(peer.incarnation);
    header.set_last_index(applied_index);
    header.set_last_term(log_.GetPosition(applied_index).term);
    *header.mutable_membership() = std::prev(memberships_.upper_bound(applied_index))->second;
  }
  return headers;
}

bool Core::IsCheckpointActive(NodeId follower, const pb::CheckpointHeader& header, TimePoint now) const {
  const auto found = peers_.find(follower);
  return found != peers_.end() && found->second.mode == Peer::Mode::kSendCheckpoint &&
         EncodeTime(found->second.mode_start_time) == header.transfer_id() &&
         now < found->second.contact_time + 5 * kQuorumTimeout;
}

bool Core::CanCompareStates(TimePoint now) const {
  const auto has_state = [&](const auto& item) {
    const Peer& peer = item.second;
    return IsVoter(item.first) && peer.contact_time + kQuorumTimeout > now && (peer.is_current || peer.is_confirmed) &&
           (peer.mode == Peer::Mode::kProbe || peer.mode == Peer::Mode::kReplicate);
  };
  return std::cmp_greater_equal(std::ranges::count_if(peers_, has_state) + 1, GetMajority());
}

void Core::EndCheckpoint(NodeId follower, const pb::CheckpointHeader& header) {
  if (IsCheckpointActive(follower, header, TimePoint::min())) StartProbe(peers_.at(follower), header.last_index());
}

}  // namespace firn::raft
