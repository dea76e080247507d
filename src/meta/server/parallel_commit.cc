// The one-round commit of TransactionCoordinator.
//
// All shards, this one included, take their intents at the same time, and none waits for another intent. This shard's
// intent is "staged": it lists the other shards. The client gets its reply as soon as every intent is durable and every
// check has passed, and the decision is logged afterwards. A later leader that finds the staged intent asks the other
// shards, and commits exactly if all of them have theirs. See journal/transactions.md.
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "common/retry_delays.h"
#include "meta/server/transaction_coordinator.h"
#include "meta/txn/methods.h"

namespace firn::meta {
namespace {

// Creating a directory needs its FID first, and moving one needs the move lock. A link can be refused without meeting
// the intents of an earlier attempt, on a full disk.
bool IsFileRemovalOrRename(const Steps& steps) {
  return std::ranges::any_of(steps, &pb::Step::has_change_links) &&
         std::ranges::none_of(steps, [](const pb::Step& step) {
           return step.change_links().delta() > 0 || step.change_links().type() == S_IFDIR;
         });
}

// Adds the intents in `votes` to `decision`. Returns whether every shard has one and all checks have passed.
bool CountVotes(SnapshotTable& snapshots, const std::vector<Result<pb::PrepareResponse>>& votes,
                pb::CheckResults check_results, pb::Decision& decision) {
  for (const Result<pb::PrepareResponse>& vote : votes) {
    if (!vote.ok()) continue;
    snapshots.HandleMessage(*vote);
    *decision.add_intents() = vote->intent();
    check_results.MergeFrom(vote->check_results());
  }
  return std::cmp_equal(decision.intents_size(), votes.size()) && GetFinalError(check_results) == pb::OK;
}

}  // namespace

Task<bool> TransactionCoordinator::TryParallelCommit(const pb::Command& command, Transaction& attempt) {
  const pb::MutateCommand& mutate = command.mutate();
  if (mutate.check_results().error() != pb::OK || !IsFileRemovalOrRename(mutate.steps())) co_return false;

  const UndecidedTransaction transaction(*this);
  pb::PrepareRequest common = MakePrepareRequest(transaction.GetId(), command);
  common.set_no_wait(true);
  std::map<ShardId, pb::PrepareRequest> prepares;
  for (const pb::Step& step : mutate.steps()) {
    *prepares.try_emplace(GetStepShard(step), common).first->second.add_steps() = step;
  }
  if (!prepares.contains(core_.GetShardId())) co_return false;  // See ReadRenameTarget.
  pb::Command own_prepare;
  if (command.has_deadline_ns()) own_prepare.set_deadline_ns(command.deadline_ns());
  if (command.has_caller_time_ns()) own_prepare.set_caller_time_ns(command.caller_time_ns());
  *own_prepare.mutable_prepare() = std::move(prepares.extract(core_.GetShardId()).mapped());
  pb::Staging& staging = *own_prepare.mutable_prepare()->mutable_staging();
  staging.set_session_id(mutate.session_id());
  staging.set_lowest_live_request_id(mutate.lowest_live_request_id());

  std::vector<Task<Result<pb::PrepareResponse>>> requests;
  for (auto& [shard, prepare] : prepares) {
    staging.add_shards(shard);
    requests.push_back(RequestVote(shard, std::move(prepare), GetCallerDeadline(command), attempt.deadline));
  }
  requests.push_back(PrepareIntent(core_, own_prepare));
  std::vector<Result<pb::PrepareResponse>> votes = co_await WhenAll(std::move(requests));
  const Result<pb::PrepareResponse> own_vote = std::move(votes.back());
  votes.pop_back();
  for (const Result<pb::PrepareResponse>& vote : votes) {
    if (vote.ok()) attempt.RecordConflict(*vote);
  }

  pb::Decision decision;
  *decision.mutable_transaction() = transaction.GetId();
  const bool has_passed =
      CountVotes(core_.GetSnapshots(), votes, own_vote.ok() ? own_vote->check_results() : pb::CheckResults(), decision);
  if (!own_vote.ok()) {
    Abort(decision);
    co_return false;
  }
  // The read lease shows that no later leader has yet asked the other shards, and found an intent missing.
  // A vote after the caller's deadline may be from a shard that has since shown the caller the old state.
  if (has_passed && !attempt.IsOvertaken(command) && GetNow() < GetCallerDeadline(command) &&
      (co_await core_.ConfirmLeadership()).ok()) {
    tasks_.Spawn(FinishParallelCommit(own_vote->intent().index(), std::move(decision), /*commit=*/true));
    co_return true;
  }
  co_await FinishParallelCommit(own_vote->intent().index(), std::move(decision), /*commit=*/false);
  co_return false;
}

Task<Result<pb::PrepareResponse>> TransactionCoordinator::RequestVote(ShardId shard, pb::PrepareRequest prepare,
                                                                      TimePoint caller_deadline, TimePoint deadline) {
  LeaderClock& clock = participant_clocks_[shard];
  // The first rejection may be for an old sample of the clock.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (caller_deadline != kNoDeadline) *prepare.mutable_deadline() = clock.ConvertTime(caller_deadline);
    Result<pb::PrepareResponse> vote = co_await core_.GetRouter().Call(shard, methods::kPrepare, prepare, deadline);
    FIRN_CO_RETURN_IF_ERROR(vote);
    clock.AddSample(vote->leader_time());
    if (!vote->is_deadline_rejected()) co_return vote;
  }
  co_return Status(pb::UNAVAILABLE, "the request's deadline has passed");
}

// Until the staged intent has ended, a later leader may commit it. So the other intents must stay, and the client must
// not hear that nothing changed.
Task<> TransactionCoordinator::FinishParallelCommit(uint64_t staged_index, pb::Decision decision, bool commit) {
  pb::Command command;
  command.mutable_finish_intent()->set_index(staged_index);
  command.mutable_finish_intent()->set_commit(commit);
  decision.set_coordinator_index(staged_index);
  if (commit) *command.mutable_finish_intent()->mutable_decision() = decision;
  while (!(co_await core_.Propose(command, kNoDeadline)).ok()) co_await Sleep(kLeaderRetryDelay);
  if (commit) {
    tasks_.Spawn(Commit(std::move(decision), nullptr));
  } else {
    Abort(decision);
  }
}

Task<> TransactionCoordinator::RecoverStagedIntent(uint64_t index, pb::PrepareRequest staged) {
  pb::PrepareRequest query;
  *query.mutable_transaction() = staged.transaction();
  std::vector<Result<pb::PrepareResponse>> votes;
  for (const ShardId shard : staged.staging().shards()) {
    while (true) {
      Result<pb::PrepareResponse> vote =
          co_await core_.GetRouter().Call(shard, methods::kFindIntent, query, GetNow() + kRequestTimeout);
      if (vote.ok() || vote.code() == pb::NOT_FOUND) {
        votes.push_back(std::move(vote));
        break;
      }
      co_await Sleep(kLeaderRetryDelay);
    }
  }
  pb::Decision decision;
  *decision.mutable_transaction() = staged.transaction();
  const bool has_passed = CountVotes(core_.GetSnapshots(), votes, staged.check_results(), decision);
  co_await FinishParallelCommit(index, std::move(decision), has_passed);
}

}  // namespace firn::meta
