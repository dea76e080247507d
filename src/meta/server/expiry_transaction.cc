// The transaction that deletes unused files. The shard of their inodes coordinates it, because the final check needs
// their handles and their times, and is part of the log entry that decides. See journal/classes.md.
#include <absl/cleanup/cleanup.h>

#include "meta/namespace/step_changes.h"
#include "meta/server/transaction_coordinator.h"
#include "meta/state/change_log.h"
#include "meta/state/deletions.h"

namespace firn::meta {
namespace {

constexpr Duration kExpiryTimeout = MoveLockQueue::kExclusiveDuration;
constexpr ChangeAuthor kExpiryAuthor{.client = "expiry"};

}  // namespace

Task<Status> TransactionCoordinator::ExpireFiles(pb::ClassCommand::Expiry expiry,
                                                 Function<Task<Status>()> verify_directories) {
  if (!core_.GetSessions().AreHandlesKnown() || core_.IsDisputed()) co_return pb::UNAVAILABLE;
  const UndecidedTransaction undecided(*this);
  Transaction transaction{.prepare = MakePrepareRequest(undecided.GetId(), {}), .deadline = GetNow() + kExpiryTimeout};
  *transaction.decision.mutable_transaction() = undecided.GetId();
  const Result<LeaderCore::Applied> applied =
      co_await PrepareAndProposeExpiry(transaction, std::move(expiry), std::move(verify_directories));
  ReleaseMoveLock(transaction, /*expects_retry=*/false);
  const Status status = applied.ok() ? Status(applied->result.error()) : applied.status();
  if (!status.ok()) {
    Abort(transaction.decision);
  } else if (!transaction.decision.intents().empty()) {
    tasks_.Spawn(Commit(transaction.decision, applied->change));
  }
  co_return status;
}

Task<Result<LeaderCore::Applied>> TransactionCoordinator::PrepareAndProposeExpiry(
    Transaction& transaction, pb::ClassCommand::Expiry expiry, Function<Task<Status>()> verify_directories) {
  // The root takes its class along when it moves.
  pb::Step::LockDirectoryMoves lock;
  lock.set_directory(MakeFid(core_.GetShardId(), 0));
  for (const Fid directory : expiry.directories()) {
    if (directory != expiry.root()) lock.add_held_directories(directory);
  }
  if (!lock.held_directories().empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await AcquireMoveLock(transaction, lock, /*ticket_id=*/0, GetNow()));
    const auto is_moving = [&](Fid directory) { return transaction.moving_directories.contains(directory); };
    if (std::ranges::any_of(lock.held_directories(), is_moving)) co_return pb::BUSY;
    FIRN_CO_RETURN_IF_ERROR(co_await verify_directories());
  }

  if (IsChangeLogEnabled(core_.GetState())) DescribeChanges(kExpiryAuthor, *expiry.mutable_steps());
  FIRN_CO_RETURN_IF_ERROR(co_await PrepareRemoteSteps(transaction, *expiry.mutable_steps()));
  *expiry.mutable_check_results() = transaction.prepare.check_results();
  transaction.decision.set_coordinator_index(core_.GetAppliedIndex() + 1);
  *expiry.mutable_decision() = transaction.decision;
  std::vector<Fid> fids;
  for (pb::Step& step : *expiry.mutable_steps()) {
    SetNameSequence(transaction.decision, step);
    if (step.has_change_links()) fids.push_back(step.change_links().fid());
  }

  HandleTable& handles = core_.GetSessions().GetHandles();
  if (std::ranges::any_of(fids, [&](Fid fid) { return handles.IsOpen(fid); })) co_return pb::BUSY;
  for (const Fid fid : fids) handles.Reserve(fid);
  const absl::Cleanup unreserve = [&] {
    for (const Fid fid : fids) handles.Unreserve(fid);
  };
  pb::Command command;
  *command.mutable_classes()->mutable_expire() = std::move(expiry);
  // It may hold an intent on a higher shard, so it must not wait for one here.
  co_return co_await core_.Propose(command, GetNow());
}

}  // namespace firn::meta
