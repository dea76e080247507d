#include "meta/server/transaction_participant.h"

#include <algorithm>

#include "meta/state/lease_keys.h"
#include "meta/txn/methods.h"

namespace firn::meta {
namespace {

// An intent that something waits for is resolved in each round, and any other less often.
constexpr Duration kResolveInterval = 50ms;
constexpr uint64_t kRoundsPerFullResolve = 4;
constexpr Duration kOneRoundPrepareTimeout = 2s;

}  // namespace

Task<Result<pb::PrepareResponse>> PrepareIntent(LeaderCore& core, pb::Command& command) {
  const bool no_wait = command.prepare().no_wait();
  co_await core.YieldToIntentWaiters(command.prepare().steps());
  Result<LeaderCore::Applied> applied =
      co_await core.Propose(command, GetNow() + (no_wait ? 0s : ShardRouter::kDefaultAttemptTimeout));
  if (!applied.ok()) co_return no_wait&& applied.code() == pb::UNAVAILABLE ? Status(pb::BUSY) : applied.status();
  if (applied->result.is_replay()) co_return pb::ALREADY_EXISTS;
  co_await core.GetSessions().WaitForGracePeriod();
  co_await PendingChange::WaitUntilVisible(applied->change);
  core.GetSnapshots().MarkMessage(*applied->result.mutable_prepare());
  co_return std::move(*applied->result.mutable_prepare());
}

TransactionParticipant::TransactionParticipant(LeaderCore& core) : core_(core), move_lock_queue_(core) {
  tasks_.Spawn(ResolveOldIntents());
}

Task<Result<pb::PrepareResponse>> TransactionParticipant::Prepare(const CallContext& /*context*/,
                                                                  pb::PrepareRequest& request) {
  if (request.has_deadline() && core_.HasPassed(request.deadline())) {
    pb::PrepareResponse rejection;
    rejection.set_is_deadline_rejected(true);
    *rejection.mutable_leader_time() = core_.GetLeaderTime();
    co_return rejection;
  }
  const int64_t caller_deadline_ns = request.has_deadline() ? request.deadline().time_ns() : INT64_MAX;
  request.clear_deadline();
  core_.RevokeEarly(request.steps(), {.origin = request.origin()});
  pb::Command command;
  *command.mutable_prepare() = std::move(request);
  // A later leader of the coordinator commits a one-round transaction if it finds this intent, whenever it was applied.
  // With a deadline, reads wait for an entry that is slow to commit.
  if (command.prepare().no_wait()) {
    command.set_deadline_ns(
        std::min(caller_deadline_ns, (GetNow() + kOneRoundPrepareTimeout).time_since_epoch().count()));
  }
  if (MoveLockQueue::IsMoveLock(command.prepare())) co_return co_await move_lock_queue_.Acquire(command);
  Result<pb::PrepareResponse> response = co_await PrepareIntent(core_, command);
  FIRN_CO_RETURN_IF_ERROR(response);
  if (const TimePoint time = core_.FindLatestConflict(command, GetNow() - kRequestTimeout); time != TimePoint::min())
    response->set_conflict_age_ns((GetNow() - time).count());
  *response->mutable_leader_time() = core_.GetLeaderTime();
  co_return response;
}

Task<Result<pb::PrepareResponse>> TransactionParticipant::FindIntent(const CallContext& /*context*/,
                                                                     const pb::PrepareRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitUntilReadsCanBeServed());
  const uint64_t index = core_.GetIntents().FindDuplicate(request);
  if (index == 0) co_return pb::NOT_FOUND;
  const pb::PrepareRequest& intent = core_.GetIntents().GetIntents().at(index);
  pb::PrepareResponse response;
  response.mutable_intent()->set_shard(core_.GetShardId());
  response.mutable_intent()->set_index(index);
  *response.mutable_check_results() = intent.check_results();
  std::vector<pb::Lease> leases;
  for (const pb::Step& step : intent.steps()) AppendChangedLeases(step, leases);
  for (const pb::Lease& lease : leases) co_await core_.WaitForRevocations(lease);
  core_.GetSnapshots().MarkMessage(response);
  co_return response;
}

Task<Result<pb::Empty>> TransactionParticipant::Finish(const CallContext& /*context*/,
                                                       const pb::FinishIntent& request) {
  core_.GetSnapshots().HandleMessage(request);
  pb::Command command;
  *command.mutable_finish_intent() = request;
  move_lock_queue_.HandleFinish(request);
  FIRN_CO_RETURN_IF_ERROR(co_await core_.Execute(std::move(command)));
  co_return pb::Empty();
}

Task<Result<pb::GetParentResponse>> TransactionParticipant::GetParent(const CallContext& /*context*/,
                                                                      const pb::GetParentRequest& request) {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  for (bool has_waited = false;; has_waited = true) {
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitUntilReadsCanBeServed());
    const uint64_t intent = core_.GetIntents().FindInodeLock(request.directory());
    if (intent == 0) break;
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(intent, deadline, has_waited));
  }
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(request.directory());
  pb::GetParentResponse response;
  // A backup must not have the caller's move without the one that has set this parent.
  core_.GetSnapshots().MarkMessage(response);
  co_await core_.WaitForRevocations(MakeInodeLease(request.directory(), kStatBits));
  if (!inode) co_return pb::STALE;
  response.set_parent(inode->attributes().parent());
  co_return response;
}

Task<> TransactionParticipant::ResolveOldIntents() {
  for (uint64_t round = 1;; ++round) {
    co_await core_.WaitUntilAnyIntentExists();
    const uint64_t last_old_index = core_.GetAppliedIndex();
    co_await Sleep(kResolveInterval);
    for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
      if (index > last_old_index) break;
      const bool is_urgent = core_.IsIntentAwaited(index) || MoveLockQueue::IsMoveLock(intent);
      if (!is_urgent && round % kRoundsPerFullResolve != 0) continue;
      if (resolving_intents_.insert(index).second) tasks_.Spawn(Resolve(index, intent.transaction()));
    }
  }
}

Task<> TransactionParticipant::Resolve(uint64_t index, pb::TransactionId transaction) {
  pb::ResolveRequest request;
  *request.mutable_transaction() = transaction;
  request.mutable_intent()->set_shard(core_.GetShardId());
  request.mutable_intent()->set_index(index);
  const Result<pb::ResolveResponse> response =
      co_await core_.GetRouter().Call(transaction.shard(), methods::kResolve, request, GetNow() + kRequestTimeout);
  if (response.ok() && response->is_aborted()) {
    core_.GetSnapshots().HandleMessage(*response);
    pb::FinishIntent abort;
    abort.set_index(index);
    (void)co_await Finish({}, abort);  // After a failure the next round asks again.
  }
  resolving_intents_.erase(index);
}

}  // namespace firn::meta
