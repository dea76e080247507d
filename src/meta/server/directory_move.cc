// What TransactionCoordinator does before it prepares the move of a directory to another parent.
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "cluster/meta_methods.h"
#include "io/future.h"
#include "meta/server/pending_targets.h"
#include "meta/server/transaction_coordinator.h"
#include "meta/txn/methods.h"

namespace firn::meta {
namespace {

// Returns an entry with FID 0 if `name` is absent.
Task<Result<pb::DirectoryEntry>> FetchEntry(ShardRouter& router, const pb::Credentials& caller, Fid parent,
                                            const std::string& name, TimePoint deadline) {
  pb::LookupRequest request;
  *request.mutable_caller() = caller;
  request.set_parent(parent);
  request.set_name(name);
  const Result<pb::LookupResponse> response =
      co_await router.Call(GetShard(parent), methods::kLookup, request, deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  co_return response->entry();
}

Task<Result<Fid>> FetchParent(LeaderCore& core, Fid fid, TimePoint deadline) {
  pb::GetParentRequest request;
  request.set_directory(fid);
  const Result<pb::GetParentResponse> response =
      co_await core.GetRouter().Call(GetShard(fid), methods::kGetParent, request, deadline);
  FIRN_CO_RETURN_IF_ERROR(response);
  core.GetSnapshots().HandleMessage(*response);
  co_return response->parent();
}

// Adds `fid` and its ancestors below the root. Without the move lock they may be outdated, and even form a cycle.
Task<Status> CollectAncestors(LeaderCore& core, Fid fid, TimePoint deadline, std::set<Fid>& ancestors) {
  while (fid != kRootFid && ancestors.insert(fid).second) {
    const Result<Fid> parent = co_await FetchParent(core, fid, deadline);
    if (parent.code() == pb::STALE) break;
    FIRN_CO_RETURN_IF_ERROR(parent);
    fid = *parent;
  }
  co_return Status();
}

// Sets `result` once each shard of `steps` and of the `ancestors` of `new_parent` has answered or failed.
Task<> ReadNeededShards(LeaderCore& core, const Steps& steps, Fid new_parent, TimePoint deadline,
                        std::set<Fid>& ancestors, Future<Status> result) {
  std::vector<Task<Status>> reads;
  reads.push_back(CollectAncestors(core, new_parent, deadline, ancestors));
  std::set<ShardId> checked_shards = {kFirstShard, core.GetShardId(), GetShard(new_parent)};
  for (const pb::Step& step : steps) {
    if (const ShardId shard = GetStepShard(step); checked_shards.insert(shard).second)
      reads.push_back(CheckShardServes(core, shard, deadline));
  }
  const std::vector<Status> statuses = co_await WhenAll(std::move(reads));
  const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
  result.Set(failure == statuses.end() ? Status() : *failure);
}

}  // namespace

// Reads an inode that does not exist, so that no intent delays the answer.
Task<Status> CheckShardServes(LeaderCore& core, ShardId shard, TimePoint deadline) {
  const Result<Fid> parent = co_await FetchParent(core, MakeFid(shard, 0), deadline);
  co_return parent.code() == pb::STALE ? Status() : parent.status();
}

Task<> TransactionCoordinator::ReadRenameTarget(const pb::Credentials& caller, pb::Rename& rename) {
  const Result<pb::DirectoryEntry> entry = co_await FetchEntry(core_.GetRouter(), caller, rename.target_parent(),
                                                               rename.target().name(), GetNow() + kRequestTimeout / 2);
  if (entry.ok()) SetRenameTarget(core_.GetShardId(), *entry, rename);
}

Task<Status> TransactionCoordinator::PrepareDirectoryMove(Transaction& transaction, const Steps& steps,
                                                          const pb::MoveTicket& ticket) {
  const auto move = std::ranges::find_if(steps, IsDirectoryMove);
  if (move == steps.end()) co_return Status();
  const TimePoint call_start_time = GetNow() - std::chrono::milliseconds(ticket.age_ms());
  // With the ancestors known in advance, the loop check holds the lock for one round of reads instead of one for each.
  std::set<Fid> probable_ancestors;
  const Future<Status> prefetch_status;
  TaskScope prefetch;
  prefetch.Spawn(ReadNeededShards(core_, steps, move->change_links().new_parent(), transaction.deadline,
                                  probable_ancestors, prefetch_status));
  // All other moves would wait while this one holds the lock and waits for a shard that is out of reach. A call with a
  // ticket has had the lock before, and must ask again within its reservation.
  if (ticket.id() == 0) FIRN_CO_RETURN_IF_ERROR(co_await prefetch_status.Take());
  pb::Step::LockDirectoryMoves lock;
  lock.set_directory(move->change_links().fid());
  FIRN_CO_RETURN_IF_ERROR(co_await AcquireMoveLock(transaction, std::move(lock), ticket.id(), call_start_time));
  FIRN_CO_RETURN_IF_ERROR(co_await CheckMovedNames(transaction, steps));
  prefetch.CancelAll();
  co_return co_await CheckForLoop(transaction, move->change_links(), probable_ancestors);
}

Task<Status> TransactionCoordinator::AcquireMoveLock(Transaction& transaction, pb::Step::LockDirectoryMoves lock,
                                                     uint64_t ticket_id, TimePoint call_start_time) {
  pb::PrepareRequest request = transaction.prepare;
  *request.add_steps()->mutable_lock_directory_moves() = std::move(lock);
  request.mutable_ticket()->set_id(ticket_id);
  const auto update_age = [&] { request.mutable_ticket()->set_age_ms(ToMilliseconds(GetNow() - call_start_time)); };
  while (true) {
    const Result<pb::PrepareResponse> response = co_await core_.GetRouter().Call(
        kFirstShard, methods::kPrepare, request, transaction.deadline, ShardRouter::kDefaultAttemptTimeout, update_age);
    if (response.ok()) {
      core_.GetSnapshots().HandleMessage(*response);
      transaction.move_lock = response->intent();
      transaction.moving_directories = {response->moving_directories().begin(), response->moving_directories().end()};
      if (response->is_directory_held())
        co_return Status(pb::UNAVAILABLE, "the expiry of files below the directory is undecided");
    }
    if (response.code() != pb::BUSY || GetNow() >= transaction.deadline) co_return response.status();
  }
}

void TransactionCoordinator::ReleaseMoveLock(Transaction& transaction, bool expects_retry) {
  if (!transaction.move_lock) return;
  tasks_.Spawn(FinishIntent(*transaction.move_lock, /*decision=*/nullptr, expects_retry));
  transaction.move_lock.reset();
}

// The moves ahead in the queue have often changed these names. Two reads show that much sooner than the intents would,
// for which all later moves would wait too.
Task<Status> TransactionCoordinator::CheckMovedNames(Transaction& transaction, const Steps& steps) {
  const pb::Step::RemoveEntry& removal = std::ranges::find_if(steps, &pb::Step::has_remove_entry)->remove_entry();
  const pb::Step::AddEntry& addition = std::ranges::find_if(steps, &pb::Step::has_add_entry)->add_entry();
  const auto fetch_entry = [&](const auto& step) {
    return FetchEntry(core_.GetRouter(), transaction.prepare.caller(), step.parent(), step.entry().name(),
                      transaction.deadline);
  };
  std::vector<Task<Result<pb::DirectoryEntry>>> lookups;
  lookups.push_back(fetch_entry(removal));
  lookups.push_back(fetch_entry(addition));
  const std::vector<Result<pb::DirectoryEntry>> entries = co_await WhenAll(std::move(lookups));
  const Result<pb::DirectoryEntry>& source = entries[0];
  const Result<pb::DirectoryEntry>& target = entries[1];
  if (!source.ok() || !target.ok()) co_return Status();  // The checks of the steps choose the error.
  if (source->fid() == removal.entry().fid() && target->fid() == addition.replaced().fid()) co_return Status();
  ReleaseMoveLock(transaction, S_ISDIR(source->type()) && (target->fid() == 0 || !addition.is_exclusive()));
  co_return pb::ENTRY_CHANGED;
}

// Nothing moves below a directory that has an earlier move lock. Of the moves that would form a loop, the one with the
// last lock therefore fails: its walk reads the result of each of the others, or reaches one of their directories.
Task<Status> TransactionCoordinator::CheckForLoop(Transaction& transaction, const pb::Step::ChangeLinks& move,
                                                  const std::set<Fid>& probable_ancestors) {
  std::vector<Task<Result<Fid>>> reads;
  reads.reserve(probable_ancestors.size());
  for (const Fid fid : probable_ancestors) reads.push_back(FetchParent(core_, fid, transaction.deadline));
  std::map<Fid, Result<Fid>> parents;
  auto probable_ancestor = probable_ancestors.begin();
  for (Result<Fid>& parent : co_await WhenAll(std::move(reads)))
    parents.emplace(*probable_ancestor++, std::move(parent));

  pb::CheckResults& check_results = *transaction.prepare.mutable_check_results();
  for (Fid fid = move.new_parent(); fid != kRootFid;) {
    if (fid == move.fid()) {
      RecordError(check_results, pb::INVALID_ARGUMENT, ErrorPrecedence::kLoop);
      break;
    }
    if (transaction.moving_directories.contains(fid))
      co_return Status(pb::UNAVAILABLE, fmt::format("the move of the target's ancestor {:#x} is undecided", fid));
    if (!parents.contains(fid)) parents.emplace(fid, co_await FetchParent(core_, fid, transaction.deadline));
    const Result<Fid> parent = std::move(parents.extract(fid).mapped());
    if (parent.code() == pb::STALE) {  // new_parent is gone or is no directory, and its own check says which.
      RecordError(check_results, pb::NOT_FOUND, ErrorPrecedence::kLoop);
      break;
    }
    FIRN_CO_RETURN_IF_ERROR(parent);
    fid = *parent;
  }
  co_return Status();
}

}  // namespace firn::meta
