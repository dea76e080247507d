#pragma once

#include "meta/namespace/plan.h"
#include "meta/state/lock_store.h"
#include "meta/state/session_store.h"
#include "meta/txn/intent_table.h"

namespace firn::meta {

// A shard's deterministic state machine. It does no network I/O, reads no clock and never waits: a command that meets
// an intent changes nothing and reports it.
class ShardStateMachine {
 public:
  struct Outcome {
    pb::CommandResult result;
    Effects effects;
    bool is_reloaded = false;  // A restore has replaced the state, from which a leader derives its own.
  };

  ShardStateMachine(ShardId shard, KeyValueStore& store) : state_(shard, store), sessions_(state_), intents_(state_) {}

  // Loads what is kept in memory. Call it before the first Apply, and after the store's content was replaced.
  void Reload();

  // Applies `command` as log entry `index`, and writes its changes with `batch`. Fills in the command's check results.
  Outcome Apply(uint64_t index, pb::Command& command, WriteBatch& batch);

  const ShardState& GetState() const { return state_; }
  const SessionStore& GetSessions() const { return sessions_; }
  const IntentTable& GetIntents() const { return intents_; }
  const LockStore& GetLocks() const { return locks_; }

 private:
  pb::CommandResult ApplyCommand(pb::Command& command);
  void ApplyHistory(const pb::HistoryCommand& command);
  pb::CommandResult ApplyMutation(pb::MutateCommand& command);
  void ApplyNewMutation(pb::MutateCommand& command, pb::CommandResult& result);
  uint64_t FindPendingCreation(const pb::Hsm& request) const;
  void ApplyLocalSteps(const pb::Credentials& caller, Steps& steps, pb::CheckResults& check_results,
                       pb::CommandResult& result);
  void ApplyExpiry(pb::ClassCommand::Expiry& expiry, pb::CommandResult& result);
  void ApplyCommitWrite(pb::MutateCommand& command, pb::CommandResult& result);
  void ApplyRemoveBatch(const pb::Credentials& caller, const pb::RemoveBatch& batch, pb::MutateResponse& response);
  void ApplyUndeleteBatch(const pb::Credentials& caller, const pb::Mutation& mutation, pb::MutateResponse& response);
  // Reports UNAVAILABLE if the item needs another shard or meets an intent.
  void ApplyBatchItem(const pb::Credentials& caller, Result<Plan> plan, pb::ItemResult& item);
  void ApplySetLock(uint64_t session_id, const pb::FileLock& lock, pb::CommandResult& result);
  void ChangeInode(Fid fid, FunctionRef<ErrorCode(pb::Inode&)> change, pb::CommandResult& result);
  // The same for a `change` that may raise the data_version.
  void ChangeContent(const pb::MutateCommand& command, Fid fid, FunctionRef<ErrorCode(pb::Inode&)> change,
                     pb::CommandResult& result);
  void ApplyFinishIntent(const pb::FinishIntent& finish);
  pb::CommandResult ApplyPrepare(pb::PrepareRequest& prepare);

  ShardState state_;
  SessionStore sessions_;
  IntentTable intents_;
  LockStore locks_{state_};
};

// Everything that the result of `command` depends on or reports. A repeat of a command that has changed something has
// a key in common with that change.
std::vector<pb::Lease> GetReadLeases(const pb::Command& command);

std::string MakeDecisionKey(const pb::TransactionId& transaction);

}  // namespace firn::meta
