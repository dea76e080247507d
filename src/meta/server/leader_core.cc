#include "meta/server/leader_core.h"

#include <sys/stat.h>

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/retry_delays.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {
namespace {

constexpr Duration kReadLeaseTimeout = 500ms;

// Bounded, so that holding back a transaction is never an edge in a cycle of waits.
constexpr Duration kMaxYieldDuration = 100ms;

// A long session_lease_duration must not make each proposal late from its start.
constexpr Duration kMaxLateProposalMargin = kRequestTimeout / 2;
// A log that applies no entry for this long is stalled. Under overload it is only behind.
constexpr Duration kLogStallDuration = 500ms;

void AppendAddedNames(const Steps& steps, std::vector<pb::Lease>& names) {
  for (const pb::Step& step : steps) {
    if (step.has_add_entry())
      names.push_back(MakeNameLease(step.add_entry().parent(), step.add_entry().entry().name()));
  }
}

// The names that an intent adds count as those of its prepare.
std::vector<pb::Lease> ListAddedNames(const pb::Command& command) {
  std::vector<pb::Lease> names;
  AppendAddedNames(command.has_prepare() ? command.prepare().steps() : command.mutate().steps(), names);
  const pb::Import& import = command.mutate().mutation().import_files();
  for (const pb::Import::File& file : import.files()) names.push_back(MakeNameLease(import.parent(), file.name()));
  for (const pb::Undelete& item : command.mutate().mutation().undelete_batch().items()) {
    names.push_back(MakeNameLease(item.parent(), item.id().name()));
  }
  return names;
}

// The inode whose owner or group `command` may have changed, or 0. The repeat of a request changes nothing, but the
// leader that applied it may have failed before its reports.
Fid FindChangedOwner(const pb::Command& command, const ShardStateMachine::Outcome& outcome) {
  const pb::SetAttributes& change = command.mutate().mutation().set_attributes();
  if ((!change.has_uid() && !change.has_gid()) || outcome.result.error() != pb::OK) return 0;
  const std::vector<pb::Lease>& changed = outcome.effects.changed_leases;
  const auto has_permissions = [](const pb::Lease& lease) { return (lease.bits() & pb::LEASE_PERM) != 0; };
  return changed.empty() || std::ranges::any_of(changed, has_permissions) ? change.fid() : 0;
}

}  // namespace

LeaderCore::LeaderCore(const ShardResources& resources, uint64_t term)
    : resources_(resources),
      term_(GetTermOffset(GetState()) + term),
      sessions_(term_, GetConfig().lease_duration, GetConfig().session_lease_duration, GetStoredSessions()),
      readers_(MakeFid(GetShardId(), GetState().header().last_fid_sequence())) {
  sessions_.SetBacklogCallback([this](TimePoint arrival_time) { GetNetwork().YieldToBacklog(arrival_time); });
  if (!sessions_.IsGracePeriodOver()) tasks_.Spawn(LogGracePeriod());
  tasks_.Spawn(ExpireSessions());
}

Task<> LeaderCore::LogGracePeriod() {
  const TimePoint start_time = GetNow();
  co_await sessions_.WaitForGracePeriod();
  spdlog::info("shard {}: the grace period ended after {} ms, with {} sessions not attached", GetShardId(),
               ToMilliseconds(GetNow() - start_time), sessions_.GetDetachedCount());
}

pb::LeaderTime LeaderCore::GetLeaderTime() const {
  pb::LeaderTime time;
  time.set_term(term_);
  time.set_time_ns(GetNow().time_since_epoch().count());
  return time;
}

bool LeaderCore::HasPassed(const pb::LeaderTime& time) const {
  return time.term() != term_ || time.time_ns() <= GetLeaderTime().time_ns();
}

Status LeaderCore::CheckHistory() const {
  const pb::ShardHistory& history = GetState().header().history();
  if (IsHalted(GetState())) return {pb::UNAVAILABLE, DescribeHalt(GetState(), resources_.router.GetMap())};
  if (has_branch_ && !history.is_unverified()) return {};
  return {pb::UNAVAILABLE,
          fmt::format("shard {} waits for a data or archive node to confirm its history", GetShardId())};
}

Task<Status> LeaderCore::ConfirmLeadership() {
  const TimePoint deadline = GetNow() + kReadLeaseTimeout;
  while (!resources_.replica.HasReadLease()) {
    FIRN_CO_RETURN_IF_ERROR(co_await resources_.replica.WaitForReadLease(deadline));
  }
  co_return Status();
}

Task<Status> LeaderCore::WaitForLateProposals() {
  if (co_await late_proposals_.WaitForAll(GetNow() + kRequestTimeout)) co_return Status();
  co_return Status(pb::UNAVAILABLE,
                   fmt::format("the log of shard {} has not committed a change in time", GetShardId()));
}

void LeaderCore::RecordRead(uint64_t session_id, std::span<const pb::Lease> leases, const pb::Handle& handle) {
  const auto session = GetStoredSessions().GetSessions().find(session_id);
  if (session != GetStoredSessions().GetSessions().end())
    accesses_.Record(ListAccesses(leases, handle), session->second.record.client_id(), GetNow());
}

TimePoint LeaderCore::FindLatestConflict(const pb::Command& command, TimePoint start_time) const {
  return accesses_.FindLatestConflict(ListAccesses(command), GetRequester(command).origin.client_id(), start_time);
}

bool LeaderCore::CanServeReads() { return sessions_.IsGracePeriodOver() && resources_.replica.HasReadLease(); }

Task<Status> LeaderCore::WaitUntilReadsCanBeServed() {
  co_await sessions_.WaitForGracePeriod();
  co_return co_await ConfirmLeadership();
}

Task<Result<pb::CommandResult>> LeaderCore::Execute(pb::Command command) {
  Result<Applied> applied = co_await Propose(command, GetNow() + kRequestTimeout);
  if (!applied.ok()) co_return applied.status();
  co_return std::move(applied->result);
}

Task<> LeaderCore::WaitForRevocations(pb::Lease lease) {
  std::shared_ptr<PendingChange> change = sessions_.GetBarrier().AddRead({&lease, 1});
  co_await sessions_.WaitForGracePeriod();
  co_await PendingChange::WaitUntilVisible(std::move(change));
}

Task<Result<LeaderCore::Applied>> LeaderCore::Propose(pb::Command& command, TimePoint deadline) {
  for (bool has_waited = false;; has_waited = true) {
    // A vote waits for the revocations of its prepare by itself.
    if (command.has_mutate() && GetNow() >= GetLateTime(command) && GetNow() < GetCallerDeadline(command))
      co_await RevokeAhead(command);
    if (!command.has_history() && !command.has_recovery() && !command.has_compare_records())
      FIRN_CO_RETURN_IF_ERROR(CheckHistory());
    if (GetNow() >= GetCallerDeadline(command)) co_return Status(pb::UNAVAILABLE, "the request's deadline has passed");
    if (IsOvertaken(command)) co_return MakeOvertakenStatus();
    command.set_time(GetWallTime());
    // This node's map may be older than that of an earlier leader.
    const FeatureLevel level = GetFeatureLevel(resources_.router.GetMap());
    command.set_version(std::max(GetLevelFormats(level).command_version, GetState().header().command_version()));
    const Result<uint64_t> index = resources_.replica.Propose(command.SerializeAsString());
    if (!index.ok()) co_return index.status();
    Proposal& proposal = proposals_[*index];
    proposal.added_names = ListAddedNames(command);
    const pb::Origin origin = GetRequester(command).origin;
    for (const pb::Lease& name : proposal.added_names) sessions_.AnnounceName(name, origin);
    accesses_.Record(ListAccesses(command), origin.client_id(), GetNow());
    const Future<Applied> future = proposal.applied;
    std::optional<Applied> timely = co_await WaitWhileTimely(command, future);
    if (!timely) sessions_.Revoke(late_proposals_.Add(*index, command), {}, {});
    Applied applied = timely ? std::move(*timely) : co_await future.Take();
    if (applied.result.blocking_intent() == 0) co_return applied;
    FIRN_CO_RETURN_IF_ERROR(co_await WaitForIntent(applied.result.blocking_intent(), deadline, has_waited));
  }
}

TimePoint LeaderCore::GetLateTime(const pb::Command& command) const {
  return GetCallerDeadline(command) -
         std::min(RevocationQueue::AddServerMargin(sessions_.GetSessionLeaseDuration()), kMaxLateProposalMargin);
}

Task<> LeaderCore::RevokeAhead(const pb::Command& command) {
  const pb::Origin origin = GetRequester(command).origin;
  for (const pb::Lease& name : ListAddedNames(command)) sessions_.AnnounceName(name, origin);
  const std::vector<pb::Lease> leases = ListChangedLeases(command);
  co_await PendingChange::WaitUntilVisible(sessions_.Revoke(leases, leases, {.origin = origin}));
}

Task<std::optional<LeaderCore::Applied>> LeaderCore::WaitWhileTimely(const pb::Command& command,
                                                                     Future<Applied> applied) {
  if (!command.has_deadline_ns()) co_return co_await applied.Take();
  const TimePoint late_time = GetLateTime(command);
  while (true) {
    const uint64_t applied_index = GetAppliedIndex();
    std::optional<Applied> result = co_await applied.TakeUntil(std::min(late_time, GetNow() + kLogStallDuration));
    if (result || GetNow() >= late_time || GetAppliedIndex() == applied_index) co_return result;
  }
}

Task<Status> LeaderCore::WaitForIntent(uint64_t index, TimePoint deadline, bool has_waited) {
  const auto intent = GetIntents().GetIntents().find(index);
  if (intent == GetIntents().GetIntents().end()) co_return Status();
  const ShardId coordinator = intent->second.transaction().shard();
  const std::vector<Fid> fids = has_waited ? IntentTable::GetLockedFids(intent->second.steps()) : std::vector<Fid>();
  awaited_fids_.insert(fids.begin(), fids.end());
  const absl::Cleanup leave = [&] {
    for (const Fid fid : fids) awaited_fids_.erase(awaited_fids_.find(fid));
    intent_waiter_left_.NotifyAll();
  };
  if (co_await intent_ends_[index].Wait(deadline)) co_return Status();
  co_return Status(pb::UNAVAILABLE,
                   fmt::format("a transaction of shard {} holds an intent on shard {}", coordinator, GetShardId()));
}

Task<> LeaderCore::YieldToIntentWaiters(const Steps& steps) {
  const std::vector<Fid> fids = IntentTable::GetLockedFids(steps);
  const TimePoint deadline = GetNow() + kMaxYieldDuration;
  while (std::ranges::any_of(fids, [this](Fid fid) { return awaited_fids_.contains(fid); })) {
    if (!co_await intent_waiter_left_.Wait(deadline)) break;
  }
}

Task<> LeaderCore::WaitUntilAnyIntentExists() {
  while (GetIntents().GetIntents().empty()) co_await intent_added_.Wait();
}

void LeaderCore::RevokeEarly(const Steps& steps, SessionTable::Requester requester) {
  requester.steps = &steps;
  std::vector<pb::Lease> leases;
  for (const pb::Step& step : steps) {
    if (GetStepShard(step) != GetShardId()) continue;
    if (step.has_change_links() && step.change_links().type() == S_IFREG) AppendChangedLeases(step, leases);
    const auto append_entry = [&leases](const auto& change) {
      if (change.entry().type() != S_IFREG) return;
      leases.push_back(MakeNameLease(change.parent(), change.entry().name()));
      leases.push_back(MakeInodeLease(change.parent(), pb::LEASE_ATTR));
    };
    append_entry(step.remove_entry());
    append_entry(step.add_entry());
  }
  if (!leases.empty()) sessions_.Revoke(leases, {}, requester);
}

void LeaderCore::ForEachIncomingName(Fid directory, FunctionRef<void(std::string_view)> visitor) const {
  const auto visit_names = [&](const std::vector<pb::Lease>& names) {
    for (const pb::Lease& name : names) {
      if (name.fid() == directory) visitor(name.name());
    }
  };
  for (const auto& [index, proposal] : proposals_) visit_names(proposal.added_names);
  std::vector<pb::Lease> intended_names;
  for (const auto& [index, intent] : GetIntents().GetIntents()) AppendAddedNames(intent.steps(), intended_names);
  visit_names(intended_names);
}

SessionTable::Requester LeaderCore::GetRequester(const pb::Command& command) const {
  SessionTable::Requester requester{.origin = command.prepare().origin()};
  const auto session = GetStoredSessions().GetSessions().find(command.mutate().session_id());
  if (session != GetStoredSessions().GetSessions().end()) {
    requester.origin.set_client_id(session->second.record.client_id());
    requester.origin.set_request_id(command.mutate().request_id());
    requester.session_id = session->first;
  }
  return requester;
}

void LeaderCore::HandleApplied(uint64_t index, const pb::Command& command, ShardStateMachine::Outcome& outcome) {
  if (command.has_open_session()) {
    const auto session = GetStoredSessions().GetSessions().find(MakeSessionId(GetState(), index));
    if (session != GetStoredSessions().GetSessions().end())
      sessions_.AddSession(session->first, session->second.record);
  }
  if (command.has_prepare()) intent_added_.NotifyAll();
  if (command.has_update_sessions()) sessions_.ApplyUpdates(command.update_sessions());
  if (command.has_close_session()) sessions_.RemoveSession(command.close_session());
  if (command.has_finish_intent()) intent_ends_.erase(command.finish_intent().index());

  const std::vector<pb::Lease> read =
      sessions_.GetBarrier().IsEmpty() ? std::vector<pb::Lease>() : GetReadLeases(command);
  SessionTable::Requester requester = GetRequester(command);
  requester.attributes = &outcome.result.mutate().attributes();
  requester.mutation = &command.mutate().mutation();
  requester.steps = command.has_prepare() ? &command.prepare().steps() : &command.mutate().steps();
  requester.ends_intent = command.has_finish_intent();
  std::shared_ptr<PendingChange> change = sessions_.Revoke(outcome.effects.changed_leases, read, requester);
  if (const Fid fid = outcome.result.mutate().attributes().fid(); GetShard(fid) == GetShardId()) {
    RecordReader(fid, requester.session_id);
    if (outcome.result.error() == pb::OK && command.mutate().has_other_writer() &&
        (recent_changes_.HasChanges(fid) || !sessions_.AreHandlesKnown() ||
         sessions_.GetHandles().HasOtherWriter(requester.session_id, fid))) {
      recent_changes_.RecordChange(command.mutate(), requester.origin.client_id(), outcome.result.mutate());
    }
  }
  std::shared_ptr<PendingChange> owner_reports;
  if (const Fid fid = FindChangedOwner(command, outcome);
      fid != 0 && readers_.MayHaveOtherReader(fid, requester.session_id)) {
    owner_reports = sessions_.ReportOwnerChange(fid, requester);
  }
  for (const pb::Step& step : *requester.steps) {
    if (step.has_remove_entry())
      sessions_.GetRemovalRates().RecordRemoval(step.remove_entry().parent(), requester.origin.client_id(), GetNow());
  }
  witness_.RequestWitness();
  late_proposals_.Remove(index);
  if (auto proposal = proposals_.extract(index)) {
    proposal.mapped().applied.Set({index, std::move(outcome.result), std::move(change), std::move(owner_reports)});
  }
}

Task<> LeaderCore::ExpireSessions() {
  TaskScope update;
  for (TimePoint now = GetNow();;) {
    co_await Sleep(SessionTable::kExpiryInterval);
    const TimePoint previous_time = std::exchange(now, GetNow());
    // No poll is read while this process stalls, and none is answered without a majority or while the shard is halted.
    const bool was_stalled = now - previous_time > 2 * SessionTable::kExpiryInterval;
    if (was_stalled || !resources_.replica.HasReadLease() || !CheckHistory().ok()) {
      sessions_.DiscountOutage(previous_time, now);
    }
    for (const uint64_t session_id : sessions_.Expire(now)) tasks_.Spawn(CloseSession(session_id));
    if (update.GetTaskCount() == 0) update.Spawn(UpdateSessions(sessions_.ListUpdates(now)));
  }
}

Task<> LeaderCore::UpdateSessions(pb::SessionUpdates updates) {
  if (updates.updates().empty()) co_return;
  pb::Command command;
  *command.mutable_update_sessions() = std::move(updates);
  std::ignore = co_await Execute(std::move(command));  // After a failure they are listed again.
}

Task<> LeaderCore::CloseSession(uint64_t session_id) {
  pb::Command command;
  command.set_close_session(session_id);
  while (!(co_await Execute(command)).ok()) co_await Sleep(kLeaderRetryDelay);
}

}  // namespace firn::meta
