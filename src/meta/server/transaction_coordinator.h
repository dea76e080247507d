#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/leader_clock.h"
#include "meta/server/transaction_participant.h"

namespace firn::meta {

// Succeeds once `shard` has answered a read that no intent delays.
Task<Status> CheckShardServes(LeaderCore& core, ShardId shard, TimePoint deadline);

// Drives the changes that span shards, by two-phase commit with presumed abort.
//
// The order of waits is what rules out deadlock: first the directory-move lock, if a directory changes its parent;
// then the other shards' intents in ascending order, each shard's all at once; then this shard's steps, whose log
// entry is also the decision. The rename or removal of a file first tries a commit in one round, which waits for no
// intent; see parallel_commit.cc.
class TransactionCoordinator {
 public:
  explicit TransactionCoordinator(LeaderCore& core);

  bool NeedsTransaction(const Steps& steps) const;
  // For a pb::Rename that accepts any target. If it cannot set that target, the steps fail with ENTRY_CHANGED.
  Task<> ReadRenameTarget(const pb::Credentials& caller, pb::Rename& rename);
  // Whether a prepare on `shard` has failed, and that shard has served no read since.
  bool IsUnreachable(ShardId shard) const { return unreachable_shards_.contains(shard); }

  // Prepares the remote steps of `command`, and proposes it with the local ones. After an error nothing changed.
  Task<Result<LeaderCore::Applied>> Run(pb::Command& command, const pb::MoveTicket& ticket);

  // In split_transaction.cc. Fails with ALREADY_EXISTS for a split directory. After an error nothing changed.
  Task<Status> SplitDirectory(Fid directory, pb::PartitionRange range);

  // In expiry_transaction.cc. Keeps expiry.directories from moving, calls `verify_directories`, and then removes the
  // names of expiry.steps unless one of their files is open. Those are on this shard. After an error nothing changed.
  Task<Status> ExpireFiles(pb::ClassCommand::Expiry expiry, Function<Task<Status>()> verify_directories);

  Task<Result<pb::ResolveResponse>> Resolve(const CallContext& context, const pb::ResolveRequest& request);

 private:
  static bool IsDirectoryMove(const pb::Step& step) { return step.change_links().new_parent() != 0; }

  // Issues a transaction id, and keeps Resolve from calling it aborted.
  class UndecidedTransaction {
   public:
    explicit UndecidedTransaction(TransactionCoordinator& owner);
    UndecidedTransaction(const UndecidedTransaction&) = delete;
    UndecidedTransaction& operator=(const UndecidedTransaction&) = delete;
    ~UndecidedTransaction() { owner_.undecided_sequences_.erase(id_.sequence()); }

    const pb::TransactionId& GetId() const { return id_; }

   private:
    TransactionCoordinator& owner_;
    pb::TransactionId id_;
  };

  struct Transaction {
    pb::PrepareRequest prepare;  // Carries the check results from shard to shard.
    pb::Decision decision;
    // No part of the decision: it changes nothing, so it is always aborted.
    std::optional<pb::IntentId> move_lock;
    std::set<Fid> moving_directories;  // Of the earlier move locks that outlasted their exclusive time.
    TimePoint deadline;
    TimePoint conflict_time = TimePoint::min();  // At least that of each PrepareResponse.conflict_age_ns.

    void RecordConflict(const pb::PrepareResponse& vote) {
      if (vote.has_conflict_age_ns())
        conflict_time = std::max(conflict_time, GetNow() - Duration(vote.conflict_age_ns()));
    }
    bool IsOvertaken(const pb::Command& command) const { return conflict_time > GetCallerTime(command); }
  };

  pb::PrepareRequest MakePrepareRequest(const pb::TransactionId& id, const pb::Command& command) const;

  // Returns true if the change is committed, and false if this attempt has had no effect and will have none.
  Task<bool> TryParallelCommit(const pb::Command& command, Transaction& attempt);
  // `shard` takes no intent after `caller_deadline`, when it may have shown the caller the old state.
  Task<Result<pb::PrepareResponse>> RequestVote(ShardId shard, pb::PrepareRequest prepare, TimePoint caller_deadline,
                                                TimePoint deadline);
  Task<> FinishParallelCommit(uint64_t staged_index, pb::Decision decision, bool commit);
  Task<> RecoverStagedIntent(uint64_t index, pb::PrepareRequest staged);

  // Adds the intents that it has taken to `decision`, also if it fails.
  Task<Status> PreparePartitions(uint64_t own_index, pb::Decision& decision);

  // Leaves the local steps in `steps`.
  Task<Status> PrepareRemoteSteps(Transaction& transaction, Steps& steps);
  Task<Status> Prepare(Transaction& transaction, ShardId shard, Steps steps);
  Task<> ProbeUnreachableShard(ShardId shard);

  // In directory_move.cc. Does nothing unless `steps` move a directory. Fails with ENTRY_CHANGED, and releases the
  // lock, if a name is no longer what `steps` expect.
  Task<Status> PrepareDirectoryMove(Transaction& transaction, const Steps& steps, const pb::MoveTicket& ticket);
  Task<Status> AcquireMoveLock(Transaction& transaction, pb::Step::LockDirectoryMoves lock, uint64_t ticket_id,
                               TimePoint call_start_time);
  void ReleaseMoveLock(Transaction& transaction, bool expects_retry);
  Task<Status> CheckMovedNames(Transaction& transaction, const Steps& steps);
  Task<Status> CheckForLoop(Transaction& transaction, const pb::Step::ChangeLinks& move,
                            const std::set<Fid>& probable_ancestors);

  Task<Result<LeaderCore::Applied>> PrepareAndProposeExpiry(Transaction& transaction, pb::ClassCommand::Expiry expiry,
                                                            Function<Task<Status>()> verify_directories);

  // Participants learn of a commit only once `change` is visible: until then a client may still cache this shard's
  // half of the old state.
  Task<> Commit(pb::Decision decision, std::shared_ptr<PendingChange> change);
  void Abort(const pb::Decision& decision);
  // Aborts the intent if `decision` is null.
  Task<> FinishIntent(pb::IntentId intent, const pb::Decision* decision, bool expects_retry = false);
  Task<> ForgetDecisions();

  LeaderCore& core_;
  std::map<ShardId, LeaderClock> participant_clocks_;
  std::set<ShardId> unreachable_shards_;
  uint64_t last_sequence_ = 0;
  std::set<uint64_t> undecided_sequences_;
  pb::TransactionList finished_transactions_;
  Notifier transaction_finished_;
  TaskScope tasks_;
};

}  // namespace firn::meta
