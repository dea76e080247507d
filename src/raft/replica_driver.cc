#include "raft/replica_driver.h"

#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "raft/applied_state.h"
#include "raft/reactor_driver.h"

namespace firn::raft {
namespace {

// Bounds how long a backlog keeps the reactor from its heartbeats.
constexpr int kMaxEntriesPerFlush = 512;
// The same for expensive entries, such as batches of an import. A longer backlog is not deferred, so that a follower
// that applies more slowly than its leader delays its acknowledgements instead of falling behind without limit.
constexpr Duration kApplyTimeSlice = 20ms;
constexpr uint64_t kMaxDeferredEntries = 128;

// As a fraction of ClusterConfig::raft_retained_bytes.
constexpr uint64_t kPageDivisor = 256;

constexpr Duration kCorruptCheckpointDelay = 5s;
constexpr Duration kVerificationPollInterval = 10ms;
constexpr Duration kVerificationStallTimeout = 10s;

}  // namespace

ReplicaDriver::ReplicaDriver(Environment& environment, WriteAheadLog& wal, ReactorDriver& reactor,
                             ReplicaOptions options)
    : environment_(environment),
      wal_(wal),
      reactor_(reactor),
      options_(std::move(options)),
      checker_(environment, reactor.GetNetwork(), options_, *this,
               [this](const pb::StateCheck& check) { return ProposeStateCheck(check); }) {}

Task<Result<std::unique_ptr<Replica>>> ReplicaDriver::Start(Environment& environment, WriteAheadLog& wal,
                                                            ReactorDriver& reactor, ReplicaOptions options) {
  FIRN_CHECK(!options.initial_voters.empty());
  KeyValueStore& store = *options.store;
  Result<AppliedState> applied = LoadAppliedState(store);
  FIRN_CO_RETURN_IF_ERROR(applied);
  if (applied->membership.voters().empty()) {
    applied->membership.mutable_voters()->Assign(options.initial_voters.begin(), options.initial_voters.end());
  }
  if (applied->needs_checkpoint) ClearForCheckpoint(store);
  // The core acknowledges what the store holds, even if the write-ahead log lacks it.
  if (applied->position.index > 0) co_await SyncStore(store);

  const CoreOptions core_options{options.group, environment.node, GetRandom() | 1,
                                 environment.config.raft_retained_bytes, /*uses_fast_path=*/true};
  std::unique_ptr<ReplicaDriver> replica(new ReplicaDriver(environment, wal, reactor, std::move(options)));
  Result<DurableState> durable = wal.Attach(core_options.group, *replica);
  FIRN_CO_RETURN_IF_ERROR(durable);
  replica->applied_index_ = replica->synced_index_ = applied->position.index;
  replica->outcomes_.Reset(applied->position.index, replica->options_.state_machine->GetOutcomeHash());
  replica->core_.emplace(core_options, std::move(*durable), std::move(*applied), GetNow());
  replica->receiver_.emplace(*replica->core_, store, [driver = replica.get()] { driver->HandleInstalledCheckpoint(); });
  reactor.AddReplica(core_options.group, *replica);
  replica->ScheduleFlush();
  co_return std::unique_ptr<Replica>(std::move(replica));
}

ReplicaDriver::~ReplicaDriver() {
  if (!core_) return;
  reactor_.RemoveReplica(options_.group);
  wal_.Detach(options_.group);
}

Status ReplicaDriver::MakeNotLeaderError() const { return {pb::NOT_LEADER, "", core_->GetLeader()}; }

Result<uint64_t> ReplicaDriver::Propose(std::string command) {
  if (!IsLeading()) return MakeNotLeaderError();
  ScheduleFlush();
  core_->SetDiskFull(wal_.IsFull());
  return core_->Propose(std::move(command));
}

Status ReplicaDriver::ProposeStateCheck(const pb::StateCheck& check) {
  ScheduleFlush();
  core_->SetDiskFull(wal_.IsFull());
  return core_->ProposeStateCheck(check);
}

Task<Status> ReplicaDriver::WaitForReadLease(TimePoint deadline) {
  while (!HasReadLease()) {
    if (!core_->IsLeader()) co_return MakeNotLeaderError();
    if (!co_await lease_changed_.Wait(deadline)) co_return Status(pb::UNAVAILABLE, core_->GetWaitReason(GetNow()));
  }
  co_return Status();
}

Status ReplicaDriver::TransferLeadership(NodeId target) {
  ScheduleFlush();
  return core_->TransferLeadership(target, GetNow());
}

Status ReplicaDriver::Resign(NodeId target) {
  ScheduleFlush();
  return core_->Resign(target, GetNow());
}

Result<uint64_t> ReplicaDriver::ChangeMembership(NodeId node, MemberRole role) {
  if (!IsLeading()) return MakeNotLeaderError();
  ScheduleFlush();
  return core_->ChangeMembership(node, role);
}

void ReplicaDriver::StepTowardMembership(const std::vector<NodeId>& voters, uint64_t epoch, bool may_transfer) {
  if (!IsLeading()) return;
  ScheduleFlush();
  core_->StepTowardMembership(voters, epoch, may_transfer, GetNow());
}

bool ReplicaDriver::AreAllVotersCurrent() {
  const auto is_unverified = [this](NodeId voter) { return outcomes_.IsUnverified(voter); };
  return IsLeading() && core_->AreAllVotersCurrent(GetNow()) &&
         (!IsVerified() || std::ranges::none_of(core_->GetMembership().voters(), is_unverified));
}

void ReplicaDriver::SetSuspended(bool is_suspended) {
  ReclaimAppends();
  ScheduleFlush();
  core_->SetSuspended(is_suspended || IsDiverged(), GetNow());
}

Status ReplicaDriver::ForceElection(const pb::ForceElectionRequest& request) {
  std::vector<NodeId> lost_voters(request.lost_voters().begin(), request.lost_voters().end());
  spdlog::warn("shard {}: the operator requests an election without node {}", options_.group,
               fmt::join(lost_voters, ", "));
  ReclaimAppends();
  ScheduleFlush();
  if (request.are_removed()) return core_->DropRemovedVoters(lost_voters, GetNow());
  return core_->ForceElection(std::move(lost_voters), GetNow());
}

pb::ReplicaStatus ReplicaDriver::GetStatus() const {
  pb::ReplicaStatus status;
  status.set_shard(options_.group);
  status.set_is_leader(IsLeading());
  status.set_leader(core_->GetLeader());
  status.set_term(core_->GetTerm());
  status.set_applied_index(applied_index_);
  status.set_is_current(core_->IsCurrent() && !core_->IsLagging(loop_.GetNow()) && !wal_.IsFull());
  status.set_wait_reason(core_->GetWaitReason(loop_.GetNow()));
  if (core_->IsLeader() && !IsLeading() && status.wait_reason().empty())
    status.set_wait_reason("the new leader waits for a majority to have its state");
  *status.mutable_membership() = core_->GetMembership();
  status.set_is_membership_committed(applied_index_ >= core_->GetMembershipIndex());
  checker_.FillStatus(status);
  return status;
}

void ReplicaDriver::Receive(NodeId sender, pb::RaftMessage& message) {
  ReclaimAppends();
  core_->SetDiskFull(wal_.IsFull());
  core_->Receive(sender, message, GetNow());
  if (message.term() == core_->GetTerm()) {
    if (message.has_outcome_request()) outcome_request_ = message.outcome_request();
    if (message.has_outcome_report() && elected_term_ == message.term() &&
        outcomes_.AddReport(sender, message.outcome_report())) {
      checker_.RequestCheck();
    }
  }
  ScheduleFlush();
}

void ReplicaDriver::ReclaimAppends() {
  if (core_->EndDelegation()) ReceiveArrivals();
}

void ReplicaDriver::ReceiveArrivals() {
  core_->EndDelegation();
  for (AppendFastPath::Arrival& arrival : reactor_.GetFastPath().Reclaim(options_.group)) {
    if (arrival.is_written) {
      core_->ReceiveWrittenAppend(*arrival.message.mutable_append_request(), arrival.time);
    } else {
      Receive(arrival.sender, arrival.message);
    }
  }
  ScheduleFlush();
}

pb::CheckpointPageResponse ReplicaDriver::ReceiveCheckpointPage(pb::CheckpointPage& page) {
  // Until StopLeading, the state machine may read the store. The leader starts the transfer again.
  if (leading_term_ != 0) {
    pb::CheckpointPageResponse response;
    response.set_is_finished(true);
    return response;
  }
  ReclaimAppends();
  return receiver_->ReceivePage(page);
}

void ReplicaDriver::HandleTimer() {
  ReclaimAppends();
  const TimePoint now = GetNow();
  core_->HandleTimer(now);
  // A new leader needs only the followers' latest hashes, and lets the state checks run meanwhile.
  const bool is_unconfirmable =
      IsLeading() && IsWaitingForOutcomes() && outcomes_.IsNextEntryUnconfirmable(core_->GetMembership());
  unconfirmable_since_ = is_unconfirmable ? std::min(unconfirmable_since_, now) : kNoDeadline;
  if (unconfirmable_since_ < now - kQuorumTimeout) core_->StepDown(now);
  ScheduleFlush();
}

void ReplicaDriver::ScheduleFlush() {
  if (!std::exchange(is_flush_scheduled_, true)) reactor_.ScheduleFlush(options_.group);
}

void ReplicaDriver::QueueOutput() {
  // In this order, so that the core knows each record that is counted.
  const size_t durable_count = TakeDurableCount();
  ReclaimAppends();
  is_flush_scheduled_ = false;
  const TimePoint now = GetNow();
  if (durable_count > 0) core_->HandleDurableRecords(durable_count, now);
  if (std::optional<pb::WalRecord> record = core_->TakeRecord(now))
    wal_.Append(std::move(*record), core_->TakeAcknowledgement());
  for (OutgoingMessage& outgoing : core_->TakeMessages(now)) {
    if (outgoing.message.has_append_response() && !outgoing.message.append_response().is_rejected())
      AddOutcomeReport(applied_index_, outgoing.message);
    reactor_.QueueMessage(std::move(outgoing));
  }
  reactor_.ScheduleTimer(core_->GetTimerDeadline());
  if (core_->IsWaitingForDisk() && !RequestDurableNotice()) ScheduleFlush();
  if (std::optional<AppendDelegation> delegation = core_->DelegateAppends())
    reactor_.GetFastPath().Delegate(options_.group, std::move(*delegation));
}

void ReplicaDriver::ApplyCommittedEntries() {
  const TimePoint slice_end = GetNow() + kApplyTimeSlice;
  const bool has_term_ended = leading_term_ != 0 && !IsLeading();
  // Entries of the ended term come first, so that a transfer leaves few proposals with an unknown outcome.
  for (int count = 0; applied_index_ < core_->GetApplicableIndex() && !IsWaitingForOutcomes(); ++count) {
    if (count == kMaxEntriesPerFlush) return ScheduleFlush();
    const pb::LogEntry& entry = core_->GetLog().GetEntry(applied_index_ + 1);
    if (leading_term_ != 0 && entry.term() != leading_term_) break;
    if (count > 0 && !has_term_ended && core_->GetApplicableIndex() - applied_index_ <= kMaxDeferredEntries &&
        GetNow() >= slice_end) {
      ScheduleFlush();
      break;
    }
    const bool is_compared = outcomes_.IsEnabled();
    ApplyNextEntry();
    if (leading_term_ == 0 || !entry.has_command()) continue;
    if (is_compared && !outcomes_.IsAgreed(core_->GetMembership())) {
      spdlog::error("shard {}: entry {} has another outcome on a follower, so this replica stops leading",
                    options_.group, applied_index_);
      if (IsLeading()) core_->StepDown(GetNow());
      break;
    }
    options_.state_machine->PublishOutcome();
  }
  UpdateLeadership();
  if (!was_current_ && core_->IsCurrent()) {
    was_current_ = true;
    spdlog::info("shard {}: current at index {}", options_.group, core_->GetLog().GetLastIndex());
  }
  const TimePoint now = GetNow();
  for (auto& [follower, header] : core_->StartCheckpoints(applied_index_, now)) {
    tasks_.Spawn(RunCheckpointTransfer(follower, std::move(header)));
  }
  core_->DiscardEntries(syncing_index_.value_or(applied_index_), now);
  lease_changed_.NotifyAll();
}

void ReplicaDriver::ApplyNextEntry() {
  const pb::LogEntry& entry = core_->GetLog().GetEntry(++applied_index_);
  batch_.operations.clear();
  PutAppliedPosition(batch_, {entry.term(), applied_index_});
  if (entry.has_command()) {
    options_.state_machine->Apply(applied_index_, entry.command(), batch_);
  } else {
    if (entry.has_membership()) PutMembership(batch_, entry.membership());
    options_.store->Write(batch_);
  }
  outcomes_.AddHash(options_.state_machine->GetOutcomeHash());
  unconfirmable_since_ = kNoDeadline;
  if (!entry.has_state_check()) return;
  checker_.HandleEntry(applied_index_, entry.state_check());
  core_->RequestHeartbeats();
  ScheduleFlush();
}

bool ReplicaDriver::IsWaitingForOutcomes() const {
  return leading_term_ != 0 && outcomes_.IsEnabled() && applied_index_ < core_->GetApplicableIndex() &&
         core_->GetLog().GetEntry(applied_index_ + 1).has_command() &&
         !outcomes_.CanCompareNextEntry(core_->GetMembership());
}

void ReplicaDriver::UpdateLeadership() {
  if (leading_term_ != 0 && !IsLeading()) {
    leading_term_ = 0;
    options_.state_machine->StopLeading();
    ScheduleFlush();
  }
  if (const uint64_t term = core_->IsLeader() ? core_->GetTerm() : 0; std::exchange(elected_term_, term) != term) {
    checker_.StopLeading();
    outcomes_.ClearFollowers();
  }
  if (leading_term_ != 0 || elected_term_ == 0 || applied_index_ < core_->GetTermStartIndex()) return;
  if (!outcomes_.IsEnabled() || outcomes_.IsAgreed(core_->GetMembership())) {
    leading_term_ = elected_term_;
    options_.state_machine->StartLeading(leading_term_);
  }
  // Without an agreement, the checks decide who is rebuilt.
  if (!checker_.IsLeading()) checker_.StartLeading();
}

void ReplicaDriver::AddOutcomeReport(uint64_t first_index, pb::RaftMessage& message) const {
  *message.mutable_outcome_report() = outcomes_.MakeReport(first_index);
  message.mutable_outcome_report()->set_is_unverified(!IsVerified());
}

void ReplicaDriver::QueueOutcomeMessages() {
  const uint64_t commit_index = core_->GetApplicableIndex();
  if (outcome_request_) {
    if (core_->GetLeader() != 0 && !core_->IsLeader()) {
      OutgoingMessage outgoing = core_->MakeMessage(core_->GetLeader());
      AddOutcomeReport(outcome_request_->first_index(), outgoing.message);
      reactor_.QueueMessage(std::move(outgoing));
    }
    outcome_request_->set_first_index(applied_index_);
    if (applied_index_ >= std::min(commit_index, outcome_request_->last_index())) outcome_request_.reset();
  }
  const bool is_starting = leading_term_ == 0 && checker_.IsLeading();
  if (!core_->IsLeader() || (!is_starting && !IsWaitingForOutcomes())) return;
  const auto get_matched_index = [this](NodeId node) { return core_->GetMatchedIndex(node); };
  for (auto& [node, request] : outcomes_.TakeRequests(core_->GetMembership(), applied_index_ + (is_starting ? 0 : 1),
                                                      commit_index, get_matched_index, GetNow())) {
    OutgoingMessage outgoing = core_->MakeMessage(node);
    *outgoing.message.mutable_outcome_request() = std::move(request);
    reactor_.QueueMessage(std::move(outgoing));
  }
  reactor_.ScheduleTimer(outcomes_.GetRetryTime());
}

void ReplicaDriver::HandleRewriteRequest() {
  if (!syncing_index_) tasks_.Spawn(RewriteLog());
}

Task<> ReplicaDriver::RewriteLog() {
  syncing_index_ = applied_index_;
  if (applied_index_ > synced_index_) co_await SyncStore(*options_.store);
  // A checkpoint that was installed meanwhile has moved both indexes.
  synced_index_ = *std::exchange(syncing_index_, std::nullopt);
  ReclaimAppends();
  core_->RewriteLog(synced_index_);
  ScheduleFlush();
}

Task<> ReplicaDriver::RunCheckpointTransfer(NodeId follower, pb::CheckpointHeader header) {
  if (!checker_.MayCopyTo(follower)) {
    co_await Sleep(kCorruptCheckpointDelay);
    // No majority can end the dispute until `follower` has a checkpoint.
    for (const NodeId voter : checker_.GetIntactVoters()) {
      if (voter != follower && Resign(voter).ok()) break;
    }
    core_->EndCheckpoint(follower, header);
    co_return ScheduleFlush();
  }
  spdlog::info("shard {}: sending a checkpoint at index {} to node {}", options_.group, header.last_index(), follower);
  const std::unique_ptr<KeyValueReader> snapshot = options_.store->CreateSnapshot();
  std::shared_ptr<Verification> verification = checker_.StartVerification();
  const Status status = co_await SendCheckpoint(reactor_.GetNetwork(), {follower, options_.group}, *core_, header,
                                                *snapshot, options_.state_machine->CreateVerifier(), *verification,
                                                ConfirmCheckpoint(follower, header, verification),
                                                environment_.config.raft_retained_bytes / kPageDivisor);
  verification.reset();
  if (!status.ok()) {
    spdlog::error("this node's store is corrupt, so node {} gets no checkpoint from it: {}", follower,
                  status.message());
    for (const NodeId voter : core_->GetMembership().voters()) {
      if (voter != follower && Resign(voter).ok()) break;
    }
    co_await Sleep(kCorruptCheckpointDelay);
  }
  core_->EndCheckpoint(follower, header);
  ScheduleFlush();
}

// A copy has a vote in later checks, so it must not be of a state that this replica alone has.
Task<bool> ReplicaDriver::ConfirmCheckpoint(NodeId follower, pb::CheckpointHeader header,
                                            std::shared_ptr<Verification> verification) {
  std::string cursor;
  for (TimePoint progress_time = GetNow(); core_->IsCheckpointActive(follower, header, GetNow());
       co_await Sleep(kVerificationPollInterval)) {
    if (!checker_.MayCopyTo(follower)) co_return false;
    if (checker_.IsDisputed()) {
      checker_.ForgetUnconfirmedCopies();
      co_return true;
    }
    if (verification->is_complete) co_return true;
    if (cursor != verification->cursor) {
      cursor = verification->cursor;
      progress_time = GetNow();
    }
    // The checks may need the very checkpoint that waits for them.
    if (!core_->CanCompareStates(GetNow()) || GetNow() - progress_time > kVerificationStallTimeout) {
      co_await checker_.RecordUnconfirmedCopy(follower);
      co_return true;
    }
  }
  co_return false;
}

void ReplicaDriver::HandleInstalledCheckpoint() {
  applied_index_ = synced_index_ = core_->GetLog().GetBase().index;
  if (syncing_index_) syncing_index_ = applied_index_;
  spdlog::info("shard {}: installed a checkpoint at index {}", options_.group, applied_index_);
  options_.state_machine->Reload();
  checker_.ForgetUnconfirmedCopies();
  outcomes_.Reset(applied_index_, options_.state_machine->GetOutcomeHash());
  ScheduleFlush();
}

}  // namespace firn::raft
