// Pre-votes and elections.
//
// A vote counts only if the same incarnation repeats it in a round that began after the whole quorum had voted. So
// there is one instant at which all of the quorum's incarnations are alive and in the new term, and any of them that
// restarts later learns the term from another. A vote that its voter forgot before that instant is never repeated.
#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "raft/core.h"

namespace firn::raft {
namespace {

constexpr Duration kMinRetryInterval = 50ms;
constexpr Duration kMaxRetryInterval = 150ms;
constexpr int kMaxPostponementCount = 3;
constexpr Duration kForcedElectionWindow = 60s;

LogPosition GetLastPosition(const pb::VoteRequest& request) { return {request.last_term(), request.last_index()}; }

}  // namespace

void Core::ResetElectionTimer(TimePoint now) {
  election_deadline_ = now + GetRandomDuration(kMinElectionTimeout, kMaxElectionTimeout);
  impaired_election_deadline_ = now + kImpairedElectionTimeout;
  postponement_count_ = 0;
}

// If the whole machine has stalled, the leader's next heartbeat is about to arrive.
void Core::PostponeElection(TimePoint now) {
  if (leader_ == 0 || ++postponement_count_ > kMaxPostponementCount) return;
  election_deadline_ =
      std::max(election_deadline_, now + GetRandomDuration(kMinElectionTimeout / 2, kMinElectionTimeout));
}

void Core::HandleElectionTimer(TimePoint now) {
  leader_ = 0;
  election_deadline_ = now + GetRandomDuration(kMinRetryInterval, kMaxRetryInterval);
  // A candidate keeps its term until a pre-vote succeeds, so an election can outlast the timeout on slow disks.
  if (state_ == State::kCandidate) BroadcastVoteRequest(/*is_pre_vote=*/false);
  if (is_impaired_ && now < impaired_election_deadline_) return;
  if (CanCampaign() && IsTermDurable() && now >= pre_vote_embargo_end_) StartPreVote(now);
}

void Core::StartPreVote(TimePoint now) {
  if (first_pre_vote_round_ == 0) {
    first_pre_vote_round_ = round_ + 1;
    for (auto& [node, ballot] : pre_votes_) ballot.is_granted = false;
  }
  BroadcastVoteRequest(/*is_pre_vote=*/true);
  CountPreVotes(now);
}

void Core::StartElection(uint64_t term, bool is_transfer, TimePoint now) {
  AdvanceTerm(term, now);
  state_ = State::kCandidate;
  can_vote_ = false;
  is_transfer_election_ = is_transfer;
  pre_vote_embargo_end_ = now + GetRandomDuration(kMinElectionTimeout / 2, kMinElectionTimeout);
  election_deadline_ = now + kMinRetryInterval;
  BroadcastVoteRequest(/*is_pre_vote=*/false);
}

void Core::BroadcastVoteRequest(bool is_pre_vote) {
  ++round_;
  if (!is_pre_vote) vote_round_ = round_;
  for (NodeId voter : GetMembership().voters()) {
    if (voter == options_.node) continue;
    pb::VoteRequest& request = *AddMessage(voter).mutable_vote_request();
    request.set_is_pre_vote(is_pre_vote);
    request.set_round(round_);
    request.set_last_index(log_.GetLast().index);
    request.set_last_term(log_.GetLast().term);
    request.set_is_transfer(!is_pre_vote && is_transfer_election_);
  }
}

void Core::ReceivePreVoteRequest(NodeId sender, const pb::RaftMessage& message, TimePoint now) {
  const LogPosition position = GetLastPosition(message.vote_request());
  const bool is_available = !IsLeader() && IsTermDurable() && now >= std::max(vote_embargo_end_, pre_vote_embargo_end_);
  const bool is_granted = is_available && IsElectable(position);
  SendVoteResponse({sender, message.incarnation(), message.vote_request().round()}, /*is_pre_vote=*/true, is_granted);

  if (is_granted) {
    // Of two simultaneous pre-votes only one continues, which avoids most split votes.
    if (position > log_.GetLast() || sender < options_.node) first_pre_vote_round_ = 0;
  } else if (is_available && first_pre_vote_round_ == 0) {
    // The sender has no leader either, and this replica's log is the more complete.
    election_deadline_ = std::min(election_deadline_, now + GetRandomDuration(0ms, kMinRetryInterval));
  }
}

void Core::ReceiveVoteRequest(NodeId sender, const pb::RaftMessage& message, TimePoint now) {
  const pb::VoteRequest& request = message.vote_request();
  if (message.term() < term_) {
    AddMessage(sender);
    return;
  }
  if (message.term() > term_ && !request.is_transfer() && (IsLeader() || now < vote_embargo_end_)) return;
  if (message.term() > term_) AdvanceTerm(message.term(), now);

  if (can_vote_ && (request.is_transfer() || now >= vote_embargo_end_) && IsElectable(GetLastPosition(request))) {
    can_vote_ = false;
    granted_vote_ = {sender, message.incarnation(), 0};
    first_pre_vote_round_ = 0;
    pre_vote_embargo_end_ = now + kMinElectionTimeout / 2;
    ResetElectionTimer(now);
  }
  if (granted_vote_ && granted_vote_->candidate == sender && granted_vote_->incarnation == message.incarnation()) {
    granted_vote_->round = std::max(granted_vote_->round, request.round());
    SendVoteResponse(*granted_vote_, /*is_pre_vote=*/false, /*is_granted=*/true);
  }
}

void Core::SendVoteResponse(const GrantedVote& vote, bool is_pre_vote, bool is_granted) {
  pb::VoteResponse& response = *AddMessage(vote.candidate).mutable_vote_response();
  response.set_is_pre_vote(is_pre_vote);
  response.set_round(vote.round);
  response.set_candidate_incarnation(vote.incarnation);
  response.set_is_granted(is_granted);
  response.set_is_durable(IsTermDurable());
}

void Core::ReceiveVoteResponse(NodeId sender, const pb::RaftMessage& message, TimePoint now) {
  const pb::VoteResponse& response = message.vote_response();
  const bool is_expected = response.is_pre_vote()
                               ? first_pre_vote_round_ != 0 && response.round() >= first_pre_vote_round_
                               : state_ == State::kCandidate;
  if (!is_expected || response.candidate_incarnation() != options_.incarnation) return;

  Ballot& ballot = (response.is_pre_vote() ? pre_votes_ : votes_)[sender];
  if (response.round() < ballot.answered_round) return;
  if (ballot.incarnation != message.incarnation()) ballot = {message.incarnation(), round_ + 1};
  ballot.answered_round = response.round();
  ballot.term = message.term();
  ballot.is_granted = response.is_granted();
  ballot.is_current = message.is_current();
  ballot.is_durable |= response.is_durable();
  ballot.arrival_time = now;
  response.is_pre_vote() ? CountPreVotes(now) : CountVotes(now);
}

void Core::HandleDurableTerm(TimePoint now) {
  if (state_ != State::kCandidate && !granted_vote_) return;
  // The election's timeout excludes the time that this disk took.
  pre_vote_embargo_end_ = std::max(pre_vote_embargo_end_, now + kMinElectionTimeout / 2);
  if (granted_vote_) {
    SendVoteResponse(*granted_vote_, /*is_pre_vote=*/false, /*is_granted=*/true);
  } else {
    CountVotes(now);
  }
}

Core::Ballot Core::MakeOwnBallot() const {
  return {.incarnation = options_.incarnation,
          .answered_round = vote_round_,
          .term = term_,
          .is_granted = true,
          .is_current = is_current_,
          .is_durable = IsTermDurable()};
}

void Core::CountPreVotes(TimePoint now) {
  if (!HasElectionQuorum(pre_votes_, [](const Ballot&) { return true; }, now)) return;
  uint64_t highest_term = term_;
  for (const auto& [node, ballot] : pre_votes_) highest_term = std::max(highest_term, ballot.term);
  StartElection(highest_term + 1, /*is_transfer=*/false, now);
}

void Core::CountVotes(TimePoint now) {
  const auto is_in_round = [&](const Ballot& ballot) { return ballot.first_round <= vote_round_; };
  const auto is_final = [&](const Ballot& ballot) {
    return is_in_round(ballot) && ballot.answered_round == vote_round_ && ballot.is_durable;
  };
  if (HasElectionQuorum(votes_, is_final, now)) {
    // Winning makes the candidate current, which includes that its log is on its disk.
    if (is_current_ || IsTermDurable()) BecomeLeader(now);
  } else if (!std::ranges::all_of(votes_, is_in_round, &Ballots::value_type::second) &&
             HasElectionQuorum(votes_, [](const Ballot&) { return true; }, now)) {
    BroadcastVoteRequest(/*is_pre_vote=*/false);
  }
}

bool Core::HasElectionQuorum(const Ballots& ballots, FunctionRef<bool(const Ballot&)> is_counted, TimePoint now) const {
  size_t current_count = 0;
  size_t granted_count = 0;
  bool has_all_voters = true;
  for (NodeId voter : GetMembership().voters()) {
    Ballot ballot;
    if (voter == options_.node) {
      ballot = MakeOwnBallot();
    } else if (const auto found = ballots.find(voter); found != ballots.end()) {
      ballot = found->second;
    }
    if (ballot.is_granted && is_counted(ballot)) {
      ++granted_count;
      current_count += ballot.is_current ? 1 : 0;
    } else {
      const bool is_lost = now < lost_voters_expiry_ && std::ranges::count(lost_voters_, voter) != 0;
      has_all_voters &= is_lost || (voter == absent_voter_ && log_.GetLast().index == 0);
    }
  }
  return current_count >= GetMajority() || (has_all_voters && granted_count >= GetMajority());
}

Status Core::ForceElection(std::vector<NodeId> lost_voters, TimePoint now) {
  for (NodeId node : lost_voters) {
    if (!IsVoter(node) || node == options_.node) {
      return {pb::INVALID_ARGUMENT,
              fmt::format("lost voter {} is not another voter of shard {}", node, options_.group)};
    }
  }
  const size_t remaining_count = std::ranges::count_if(
      GetMembership().voters(), [&](NodeId voter) { return std::ranges::count(lost_voters, voter) == 0; });
  if (remaining_count < GetMajority()) {
    return {pb::INVALID_ARGUMENT,
            fmt::format("without nodes {}, shard {} has no majority; start them with empty data directories instead",
                        fmt::join(lost_voters, ", "), options_.group)};
  }
  if (leader_ != 0) return {};
  lost_voters_ = std::move(lost_voters);
  lost_voters_expiry_ = now + kForcedElectionWindow;
  return {};
}

// The entry has a term of its own, so it conflicts with whatever another log has at its index.
Status Core::DropRemovedVoters(const std::vector<NodeId>& removed_voters, TimePoint now) {
  if (leader_ != 0 || is_installing_ || !IsVoter(options_.node) ||
      std::ranges::count(removed_voters, options_.node) != 0) {
    return {pb::INVALID_ARGUMENT, fmt::format("node {} cannot continue shard {} without nodes {}", options_.node,
                                              options_.group, fmt::join(removed_voters, ", "))};
  }
  AdvanceTerm(term_ + 1, now);
  can_vote_ = false;
  pb::LogEntry entry;
  entry.set_term(term_);
  pb::Membership& membership = *entry.mutable_membership() = GetMembership();
  membership.clear_voters();
  for (const NodeId voter : GetMembership().voters()) {
    if (std::ranges::count(removed_voters, voter) == 0) membership.add_voters(voter);
  }
  AppendEntry(std::move(entry));
  return {};
}

std::string Core::DescribeElection(TimePoint now) const {
  if (!CanCampaign()) return "no leader is known";
  std::vector<NodeId> silent_voters;
  size_t current_count = is_current_ ? 1 : 0;
  for (NodeId voter : GetMembership().voters()) {
    if (voter == options_.node) continue;
    const auto found = pre_votes_.find(voter);
    if (found == pre_votes_.end() || found->second.arrival_time + kQuorumTimeout < now) {
      silent_voters.push_back(voter);
    } else if (found->second.is_current) {
      ++current_count;
    }
  }
  if (silent_voters.empty() || current_count >= GetMajority()) return "an election is in progress";
  const size_t voter_count = GetMembership().voters_size();
  if (voter_count - silent_voters.size() < GetMajority()) {
    return fmt::format("no majority: no answer from node {}", fmt::join(silent_voters, ", "));
  }
  return fmt::format(
      "only {} of {} voters are current after restarts, so an election needs all of them: start node {} (an empty "
      "data directory is enough), or force an election without it",
      current_count, voter_count, fmt::join(silent_voters, ", "));
}

}  // namespace firn::raft
