#include "meta/server/transaction_coordinator.h"

#include <algorithm>
#include <map>

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"
#include "meta/namespace/partition_steps.h"
#include "meta/namespace/step_changes.h"
#include "meta/state/change_log.h"
#include "meta/state/deletions.h"
#include "meta/txn/methods.h"

namespace firn::meta {
namespace {

// Long enough for a participant's failover or a dead client's lease. Short enough that the intents of a transaction
// that cannot finish do not use up the timeouts of the requests behind them.
constexpr Duration kTransactionTimeout = kRequestTimeout / 2;
constexpr Duration kForgetInterval = 100ms;

}  // namespace

TransactionCoordinator::TransactionCoordinator(LeaderCore& core) : core_(core) {
  std::vector<pb::Decision> decisions;
  core_.GetState().ScanPrefix(MakeKey(Table::kDecision), [&](std::string_view /*key*/, std::string_view value) {
    decisions.push_back(ParseStored<pb::Decision>(value));
    return true;
  });
  for (pb::Decision& decision : decisions) tasks_.Spawn(Commit(std::move(decision), nullptr));
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
    if (intent.has_staging()) tasks_.Spawn(RecoverStagedIntent(index, intent));
  }
  tasks_.Spawn(ForgetDecisions());
}

TransactionCoordinator::UndecidedTransaction::UndecidedTransaction(TransactionCoordinator& owner) : owner_(owner) {
  id_.set_shard(owner.core_.GetShardId());
  id_.set_term(owner.core_.GetTerm());
  id_.set_sequence(++owner.last_sequence_);
  owner.undecided_sequences_.insert(id_.sequence());
}

pb::PrepareRequest TransactionCoordinator::MakePrepareRequest(const pb::TransactionId& id,
                                                              const pb::Command& command) const {
  pb::PrepareRequest prepare;
  *prepare.mutable_transaction() = id;
  *prepare.mutable_caller() = command.mutate().caller();
  *prepare.mutable_origin() = core_.GetRequester(command).origin;
  *prepare.mutable_check_results() = command.mutate().check_results();
  prepare.set_logs_changes(IsChangeLogEnabled(core_.GetState()));
  return prepare;
}

bool TransactionCoordinator::NeedsTransaction(const Steps& steps) const {
  return std::ranges::any_of(steps, [this](const pb::Step& step) {
    return GetStepShard(step) != core_.GetShardId() || IsDirectoryMove(step);
  });
}

Task<Result<LeaderCore::Applied>> TransactionCoordinator::Run(pb::Command& command, const pb::MoveTicket& ticket) {
  pb::MutateCommand& mutate = *command.mutable_mutate();
  Transaction transaction{.deadline = GetNow() + kTransactionTimeout};
  if (IsChangeLogEnabled(core_.GetState()))
    DescribeChanges(core_.GetStoredSessions().GetChangeAuthor(mutate), *mutate.mutable_steps());
  if (!core_.IsOvertaken(command) && co_await TryParallelCommit(command, transaction)) co_return LeaderCore::Applied();
  if (transaction.IsOvertaken(command) || core_.IsOvertaken(command)) co_return MakeOvertakenStatus();

  const UndecidedTransaction undecided(*this);
  *transaction.decision.mutable_transaction() = undecided.GetId();
  transaction.prepare = MakePrepareRequest(undecided.GetId(), command);
  Status prepared = co_await PrepareDirectoryMove(transaction, mutate.steps(), ticket);
  if (prepared.ok()) prepared = co_await PrepareRemoteSteps(transaction, *mutate.mutable_steps());
  Result<LeaderCore::Applied> applied = pb::UNAVAILABLE;
  if (prepared.ok() && transaction.IsOvertaken(command)) {
    applied = MakeOvertakenStatus();
  } else if (prepared.ok()) {
    *mutate.mutable_check_results() = transaction.prepare.check_results();
    transaction.decision.set_coordinator_index(core_.GetAppliedIndex() + 1);
    if (mutate.check_results().has_removals()) {
      pb::PartitionRemovals& removals = *transaction.decision.mutable_removals() = mutate.check_results().removals();
      for (const pb::Step& step : mutate.steps()) AddPartitionRemoval(core_.GetState(), step, GetWallTime(), removals);
    }
    for (pb::Step& step : *mutate.mutable_steps()) SetNameSequence(transaction.decision, step);
    *mutate.mutable_decision() = transaction.decision;
    applied = co_await core_.Propose(command, transaction.deadline);
  } else if (prepared.code() == pb::ENTRY_CHANGED) {
    mutate.set_error(pb::ENTRY_CHANGED);
    mutate.clear_steps();
    applied = co_await core_.Propose(command, transaction.deadline);
  } else {
    applied = Status(pb::UNAVAILABLE, prepared.message());
  }
  // The next loop check reads the new parent, or waits for the intent that sets it.
  ReleaseMoveLock(transaction, /*expects_retry=*/false);

  if (applied.ok() && applied->result.error() == pb::OK && !applied->result.is_replay()) {
    tasks_.Spawn(Commit(transaction.decision, applied->change));
  } else {
    Abort(transaction.decision);
  }
  co_return applied;
}

Task<Status> TransactionCoordinator::PrepareRemoteSteps(Transaction& transaction, Steps& steps) {
  std::map<ShardId, Steps> steps_by_shard;
  for (pb::Step& step : steps) {
    Steps& shard_steps = steps_by_shard[GetStepShard(step)];
    *shard_steps.Add() = std::move(step);
  }
  steps = std::move(steps_by_shard[core_.GetShardId()]);
  steps_by_shard.erase(core_.GetShardId());
  for (auto& [shard, remote_steps] : steps_by_shard) {
    FIRN_CO_RETURN_IF_ERROR(co_await Prepare(transaction, shard, std::move(remote_steps)));
  }
  co_return Status();
}

Task<Status> TransactionCoordinator::Prepare(Transaction& transaction, ShardId shard, Steps steps) {
  *transaction.prepare.mutable_steps() = std::move(steps);
  transaction.prepare.set_part(transaction.decision.intents_size() + (transaction.move_lock ? 1 : 0));
  Result<pb::PrepareResponse> response =
      co_await core_.GetRouter().Call(shard, methods::kPrepare, transaction.prepare, transaction.deadline);
  if (!response.ok() && unreachable_shards_.insert(shard).second) {
    tasks_.Spawn(ProbeUnreachableShard(shard));
  }
  FIRN_CO_RETURN_IF_ERROR(response);
  core_.GetSnapshots().HandleMessage(*response);
  transaction.RecordConflict(*response);
  *transaction.decision.add_intents() = response->intent();
  *transaction.prepare.mutable_check_results() = std::move(*response->mutable_check_results());
  co_return Status();
}

Task<> TransactionCoordinator::ProbeUnreachableShard(ShardId shard) {
  pb::GetInodeRequest request;
  request.set_fid(MakeFid(shard, 0));  // No inode has this FID.
  while ((co_await core_.GetRouter().Call(shard, methods::kGetInode, request, GetNow() + kTransactionTimeout)).code() !=
         pb::STALE) {
    co_await Sleep(kBackgroundRetryDelay);
  }
  unreachable_shards_.erase(shard);
}

Task<> TransactionCoordinator::Commit(pb::Decision decision, std::shared_ptr<PendingChange> change) {
  co_await core_.GetSessions().WaitForGracePeriod();
  co_await PendingChange::WaitUntilVisible(std::move(change));
  TaskScope commits;
  for (const pb::IntentId& intent : decision.intents()) commits.Spawn(FinishIntent(intent, &decision));
  co_await commits.WaitUntilAtMost(0);
  *finished_transactions_.add_transactions() = decision.transaction();
  transaction_finished_.NotifyAll();
}

void TransactionCoordinator::Abort(const pb::Decision& decision) {
  for (const pb::IntentId& intent : decision.intents()) tasks_.Spawn(FinishIntent(intent, nullptr));
}

// A commit is repeated until it succeeds. An abort that gets lost is made up for when the participant calls Resolve.
Task<> TransactionCoordinator::FinishIntent(pb::IntentId intent, const pb::Decision* decision, bool expects_retry) {
  const bool commit = decision != nullptr;
  pb::FinishIntent request;
  request.set_index(intent.index());
  request.set_commit(commit);
  if (commit) *request.mutable_coordinator_decision() = *decision;
  request.set_expects_retry(expects_retry);
  core_.GetSnapshots().MarkMessage(request);
  while (true) {
    const Result<pb::Empty> response =
        co_await core_.GetRouter().Call(intent.shard(), methods::kFinishIntent, request, GetNow() + kRequestTimeout);
    if (response.ok() || !commit) co_return;
    co_await Sleep(kForgetInterval);
  }
}

Task<> TransactionCoordinator::ForgetDecisions() {
  while (true) {
    if (finished_transactions_.transactions().empty()) co_await transaction_finished_.Wait();
    co_await Sleep(kForgetInterval);
    if (core_.GetSnapshots().IsSnapshotPending()) continue;
    pb::Command command;
    command.mutable_forget_decisions()->Swap(&finished_transactions_);
    if (!(co_await core_.Execute(command)).ok()) finished_transactions_.MergeFrom(command.forget_decisions());
  }
}

// Only this term's leader proposes this term's decisions, and all earlier terms have been applied. So a transaction
// that is neither undecided here, staged nor recorded can never commit, or has been committed everywhere.
Task<Result<pb::ResolveResponse>> TransactionCoordinator::Resolve(const CallContext& /*context*/,
                                                                  const pb::ResolveRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  const pb::TransactionId& id = request.transaction();
  pb::ResolveResponse response;
  if (const auto decision = core_.GetState().GetRecord<pb::Decision>(MakeDecisionKey(id))) {
    response.set_is_aborted(std::ranges::none_of(decision->intents(), [&](const pb::IntentId& intent) {
      return intent.shard() == request.intent().shard() && intent.index() == request.intent().index();
    }));
  } else {
    pb::PrepareRequest staged;
    *staged.mutable_transaction() = id;
    const uint64_t own_intent = core_.GetIntents().FindDuplicate(staged);
    const bool is_staged = own_intent != 0 && core_.GetIntents().GetIntents().at(own_intent).has_staging();
    const bool is_undecided = id.term() == core_.GetTerm() && undecided_sequences_.contains(id.sequence());
    response.set_is_aborted(!is_staged && !is_undecided);
  }
  core_.GetSnapshots().MarkMessage(response);
  co_return response;
}

}  // namespace firn::meta
