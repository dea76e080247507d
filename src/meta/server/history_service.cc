#include "meta/server/history_service.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/retry_delays.h"
#include "meta/server/unread_backends.h"
#include "meta/state/history.h"

namespace firn::meta {
namespace {

// How long a cold start waits for the other storage nodes once one has reported. A later report still halts the shard.
constexpr Duration kReportTimeout = 2s;
// For the clients whose sessions are newer than the disks. It includes their reconnect backoff.
constexpr Duration kClientReportTimeout = 1500ms;
// For the clients of the stored sessions, which may be dead. The others' calls wait; see Caller::cold_start_deadline.
constexpr Duration kSessionReportTimeout = kRequestTimeout - 3s;

}  // namespace

HistoryService::HistoryService(LeaderCore& core, uint64_t predecessor_term) : core_(core) {
  // A predecessor that logged no branch may have been elected in a cold start.
  const bool is_cold =
      predecessor_term == 0 || GetTermOffset(core.GetState()) + predecessor_term != GetHistory().branch_term();
  // A shard that is being added has nothing to lose, and must not make its first calls wait for a silent node.
  const bool is_added =
      GetHistory().branch_term() == 0 && core.GetShardId() > core.GetRouter().GetMap().open_shard_count();
  tasks_.Spawn(RunStart(is_cold && !is_added));
}

Task<Status> HistoryService::Execute(pb::HistoryCommand history_command) {
  pb::Command command;
  *command.mutable_history() = std::move(history_command);
  FIRN_CO_RETURN_IF_ERROR(co_await core_.Execute(std::move(command)));
  history_changed_.NotifyAll();
  session_reported_.NotifyAll();
  core_.GetWitness().EndPolls();
  co_return Status();
}

Task<> HistoryService::RunStart(bool is_cold) {
  const bool had_branch = GetHistory().branch_term() != 0;
  if (is_cold && !had_branch) co_await WaitForBackends();
  pb::HistoryCommand command;
  command.mutable_begin_branch()->set_branch(branch_);
  command.mutable_begin_branch()->set_term(core_.GetTerm());
  command.mutable_begin_branch()->set_is_cold(is_cold);
  while (true) {
    // After a failover, other entries need only follow this one in the log. A refused proposal does not suspend.
    core_.SetHasBranch(!is_cold);
    if ((co_await Execute(command)).ok()) break;
    core_.SetHasBranch(false);
    co_await Sleep(kLeaderRetryDelay);
  }
  core_.SetHasBranch(true);
  if (!GetHistory().conflicts().empty()) spdlog::error("{}", core_.CheckHistory().message());
  if (!GetHistory().is_unverified()) co_return;
  const TimePoint start_time = GetNow();
  co_await WaitForReports();
  has_node_reports_ = true;
  if (had_branch) co_await SleepUntil(start_time + kClientReportTimeout);
  co_await WaitForSessions(start_time + kSessionReportTimeout);
  command.set_finish_verification(true);
  while (!(co_await Execute(command)).ok()) co_await Sleep(kLeaderRetryDelay);
}

// This precedes the first branch, so that a successor waits too. A conflict ends it, so that a recovery can start.
Task<> HistoryService::WaitForBackends() {
  are_claims_incomplete_ = true;
  for (TimePoint warning_time = GetNow() + kRequestTimeout; are_claims_incomplete_;) {
    const NodeId node = co_await FindNodeWithUnreadBackend(core_);
    if (node == 0) break;
    if (GetNow() >= warning_time) {
      spdlog::warn("shard {} is empty, and waits until node {} has read its back end", core_.GetShardId(), node);
      warning_time = kNoDeadline;
    }
    co_await Sleep(kForegroundRetryDelay);
  }
  are_claims_incomplete_ = false;
}

NodeId HistoryService::FindUnreportedNode() const {
  for (const NodeId node : GetStorageNodes(core_.GetRouter().GetMap())) {
    if (!reported_nodes_.contains(node)) return node;
  }
  return 0;
}

bool HistoryService::IsWaitingForClients() const {
  return has_node_reports_ && GetHistory().is_unverified() && !IsHalted(core_.GetState());
}

Task<> HistoryService::WaitForReports() {
  TimePoint deadline = kNoDeadline;
  while (GetNow() < deadline && FindUnreportedNode() != 0) {
    if (!reported_nodes_.empty()) deadline = std::min(deadline, GetNow() + kReportTimeout);
    co_await node_reported_.Wait(deadline);
  }
}

// Ends at a halt, so that a recovery need not wait.
Task<> HistoryService::WaitForSessions(TimePoint deadline) {
  const auto has_reported = [this](const auto& session) { return reported_sessions_.contains(session.first); };
  while (!IsHalted(core_.GetState()) && !std::ranges::all_of(core_.GetStoredSessions().GetSessions(), has_reported)) {
    if (co_await session_reported_.Wait(deadline)) continue;
    spdlog::warn("shard {}: the cold start ends although some clients have not reported", core_.GetShardId());
    break;
  }
}

Task<Status> HistoryService::WaitForBranch() {
  const TimePoint deadline = GetNow() + kLongPollDuration;
  while (GetHistory().position().branch() != branch_) {
    if (!co_await history_changed_.Wait(deadline)) co_return Status(pb::UNAVAILABLE, "the term has no branch yet");
  }
  co_return co_await core_.ConfirmLeadership();
}

Task<Status> HistoryService::RecordClaim(NodeId node, const pb::HistoryClaim& claim) {
  const auto& conflicts = GetHistory().conflicts();
  const auto conflict = std::ranges::find(conflicts, node, &pb::HistoryConflict::node);
  const bool is_known = conflict != conflicts.end();
  // A claim is judged once, because the log of a halted shard still grows with each election.
  if (is_known && conflict->claim().SerializeAsString() == claim.SerializeAsString()) co_return Status();
  pb::HistoryCommand command;
  if (IsConflicting(core_.GetState(), core_.GetAppliedIndex(), claim)) {
    command.mutable_add_conflict()->set_node(node);
    *command.mutable_add_conflict()->mutable_claim() = claim;
    FIRN_CO_RETURN_IF_ERROR(co_await Execute(command));
    spdlog::error("{}", core_.CheckHistory().message());
  } else if (is_known) {
    command.set_remove_conflict(node);
    FIRN_CO_RETURN_IF_ERROR(co_await Execute(command));
    spdlog::warn("shard {}: node {} no longer contradicts the history", core_.GetShardId(), node);
  }
  co_return Status();
}

Task<Result<pb::FollowHistoryResponse>> HistoryService::Follow(const CallContext& context,
                                                               const pb::HistoryClaim& claim) {
  if (are_claims_incomplete_ && !IsConflicting(core_.GetState(), core_.GetAppliedIndex(), claim))
    co_return Status(pb::UNAVAILABLE, "the archive nodes have not read their back ends");
  are_claims_incomplete_ = false;
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForBranch());
  FIRN_CO_RETURN_IF_ERROR(co_await RecordClaim(context.node, claim));
  if (reported_nodes_.insert(context.node).second) node_reported_.NotifyAll();
  if (ContainsPosition(core_.GetState(), claim.position())) core_.GetWitness().RecordClaim(context.node, claim);
  const TimePoint deadline = GetNow() + kLongPollDuration;
  if (!core_.CheckHistory().ok()) {
    co_await history_changed_.Wait(deadline);
  } else if (claim.position().branch() == branch_) {
    co_await core_.GetWitness().HoldPoll(context.node, deadline);
  }
  pb::FollowHistoryResponse response;
  if (const Status status = core_.CheckHistory(); status.ok()) {
    *response.mutable_position() = GetHistory().position();
    response.set_is_continuous(claim.has_position() && ContainsPosition(core_.GetState(), claim.position()));
  } else if (!GetHistory().conflicts().empty()) {
    response.set_conflict(status.message());
  }
  co_return response;
}

Task<Status> HistoryService::RecordClientPosition(const pb::HistoryPosition& position) {
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForBranch());
  pb::HistoryClaim claim;
  *claim.mutable_position() = position;
  // One conflict stands for all clients, and none takes it back.
  if (IsConflicting(core_.GetState(), core_.GetAppliedIndex(), claim) &&
      std::ranges::count(GetHistory().conflicts(), NodeId{0}, &pb::HistoryConflict::node) == 0) {
    FIRN_CO_RETURN_IF_ERROR(co_await RecordClaim(0, claim));
  }
  co_return Status();
}

Task<Result<pb::Empty>> HistoryService::ReportSession(const CallContext& /*context*/, const pb::SessionReport& report) {
  FIRN_CO_RETURN_IF_ERROR(co_await RecordClientPosition(report.position()));
  if (GetHistory().is_unverified() && core_.GetSessions().HasSession(report.session_id())) {
    reported_sessions_.insert(report.session_id());
    session_reported_.NotifyAll();
  }
  co_return pb::Empty();
}

Task<Result<pb::ReportPositionResponse>> HistoryService::ReportPosition(const CallContext& /*context*/,
                                                                        const pb::HistoryPosition& position) {
  FIRN_CO_RETURN_IF_ERROR(co_await RecordClientPosition(position));
  const auto is_settled = [&] {
    return position.generation() < GetHistory().position().generation() ||
           (ContainsPosition(core_.GetState(), position) &&
            position.change_count() <= core_.GetWitness().GetSyncedCount());
  };
  if (!is_settled()) co_await Sleep(kLongPollDuration);
  pb::ReportPositionResponse response;
  response.set_is_settled(is_settled());
  co_return response;
}

}  // namespace firn::meta
