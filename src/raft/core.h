#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "common/clock_drift.h"
#include "common/function.h"
#include "common/limits.h"
#include "common/result.h"
#include "common/time.h"
#include "raft/log.h"

namespace firn::raft {

inline constexpr Duration kHeartbeatInterval = 100ms;
// A follower grants no vote for this long after a leader's message.
inline constexpr Duration kMinElectionTimeout = 400ms;
inline constexpr Duration kMaxElectionTimeout = 600ms;
inline constexpr Duration kReadLeaseDuration = ShortenByClockDrift(kMinElectionTimeout);
// A leader that has not heard from a majority for this long steps down.
inline constexpr Duration kQuorumTimeout = 1s;
// A leader whose own write takes this long hands over to a follower whose disk is ahead.
inline constexpr Duration kStuckDiskTimeout = 2s;
// An impaired replica stands for election no sooner than this after a leader's message.
inline constexpr Duration kImpairedElectionTimeout = 1500ms;
// A follower that has not stored an entry this long after it heard of its commit lags.
inline constexpr Duration kMaxFollowerLag = 3s;
inline constexpr uint64_t kMaxUncommittedBytes = 16 * kMiB;

struct CoreOptions {
  GroupId group = 0;
  NodeId node = 0;
  uint64_t incarnation = 0;  // Random and not 0. Also seeds the election timeouts.
  uint64_t retained_bytes = 16 * kMiB;
  bool uses_fast_path = false;  // See AppendFastPath.
};

// What the store holds.
struct AppliedState {
  LogPosition position;
  pb::Membership membership;
  bool needs_checkpoint = false;  // An installation was interrupted.
};

// The right to write and acknowledge the leader's entries that follow `last`.
struct AppendDelegation {
  LogPosition last;
  OutgoingMessage acknowledgement;  // Without its body.
};

// One replica's Raft protocol as a state machine without I/O. After any input, the driver takes the outputs.
// docs/design/replication.md gives the rules for incarnations, and why they are safe.
class Core {
 public:
  enum class CheckpointAction { kIgnore, kBegin, kContinue };

  Core(CoreOptions options, DurableState durable, AppliedState applied, TimePoint now);

  // Inputs.
  void Receive(NodeId sender, pb::RaftMessage& message, TimePoint now);
  void HandleTimer(TimePoint now);
  // The oldest `record_count` records from TakeRecord that were not yet reported are on disk.
  void HandleDurableRecords(size_t record_count, TimePoint now);
  // While set, the log accepts no commands.
  void SetDiskFull(bool is_full) { is_disk_full_ = is_full; }

  // Requests; see replica.h and methods.h.
  Result<uint64_t> Propose(std::string command);
  Status ProposeStateCheck(const pb::StateCheck& check);
  Result<uint64_t> ChangeMembership(NodeId node, MemberRole role);
  void StepTowardMembership(const std::vector<NodeId>& voters, uint64_t epoch, bool may_transfer, TimePoint now);
  void SetElectionFloor(LogPosition position) { election_floor_ = position; }
  void SetAbsentVoter(NodeId node) { absent_voter_ = node; }
  Status TransferLeadership(NodeId target, TimePoint now);
  Status Resign(NodeId target, TimePoint now);
  // Tells the followers the commit index now.
  void RequestHeartbeats();
  void StepDown(TimePoint now) { BecomeFollower(now); }
  void SetImpaired(bool is_impaired) { is_impaired_ = is_impaired; }
  void SetSuspended(bool is_suspended, TimePoint now);
  Status ForceElection(std::vector<NodeId> lost_voters, TimePoint now);
  Status DropRemovedVoters(const std::vector<NodeId>& removed_voters, TimePoint now);

  // Outputs.
  std::optional<pb::WalRecord> TakeRecord(TimePoint now);
  // Optional, after TakeRecord: a message that must be sent once that record is on disk, and no earlier. Without this
  // call, TakeMessages returns it after HandleDurableRecords.
  std::optional<OutgoingMessage> TakeAcknowledgement();
  std::vector<OutgoingMessage> TakeMessages(TimePoint now);
  // If false, HandleDurableRecords would cause no output, and can wait until the next other input.
  bool IsWaitingForDisk() const;
  TimePoint GetTimerDeadline() const { return IsLeader() ? next_tick_ : std::min(next_tick_, election_deadline_); }
  // The entries up to here may be applied.
  uint64_t GetApplicableIndex() const { return is_installing_ ? 0 : commit_index_; }

  // A message without a body.
  OutgoingMessage MakeMessage(NodeId destination) const;

  // Succeeds on a current follower whose log is the leader's, and has no record to take. The next input must be
  // EndDelegation, followed by ReceiveWrittenAppend for each request that the delegate has written.
  std::optional<AppendDelegation> DelegateAppends();
  // Returns whether there was a delegation.
  bool EndDelegation() { return std::exchange(is_delegated_, false); }
  void ReceiveWrittenAppend(pb::AppendRequest& request, TimePoint arrival_time);

  // Frees the entries up to `index` that no member needs, or that exceed the retention limit.
  void DiscardEntries(uint64_t index, TimePoint now);
  // The store is durable up to `index`: the next record is a full state that starts there.
  void RewriteLog(uint64_t index);

  // Checkpoints, on the leader. StartCheckpoints returns the transfers to start from a snapshot at `applied_index`.
  // The driver runs each while IsCheckpointActive, and then calls EndCheckpoint.
  std::map<NodeId, pb::CheckpointHeader> StartCheckpoints(uint64_t applied_index, TimePoint now);
  bool IsCheckpointActive(NodeId follower, const pb::CheckpointHeader& header, TimePoint now) const;
  // Whether the entries after the checkpoint use so much of the retained log that the transfer may become useless.
  bool IsCheckpointUrgent(const pb::CheckpointHeader& header) const;
  void EndCheckpoint(NodeId follower, const pb::CheckpointHeader& header);

  // On the leader, whether a majority answers and can commit without a checkpoint.
  bool CanCompareStates(TimePoint now) const;

  // Checkpoints, on the follower. After kBegin the store is invalid until CompleteInstallation.
  CheckpointAction ReceiveCheckpoint(const pb::CheckpointHeader& header);
  void CompleteInstallation(const pb::CheckpointHeader& header);

  bool IsLeader() const { return state_ == State::kLeader; }
  bool IsCurrent() const { return is_current_; }
  // Such a replica may vote, but helps to commit nothing until it has the missing entries or a checkpoint.
  bool IsLagging(TimePoint now) const;
  bool HasReadLease(TimePoint now) const;
  uint64_t GetTerm() const { return term_; }
  // On the leader, the index of the first entry of its term.
  uint64_t GetTermStartIndex() const { return term_start_index_; }
  uint64_t GetPredecessorTerm() const { return predecessor_term_; }
  // On the leader, for another member.
  uint64_t GetMatchedIndex(NodeId node) const { return peers_.at(node).matched_index; }
  NodeId GetLeader() const { return leader_; }
  const Log& GetLog() const { return log_; }
  const pb::Membership& GetMembership() const { return memberships_.rbegin()->second; }
  uint64_t GetMembershipIndex() const { return memberships_.rbegin()->first; }
  bool AreAllVotersCurrent(TimePoint now) const;
  // Empty if the group can serve, as far as this replica knows.
  std::string GetWaitReason(TimePoint now) const;

 private:
  enum class State { kFollower, kCandidate, kLeader };

  // A voter's latest answer in an election or a pre-vote.
  struct Ballot {
    uint64_t incarnation = 0;
    uint64_t first_round = 0;  // The first round that began after the vote had arrived.
    uint64_t answered_round = 0;
    uint64_t term = 0;
    bool is_granted = false;
    bool is_current = false;
    bool is_durable = false;
    TimePoint arrival_time;
  };
  using Ballots = std::map<NodeId, Ballot>;

  struct GrantedVote {
    NodeId candidate;
    uint64_t incarnation;
    uint64_t round;
  };

  // The leader's view of one incarnation of another member.
  struct Peer {
    enum class Mode { kProbe, kReplicate, kAwaitCheckpoint, kSendCheckpoint };

    uint64_t incarnation = 0;
    TimePoint discovery_time = TimePoint::min();  // Later send times are after the start of this incarnation.
    bool is_current = false;
    bool is_confirmed = false;
    uint64_t catch_up_index = 0;
    // From a restart or a checkpoint until it lacks less than CoreOptions::retained_bytes. It is current before that.
    bool is_catching_up = false;

    Mode mode = Mode::kProbe;
    TimePoint mode_start_time = TimePoint::min();  // Answers to earlier requests do not change the mode.
    uint64_t sent_index = 0;
    uint64_t matched_index = 0;
    uint64_t durable_index = 0;
    bool needs_heartbeat = true;

    // Heartbeats can overtake the entries that use the fast path, so they name only those sent a tick earlier.
    bool uses_fast_path = false;
    TimePoint fast_path_time = TimePoint::min();  // It is not used before.
    uint64_t tick_index = 0;                      // The sent_index at the latest tick,
    uint64_t overdue_index = 0;                   // and at the one before.

    TimePoint acknowledged_time = TimePoint::min();  // The latest send time that it has answered while current.
    TimePoint contact_time;
  };

  // The follower's knowledge about the leader of the current term.
  struct LeaderSession {
    uint64_t matched_index = 0;
    uint64_t reported_index = 0;
    int64_t send_time = INT64_MIN;
    int64_t transfer_id = INT64_MIN;
    std::optional<uint64_t> catch_up_index;
    bool needs_response = false;
    // A commit index of the leader, and when it arrived. It stays until this replica has stored that entry.
    uint64_t target_index = 0;
    TimePoint target_time;
  };

  struct PendingRecord {
    uint64_t term;
    uint64_t last_index;
    TimePoint start_time;
  };

  // core.cc
  pb::RaftMessage& AddMessage(NodeId destination) { return messages_.emplace_back(MakeMessage(destination)).message; }
  void AdvanceTerm(uint64_t term, TimePoint now);
  void BecomeFollower(TimePoint now);
  void AppendEntry(pb::LogEntry entry);
  void TruncateAfter(uint64_t index);
  Duration GetRandomDuration(Duration minimum, Duration maximum);
  bool IsVoter(NodeId node) const { return GetMemberRole(GetMembership(), node) == MemberRole::kVoter; }
  size_t GetMajority() const { return GetMembership().voters_size() / 2 + 1; }
  bool IsTermDurable() const { return durable_term_ == term_; }

  // election.cc
  void ResetElectionTimer(TimePoint now);
  void PostponeElection(TimePoint now);
  void HandleElectionTimer(TimePoint now);
  void StartPreVote(TimePoint now);
  void StartElection(uint64_t term, bool is_transfer, TimePoint now);
  void BroadcastVoteRequest(bool is_pre_vote);
  void ReceivePreVoteRequest(NodeId sender, const pb::RaftMessage& message, TimePoint now);
  void ReceiveVoteRequest(NodeId sender, const pb::RaftMessage& message, TimePoint now);
  void SendVoteResponse(const GrantedVote& vote, bool is_pre_vote, bool is_granted);
  void ReceiveVoteResponse(NodeId sender, const pb::RaftMessage& message, TimePoint now);
  void HandleDurableTerm(TimePoint now);
  void CountPreVotes(TimePoint now);
  void CountVotes(TimePoint now);
  bool HasElectionQuorum(const Ballots& ballots, FunctionRef<bool(const Ballot&)> is_counted, TimePoint now) const;
  Ballot MakeOwnBallot() const;
  bool CanCampaign() const {
    return IsVoter(options_.node) && !is_installing_ && !is_suspended_ && IsElectable(log_.GetLast());
  }
  // Whether a log that ends at `position` may get this replica's vote. A forced election accepts the loss of entries.
  bool IsElectable(LogPosition position) const {
    return position >= log_.GetLast() && (position >= election_floor_ || !lost_voters_.empty());
  }
  std::string DescribeElection(TimePoint now) const;

  // follower.cc
  void ReceiveAppendRequest(NodeId sender, pb::AppendRequest& request, TimePoint now);
  bool AppendLeaderEntries(pb::AppendRequest& request);
  void RejectAppend(const pb::AppendRequest& request, bool needs_checkpoint);
  void SendAppendResponse();
  void ReportDurableIndex(uint64_t durable_index, pb::RaftMessage& message);

  // leader.cc
  void BecomeLeader(TimePoint now);
  void UpdatePeers(TimePoint now);
  void HandleLeaderTick(Duration lateness, TimePoint now);
  bool CountsAsLive(const Peer& peer, TimePoint now) const;
  void ConfirmPeers();
  void AdvanceCommitIndex();
  bool IsOwnDiskNeeded() const;
  void AdvanceTransfer(TimePoint now);
  NodeId ChooseTransferTarget(TimePoint now) const;
  Status CheckAcceptsProposal() const;
  template <typename Value, typename GetValue>
  Value GetQuorumValue(Value own_value, Value default_value, GetValue get_value) const;

  // reconfiguration.cc
  bool IsCurrentMember(NodeId node, TimePoint now) const;
  bool HasCaughtUp(NodeId node, TimePoint now) const;
  void RemoveSurplusVoter(const std::vector<NodeId>& voters, bool may_transfer, TimePoint now);

  // replication.cc
  TimePoint MakeSendTime(TimePoint now);
  void SendAppendRequests(NodeId node, Peer& peer, TimePoint now);
  pb::AppendRequest& AddAppendRequest(NodeId node, const Peer& peer, uint64_t previous_index, TimePoint now);
  void ReceiveAppendResponse(NodeId sender, const pb::RaftMessage& message, TimePoint now);
  void ResetPeer(Peer& peer, uint64_t incarnation, TimePoint now);
  void HandleRejection(Peer& peer, const pb::AppendResponse& response);
  void StartProbe(Peer& peer, uint64_t previous_index);

  const CoreOptions options_;
  std::minstd_rand random_;
  State state_ = State::kFollower;
  uint64_t term_;
  NodeId leader_ = 0;
  bool is_current_ = false;
  bool is_installing_;
  bool was_append_rejected_ = false;
  bool is_disk_full_ = false;
  bool is_impaired_ = false;
  bool is_suspended_ = false;
  bool is_delegated_ = false;
  TimePoint next_tick_;
  std::vector<OutgoingMessage> messages_;

  Log log_;
  std::map<uint64_t, pb::Membership> memberships_;  // By log index. Never empty; the last one is in effect.
  uint64_t commit_index_;
  uint64_t replicated_index_ = 0;

  uint64_t written_term_;  // "Written" means returned by TakeRecord.
  uint64_t written_index_;
  uint64_t durable_term_;
  uint64_t durable_index_;
  std::optional<uint64_t> rewrite_index_;
  std::deque<PendingRecord> pending_records_;

  // No vote is stored: a replica never votes in the term in which it started.
  bool can_vote_ = false;
  std::optional<GrantedVote> granted_vote_;
  TimePoint vote_embargo_end_ = TimePoint::min();  // Upholds the leader's read lease.
  TimePoint pre_vote_embargo_end_ = TimePoint::min();
  TimePoint election_deadline_;
  TimePoint impaired_election_deadline_;
  int postponement_count_ = 0;
  uint64_t round_ = 0;
  uint64_t vote_round_ = 0;
  uint64_t first_pre_vote_round_ = 0;  // 0 unless a pre-vote is in progress.
  bool is_transfer_election_ = false;
  Ballots pre_votes_;
  Ballots votes_;
  LogPosition election_floor_;
  NodeId absent_voter_ = 0;
  std::vector<NodeId> lost_voters_;
  TimePoint lost_voters_expiry_ = TimePoint::min();

  LeaderSession session_;

  std::map<NodeId, Peer> peers_;
  uint64_t term_start_index_ = 0;
  uint64_t predecessor_term_ = 0;  // See Replica::GetPredecessorTerm.
  TimePoint last_send_time_ = TimePoint::min();
  TimePoint lease_end_ = TimePoint::min();
  TimePoint start_up_end_ = TimePoint::min();  // Until then, leadership moves to the preferred voter.
  NodeId transfer_target_ = 0;
  TimePoint transfer_deadline_;
  bool is_resigning_ = false;  // The leader steps down at transfer_deadline_.
};

}  // namespace firn::raft
