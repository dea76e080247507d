// How the leader brings one follower up to date: probing, pipelining with flow control, and checkpoints.
#include <algorithm>
#include <tuple>

#include <absl/container/inlined_vector.h>

#include "raft/core.h"

namespace firn::raft {
namespace {

// As fractions of CoreOptions::retained_bytes, or of kMaxFlowControlBytes if that is less.
constexpr uint64_t kWindowDivisor = 4;
constexpr uint64_t kMessageDivisor = 32;
// A connection refuses a message above kMaxMessageSize, and limits the bytes that are queued.
constexpr uint64_t kMaxFlowControlBytes = 64 * kMiB;

int64_t EncodeTime(TimePoint time) { return time.time_since_epoch().count(); }

}  // namespace

// Send times double as sequence numbers, so they increase even when the clock has not.
TimePoint Core::MakeSendTime(TimePoint now) { return last_send_time_ = std::max(now, last_send_time_ + 1ns); }

// Each batch is a race with the voters that get every entry at once, and the winners take that role.
void Core::SelectBatchedPeers() {
  absl::InlinedVector<Peer*, 8> voters;
  for (auto& [node, peer] : peers_) {
    if (peer.is_current && peer.mode == Peer::Mode::kReplicate && IsVoter(node)) {
      voters.push_back(&peer);
    } else {
      peer.is_batched = false;
    }
  }
  std::ranges::sort(voters, std::greater(),
                    [](const Peer* peer) { return std::tuple(peer->durable_index, !peer->is_batched); });
  for (size_t rank = 0; rank < voters.size(); ++rank) voters[rank]->is_batched = rank + 1 >= GetMajority();
}

void Core::SendAppendRequests(NodeId node, Peer& peer, TimePoint now) {
  if (peer.sent_index < log_.GetBase().index) {
    if (peer.mode == Peer::Mode::kReplicate) StartProbe(peer, log_.GetBase().index);
    peer.sent_index = log_.GetBase().index;
  }
  const uint64_t flow_control_bytes = std::min(options_.retained_bytes, kMaxFlowControlBytes);
  // While the leader's own disk is behind, a commit needs one more follower.
  const bool is_deferred =
      peer.is_batched && now < peer.batch_time && transfer_target_ == 0 && durable_index_ >= commit_index_;
  if (is_deferred && peer.sent_index < log_.GetLastIndex())
    next_batch_time_ = std::min(next_batch_time_, peer.batch_time);
  while (!is_deferred && peer.mode == Peer::Mode::kReplicate && peer.sent_index < log_.GetLastIndex() &&
         log_.GetBytesAfter(peer.durable_index) <
             log_.GetBytesAfter(peer.sent_index) + flow_control_bytes / kWindowDivisor) {
    Log::Entries& entries = *AddAppendRequest(node, peer, now).mutable_entries();
    log_.CopyEntriesAfter(peer.sent_index, flow_control_bytes / kMessageDivisor, entries);
    peer.sent_index += entries.size();
    peer.batch_time = now + options_.batch_interval;
  }
  // A heartbeat names the last entry sent, so a follower that has lost a request rejects it.
  if (std::exchange(peer.needs_heartbeat, false)) AddAppendRequest(node, peer, now);
}

pb::AppendRequest& Core::AddAppendRequest(NodeId node, const Peer& peer, TimePoint now) {
  pb::AppendRequest& request = *AddMessage(node).mutable_append_request();
  request.set_previous_index(peer.sent_index);
  request.set_previous_term(log_.GetPosition(peer.sent_index).term);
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
    if (!message.is_current()) {
      for (auto& [node, other_peer] : peers_) other_peer.needs_heartbeat = true;
    }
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
  SelectBatchedPeers();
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

void Core::EndCheckpoint(NodeId follower, const pb::CheckpointHeader& header) {
  if (IsCheckpointActive(follower, header, TimePoint::min())) StartProbe(peers_.at(follower), header.last_index());
}

}  // namespace firn::raft
