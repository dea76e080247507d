// Ends the transactions that are open on halted shards, by the rules of TransactionCoordinator. Otherwise an intent
// could commit or abort after the names have been repaired.
#include <algorithm>

#include "backup/reconcile.h"
#include "meta/namespace/steps.h"

namespace firn::backup {
namespace {

using Statuses = Context::Statuses;

bool IsSameTransaction(const pb::TransactionId& first, const pb::TransactionId& second) {
  return first.shard() == second.shard() && first.term() == second.term() && first.sequence() == second.sequence();
}

// A staged intent commits if each participant has its intent, and all checks have passed.
pb::FinishIntent DecideStagedIntent(const Statuses& statuses, uint64_t index, const pb::PrepareRequest& staged) {
  pb::Decision decision;
  *decision.mutable_transaction() = staged.transaction();
  decision.set_coordinator_index(index);
  pb::CheckResults check_results = staged.check_results();
  for (const ShardId shard : staged.staging().shards()) {
    for (const auto& [vote_index, vote] : statuses.at(shard).intents()) {
      if (!IsSameTransaction(vote.transaction(), staged.transaction())) continue;
      pb::IntentId& intent = *decision.add_intents();
      intent.set_shard(shard);
      intent.set_index(vote_index);
      check_results.MergeFrom(vote.check_results());
      break;
    }
  }
  pb::FinishIntent finish;
  finish.set_index(index);
  finish.set_commit(decision.intents_size() == staged.staging().shards_size() &&
                    meta::GetFinalError(check_results) == pb::OK);
  if (finish.commit()) *finish.mutable_decision() = std::move(decision);
  return finish;
}

// Any other intent commits if a decision names it.
pb::FinishIntent DecideIntent(const Statuses& statuses, ShardId shard, uint64_t index,
                              const pb::PrepareRequest& intent) {
  const auto is_this_intent = [&](const pb::IntentId& id) { return id.shard() == shard && id.index() == index; };
  pb::FinishIntent finish;
  finish.set_index(index);
  for (const pb::Decision& decision : statuses.at(intent.transaction().shard()).decisions()) {
    if (IsSameTransaction(decision.transaction(), intent.transaction()) &&
        std::ranges::any_of(decision.intents(), is_this_intent)) {
      finish.set_commit(true);
      *finish.mutable_coordinator_decision() = decision;
    }
  }
  return finish;
}

}  // namespace

Task<Status> FinishTransactions(RecoveryRun& run) {
  pb::RecoveryStatusRequest request;
  request.set_includes_transactions(true);
  // The staged intents come first, because their commits store decisions.
  for (const bool is_staged : {true, false}) {
    const Result<Statuses> statuses = co_await run.GetContext().FetchStatuses(request);
    FIRN_CO_RETURN_IF_ERROR(statuses);
    for (const auto& [shard, status] : *statuses) {
      pb::RecoveryCommand::Reconcile command;
      for (const auto& [index, intent] : status.intents()) {
        if (intent.has_staging() != is_staged) continue;
        const pb::FinishIntent finish =
            is_staged ? DecideStagedIntent(*statuses, index, intent) : DecideIntent(*statuses, shard, index, intent);
        command.add_finished_intents(finish.SerializeAsString());
      }
      if (!command.finished_intents().empty())
        FIRN_CO_RETURN_IF_ERROR(co_await run.Reconcile(shard, std::move(command)));
    }
  }
  co_return Status();
}

}  // namespace firn::backup
