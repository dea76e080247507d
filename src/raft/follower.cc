// How a follower accepts entries and checkpoints, and becomes current.
#include <algorithm>
#include <utility>

#include "raft/core.h"

namespace firn::raft {

void Core::ReceiveAppendRequest(NodeId sender, pb::AppendRequest& request, TimePoint now) {
  BecomeFollower(now);
  leader_ = sender;
  can_vote_ = false;
  granted_vote_.reset();
  lost_voters_.clear();
  vote_embargo_end_ = now + kMinElectionTimeout;
  ResetElectionTimer(now);

  session_.send_time = std::max(session_.send_time, request.send_time());
  if (request.confirmed_incarnation() == options_.incarnation) session_.catch_up_index = request.catch_up_index();
  if (request.entries().empty()) session_.needs_response = true;
  if (std::min(durable_index_, session_.matched_index) >= session_.target_index) {
    session_.target_index = request.commit_index();
    session_.target_time = now;
  }
  was_append_rejected_ = !AppendLeaderEntries(request);
  if (was_append_rejected_) return;
  // Entries beyond the matched index may be left from another leader.
  commit_index_ = std::max(commit_index_, std::min(request.commit_index(), session_.matched_index));
  replicated_index_ = request.replicated_index();
}

bool Core::IsLagging(TimePoint now) const {
  if (IsLeader()) return false;
  const bool has_missed_target = durable_index_ < session_.target_index && now - session_.target_time > kMaxFollowerLag;
  return is_installing_ || was_append_rejected_ || has_missed_target;
}

bool Core::AppendLeaderEntries(pb::AppendRequest& request) {
  const LogPosition previous{request.previous_term(), request.previous_index()};
  const bool is_known_match = session_.matched_index > 0 && previous.index <= session_.matched_index;
  if (is_installing_ || !(is_known_match || log_.Contains(previous))) {
    // A committed entry can differ from the leader's only after a forced election.
    const bool has_diverged = previous.index >= log_.GetBase().index && previous.index <= commit_index_;
    RejectAppend(request, is_installing_ || has_diverged);
    return false;
  }
  uint64_t index = previous.index;
  for (pb::LogEntry& entry : *request.mutable_entries()) {
    const LogPosition position{entry.term(), index + 1};
    if (position.index > session_.matched_index && !log_.Contains(position)) {
      if (position.index <= commit_index_) {
        RejectAppend(request, /*needs_checkpoint=*/true);
        return false;
      }
      if (is_disk_full_ && entry.has_command()) break;
      if (index < log_.GetLastIndex()) TruncateAfter(index);
      AppendEntry(std::move(entry));
    }
    ++index;
  }
  session_.matched_index = std::max(session_.matched_index, index);
  return true;
}

void Core::RejectAppend(const pb::AppendRequest& request, bool needs_checkpoint) {
  // Skip the whole conflicting term, so that probing takes one round trip per term instead of one per entry.
  const uint64_t floor_index = std::max(commit_index_, session_.matched_index);
  uint64_t index = std::clamp(request.previous_index(), floor_index, log_.GetLastIndex());
  if (index == request.previous_index()) {
    const uint64_t conflicting_term = log_.GetPosition(index).term;
    while (index > floor_index && log_.GetPosition(index).term == conflicting_term) --index;
  }
  pb::AppendResponse& response = *AddMessage(leader_).mutable_append_response();
  response.set_send_time(request.send_time());
  response.set_is_rejected(true);
  response.set_matched_index(index);
  response.set_needs_checkpoint(needs_checkpoint);
}

void Core::SendAppendResponse() {
  const uint64_t durable_index = std::min(durable_index_, session_.matched_index);
  if (!is_current_ && session_.catch_up_index && durable_index >= *session_.catch_up_index) {
    is_current_ = true;
    session_.needs_response = true;
  }
  if (!std::exchange(session_.needs_response, false) && durable_index <= session_.reported_index) return;
  ReportDurableIndex(durable_index, AddMessage(leader_));
}

// The term may have changed by the time that the message leaves. To the leader that is a delay in the network: this
// replica had the entries before any later vote, which in turn counts only after this record.
std::optional<OutgoingMessage> Core::TakeAcknowledgement() {
  const uint64_t index = std::min(written_index_, session_.matched_index);
  if (IsLeader() || leader_ == 0 || !is_current_ || index <= session_.reported_index) return std::nullopt;
  OutgoingMessage outgoing = MakeMessage(leader_);
  ReportDurableIndex(index, outgoing.message);
  return outgoing;
}

std::optional<AppendDelegation> Core::DelegateAppends() {
  const uint64_t last_index = log_.GetLastIndex();
  is_delegated_ = state_ == State::kFollower && leader_ != 0 && is_current_ && IsTermDurable() && !is_installing_ &&
                  !is_suspended_ && !rewrite_index_ && written_index_ == last_index &&
                  session_.matched_index == last_index;
  if (!is_delegated_) return std::nullopt;
  return AppendDelegation{log_.GetLast(), MakeMessage(leader_)};
}

// The acknowledgement has extended the leader's lease. This call starts the matching embargo before any vote.
void Core::ReceiveWrittenAppend(pb::AppendRequest& request, TimePoint arrival_time) {
  const uint64_t last_index = request.previous_index() + request.entries_size();
  is_disk_full_ = false;
  ReceiveAppendRequest(leader_, request, arrival_time);
  FIRN_CHECK(log_.GetLastIndex() == last_index && session_.matched_index == last_index);
  written_index_ = session_.reported_index = last_index;
  pending_records_.push_back({term_, last_index, arrival_time});
}

void Core::ReportDurableIndex(uint64_t durable_index, pb::RaftMessage& message) {
  session_.reported_index = std::max(session_.reported_index, durable_index);
  pb::AppendResponse& response = *message.mutable_append_response();
  response.set_send_time(session_.send_time);
  response.set_matched_index(session_.matched_index);
  response.set_durable_index(durable_index);
}

// Overwriting the store loses nothing that a quorum depends on: the checkpoint's last entry is committed and is not
// in this log, so a majority without this replica has stored it.
Core::CheckpointAction Core::ReceiveCheckpoint(const pb::CheckpointHeader& header) {
  FIRN_CHECK(!is_delegated_);
  if (header.leader_term() != term_ || state_ != State::kFollower ||
      header.follower_incarnation() != options_.incarnation || header.transfer_id() < session_.transfer_id ||
      header.membership().voters().empty()) {
    return CheckpointAction::kIgnore;
  }
  if (header.transfer_id() == session_.transfer_id) {
    return is_installing_ ? CheckpointAction::kContinue : CheckpointAction::kIgnore;
  }
  if (!is_installing_ &&
      (header.last_index() <= session_.matched_index || log_.Contains({header.last_term(), header.last_index()}))) {
    return CheckpointAction::kIgnore;
  }
  session_.transfer_id = header.transfer_id();
  is_installing_ = true;
  return CheckpointAction::kBegin;
}

void Core::CompleteInstallation(const pb::CheckpointHeader& header) {
  FIRN_CHECK(is_installing_ && state_ == State::kFollower);
  is_installing_ = false;
  log_.Reset({header.last_term(), header.last_index()});
  memberships_ = {{header.last_index(), header.membership()}};
  rewrite_index_ = commit_index_ = written_index_ = durable_index_ = header.last_index();
  for (PendingRecord& record : pending_records_) record.last_index = 0;
  session_.matched_index = header.leader_term() == term_ ? header.last_index() : 0;
}

}  // namespace firn::raft
