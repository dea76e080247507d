// The parts of Core that all states share: message dispatch, terms, and the log's way to disk.
#include "raft/core.h"

#include <algorithm>
#include <utility>

namespace firn::raft {
namespace {

// As multiples of CoreOptions::retained_bytes. A replica that joins or restarts may need minutes for a checkpoint.
constexpr uint64_t kLaggingRetentionFactor = 4;
constexpr uint64_t kJoiningRetentionFactor = 32;

}  // namespace

Core::Core(CoreOptions options, DurableState durable, AppliedState applied, TimePoint now)
    : options_(options),
      random_(options.incarnation),
      // An entry can be applied, and the store flushed, before the write-ahead log has it.
      term_(std::max(durable.term, applied.position.term)),
      is_installing_(applied.needs_checkpoint),
      next_tick_(now),
      log_(std::move(durable.log)),
      commit_index_(applied.position.index),
      written_term_(term_),
      durable_term_(term_) {
  if (!log_.Contains(applied.position)) {
    log_.Reset(applied.position);
    rewrite_index_ = applied.position.index;
  }
  written_index_ = durable_index_ = log_.GetLastIndex();
  memberships_[commit_index_] = std::move(applied.membership);
  for (uint64_t index = commit_index_ + 1; index <= log_.GetLastIndex(); ++index) {
    if (log_.GetEntry(index).has_membership()) memberships_[index] = log_.GetEntry(index).membership();
  }
  ResetElectionTimer(now);
  if (GetMembership().voters(0) == options_.node) election_deadline_ = now;
}

void Core::Receive(NodeId sender, pb::RaftMessage& message, TimePoint now) {
  FIRN_CHECK(!is_delegated_);
  if (is_suspended_) return;
  if (message.has_vote_request()) {
    return message.vote_request().is_pre_vote() ? ReceivePreVoteRequest(sender, message, now)
                                                : ReceiveVoteRequest(sender, message, now);
  }
  if (message.vote_response().is_pre_vote()) return ReceiveVoteResponse(sender, message, now);

  if (message.term() > term_) AdvanceTerm(message.term(), now);
  if (message.term() < term_) {
    // No body, so that the sender cannot take it for an acknowledgement in its present term.
    if (message.has_append_request()) AddMessage(sender);
  } else if (message.has_append_request()) {
    if (!IsLeader()) ReceiveAppendRequest(sender, *message.mutable_append_request(), now);
  } else if (message.has_append_response()) {
    if (IsLeader()) ReceiveAppendResponse(sender, message, now);
  } else if (message.has_vote_response()) {
    ReceiveVoteResponse(sender, message, now);
  } else if (message.has_outcome_request()) {
    commit_index_ = std::max(commit_index_, std::min(message.outcome_request().last_index(), session_.matched_index));
  } else if (message.has_timeout_now() && !IsLeader() && CanCampaign()) {
    StartElection(term_ + 1, /*is_transfer=*/true, now);
  }
}

void Core::SetSuspended(bool is_suspended, TimePoint now) {
  is_suspended_ = is_suspended;
  if (is_suspended) BecomeFollower(now);
}

void Core::HandleTimer(TimePoint now) {
  FIRN_CHECK(!is_delegated_);
  if (now >= next_tick_) {
    // A late tick means that this process was not running, so missing messages say nothing about their senders.
    const Duration lateness = now - next_tick_ > kHeartbeatInterval / 2 ? now - next_tick_ : 0s;
    // Aligned to the clock, so that the heartbeats of all groups share one wakeup and one message.
    next_tick_ = now - now.time_since_epoch() % kHeartbeatInterval + kHeartbeatInterval;
    if (IsLeader()) return HandleLeaderTick(lateness, now);
    if (lateness > 0s) PostponeElection(now);
  }
  if (!IsLeader() && now >= election_deadline_) HandleElectionTimer(now);
}

std::optional<pb::WalRecord> Core::TakeRecord(TimePoint now) {
  FIRN_CHECK(!is_delegated_);
  if (!rewrite_index_ && written_term_ == term_ && written_index_ == log_.GetLastIndex()) return std::nullopt;
  const LogPosition previous = log_.GetPosition(rewrite_index_.value_or(written_index_));
  pb::WalRecord record = MakeWalRecord(options_.group, term_, previous);
  record.set_is_full_state(rewrite_index_.has_value());
  log_.CopyEntriesAfter(previous.index, UINT64_MAX, *record.mutable_entries());

  rewrite_index_.reset();
  written_term_ = term_;
  written_index_ = log_.GetLastIndex();
  pending_records_.push_back({written_term_, written_index_, now});
  return record;
}

void Core::HandleDurableRecords(size_t record_count, TimePoint now) {
  FIRN_CHECK(record_count <= pending_records_.size());
  const bool was_term_durable = IsTermDurable();
  for (; record_count > 0; --record_count) {
    durable_term_ = pending_records_.front().term;
    durable_index_ = std::max(durable_index_, pending_records_.front().last_index);
    pending_records_.pop_front();
  }
  if (IsLeader()) {
    AdvanceCommitIndex();
  } else if (!was_term_durable && IsTermDurable()) {
    HandleDurableTerm(now);
  }
}

bool Core::IsWaitingForDisk() const {
  if (pending_records_.empty()) return false;
  if (IsLeader()) return IsOwnDiskNeeded();
  return !is_current_ || !IsTermDurable() || std::min(written_index_, session_.matched_index) > session_.reported_index;
}

std::vector<OutgoingMessage> Core::TakeMessages(TimePoint now) {
  if (IsLeader()) {
    for (auto& [node, peer] : peers_) SendAppendRequests(node, peer, now);
    AdvanceTransfer(now);
  } else if (leader_ != 0) {
    SendAppendResponse();
  }
  return std::exchange(messages_, {});
}

void Core::DiscardEntries(uint64_t index, TimePoint now) {
  uint64_t first_needed = log_.FindSuffixStart(options_.retained_bytes);
  // A follower that is catching up gets more, or under load each checkpoint would be followed by another.
  uint64_t factor = 1;
  for (auto& [node, peer] : peers_) {
    peer.is_catching_up = peer.durable_index < first_needed &&
                          (peer.is_catching_up || !peer.is_current || peer.mode == Peer::Mode::kSendCheckpoint);
    if (peer.durable_index >= first_needed || peer.contact_time + kQuorumTimeout <= now) continue;
    factor =
        std::max(factor, peer.is_catching_up || !IsVoter(node) ? kJoiningRetentionFactor : kLaggingRetentionFactor);
  }
  if (factor > 1) first_needed = log_.FindSuffixStart(factor * options_.retained_bytes);
  log_.DiscardThrough(std::min({index, commit_index_, durable_index_, rewrite_index_.value_or(index),
                                std::max(replicated_index_, first_needed)}));
  while (memberships_.size() > 1 && std::next(memberships_.begin())->first <= log_.GetBase().index) {
    memberships_.erase(memberships_.begin());
  }
}

bool Core::IsCheckpointUrgent(const pb::CheckpointHeader& header) const {
  return header.last_index() < log_.GetLastIndex() &&
         log_.GetBytesAfter(header.last_index()) > kLaggingRetentionFactor * options_.retained_bytes;
}

void Core::RewriteLog(uint64_t index) { rewrite_index_ = index; }

std::string Core::GetWaitReason(TimePoint now) const {
  if (IsLeader()) {
    if (commit_index_ < term_start_index_) return "the new leader waits for a majority to store its log";
    return HasReadLease(now) ? "" : "the leader waits for answers from a majority of current replicas";
  }
  return leader_ != 0 ? "" : DescribeElection(now);
}

OutgoingMessage Core::MakeMessage(NodeId destination) const {
  OutgoingMessage outgoing{destination};
  outgoing.message.set_group(options_.group);
  outgoing.message.set_term(term_);
  outgoing.message.set_incarnation(options_.incarnation);
  outgoing.message.set_is_current(is_current_);
  return outgoing;
}

void Core::AdvanceTerm(uint64_t term, TimePoint now) {
  term_ = term;
  can_vote_ = true;
  granted_vote_.reset();
  session_ = {};
  BecomeFollower(now);
}

void Core::BecomeFollower(TimePoint now) {
  FIRN_CHECK(!is_delegated_);
  if (IsLeader()) ResetElectionTimer(now);
  state_ = State::kFollower;
  leader_ = 0;
  first_pre_vote_round_ = 0;
  votes_.clear();
  peers_.clear();
}

void Core::AppendEntry(pb::LogEntry entry) {
  FIRN_CHECK(!is_delegated_);
  if (entry.has_membership()) memberships_[log_.GetLastIndex() + 1] = entry.membership();
  log_.Append(std::move(entry));
}

void Core::TruncateAfter(uint64_t index) {
  FIRN_CHECK(index >= commit_index_);
  log_.TruncateAfter(index);
  memberships_.erase(memberships_.upper_bound(index), memberships_.end());
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
  for (PendingRecord& record : pending_records_) record.last_index = std::min(record.last_index, index);
}

Duration Core::GetRandomDuration(Duration minimum, Duration maximum) {
  return minimum + Duration(random_() % (maximum - minimum).count());
}

}  // namespace firn::raft
