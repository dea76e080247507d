#pragma once

#include <optional>

#include "raft/checkpoint.h"
#include "raft/core.h"
#include "raft/outcome_table.h"
#include "raft/replica.h"
#include "raft/state_checker.h"
#include "raft/wal.h"

namespace firn::raft {

class ReactorDriver;

// Connects a Core to its reactor's timers and messages, the write-ahead log, the store and the state machine.
class ReplicaDriver final : public Replica, private WriteAheadLog::Listener {
 public:
  static Task<Result<std::unique_ptr<Replica>>> Start(Environment& environment, WriteAheadLog& wal,
                                                      ReactorDriver& reactor, ReplicaOptions options);
  ~ReplicaDriver() override;

  Result<uint64_t> Propose(std::string command) override;
  bool HasReadLease() override { return IsLeading() && core_->HasReadLease(GetNow()); }
  Task<Status> WaitForReadLease(TimePoint deadline) override;
  Status TransferLeadership(NodeId target) override;
  Status Resign(NodeId target) override;
  void SetImpaired(bool is_impaired) override { core_->SetImpaired(is_impaired); }
  void SetSuspended(bool is_suspended) override;
  Result<uint64_t> ChangeMembership(NodeId node, MemberRole role) override;
  pb::Membership GetMembership() const override { return core_->GetMembership(); }
  void StepTowardMembership(const std::vector<NodeId>& voters, uint64_t epoch, bool may_transfer) override;
  void SetElectionFloor(LogPosition position) override { core_->SetElectionFloor(position); }
  void SetAbsentVoter(NodeId node) override { core_->SetAbsentVoter(node); }
  bool AreAllVotersCurrent() override;
  uint64_t GetPredecessorTerm() const override { return core_->GetPredecessorTerm(); }
  bool IsDisputed() const override { return checker_.IsDisputed(); }
  bool IsDiverged() const override { return checker_.IsDiverged(); }
  bool IsVerified() const override { return checker_.IsVerified(); }
  std::shared_ptr<Verification> StartVerification() override { return checker_.StartVerification(); }
  uint64_t GetAppliedIndex() const override { return applied_index_; }
  NodeId GetLeaderHint() const override { return core_->GetLeader(); }
  pb::ReplicaStatus GetStatus() const override;

  // Inputs from the reactor.
  void HandleTimer();
  void Receive(NodeId sender, pb::RaftMessage& message);
  void ReceiveArrivals();
  pb::CheckpointPageResponse ReceiveCheckpointPage(pb::CheckpointPage& page);
  Status ForceElection(const pb::ForceElectionRequest& request);
  StateChecker& GetChecker() { return checker_; }

  // The steps of a flush. After the first the reactor starts the write, and after the first and the last it sends.
  void QueueOutput();
  void ApplyCommittedEntries();
  void QueueOutcomeMessages();

 private:
  ReplicaDriver(Environment& environment, WriteAheadLog& wal, ReactorDriver& reactor, ReplicaOptions options);

  void HandleDurableNotice() override { ScheduleFlush(); }
  void HandleRewriteRequest() override;

  // True between StartLeading and the loss of leadership, which precedes StopLeading.
  bool IsLeading() const { return core_->IsLeader() && leading_term_ == core_->GetTerm(); }
  Status MakeNotLeaderError() const;
  Status ProposeStateCheck(const pb::StateCheck& check);
  void ScheduleFlush();
  // Must precede each input of a follower's core.
  void ReclaimAppends();
  void ApplyNextEntry();
  // On the leader, whether the next entry must wait for the followers' outcomes.
  bool IsWaitingForOutcomes() const;
  void UpdateLeadership();
  void AddOutcomeReport(uint64_t first_index, pb::RaftMessage& message) const;
  void HandleInstalledCheckpoint();
  Task<> RewriteLog();
  Task<> RunCheckpointTransfer(NodeId follower, pb::CheckpointHeader header);
  Task<bool> ConfirmCheckpoint(NodeId follower, pb::CheckpointHeader header,
                               std::shared_ptr<Verification> verification);

  Environment& environment_;
  WriteAheadLog& wal_;
  ReactorDriver& reactor_;
  const ReplicaOptions options_;
  EventLoop& loop_ = EventLoop::GetCurrent();

  std::optional<Core> core_;  // Both are set once the write-ahead log is attached.
  std::optional<CheckpointReceiver> receiver_;
  uint64_t applied_index_ = 0;
  uint64_t synced_index_ = 0;
  std::optional<uint64_t> syncing_index_;
  uint64_t leading_term_ = 0;  // Between StartLeading and StopLeading; otherwise 0.
  uint64_t elected_term_ = 0;  // While the core leads; otherwise 0.
  bool was_current_ = false;
  bool is_flush_scheduled_ = false;
  WriteBatch batch_;

  OutcomeTable outcomes_{environment_.node};
  std::optional<pb::OutcomeRequest> outcome_request_;  // The leader's, until it is answered.
  TimePoint unconfirmable_since_ = kNoDeadline;

  Notifier lease_changed_;
  StateChecker checker_;
  TaskScope tasks_;
};

}  // namespace firn::raft
