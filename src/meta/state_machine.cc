#include "meta/state_machine.h"

#include <algorithm>

#include "common/checksum.h"
#include "meta/hsm/stage_commands.h"
#include "meta/hsm/transitions.h"
#include "meta/namespace/change_history.h"
#include "meta/namespace/clean_layout.h"
#include "meta/namespace/import.h"
#include "meta/namespace/inheritance.h"
#include "meta/namespace/inode_operations.h"
#include "meta/namespace/partition_steps.h"
#include "meta/namespace/plan.h"
#include "meta/namespace/project_moves.h"
#include "meta/namespace/step_changes.h"
#include "meta/namespace/undelete.h"
#include "meta/quota/commands.h"
#include "meta/recovery/recovery.h"
#include "meta/state/change_consumers.h"
#include "meta/state/change_log.h"
#include "meta/state/class_state.h"
#include "meta/state/deletions.h"
#include "meta/state/garbage.h"
#include "meta/state/history.h"
#include "meta/state/lease_keys.h"
#include "meta/state/parents.h"

namespace firn::meta {
namespace {

// Fewer names are read one by one, because a scan cannot use the Bloom filters.
constexpr int kMinPrefetchCount = 4;

// Changes that were made under a lock must not land after another client may have taken it.
bool HasLostLocks(const pb::MutateCommand& command) {
  const pb::Mutation& mutation = command.mutation();
  const uint64_t session_id = std::max(
      {mutation.lock_session_id(), mutation.set_lock().lock_session_id(), mutation.commit_write().lock_session_id()});
  return session_id != 0 && session_id != command.session_id();
}

// A truncation or an allocation that keeps the data_version still changes the times. ShardState logs the others.
void LogWriteOfSameVersion(ShardState& state, const pb::CommandResult& result) {
  const pb::Attributes& file = result.mutate().attributes();
  if (result.error() == pb::OK && result.mutate().previous_data_version() == file.data_version())
    LogChange(state, pb::ChangeRecord::WRITE, file.fid());
}

bool IsOnlyTruncation(const pb::SetAttributes& request) {
  return request.has_size() && !request.has_mode() && !request.has_uid() && !request.has_gid();
}

uint64_t HashRecords(const ShardState& state, const pb::KeyRangeList& list) {
  uint64_t hash = 0;
  const auto add_record = [&hash](std::string_view key, std::string_view value) {
    hash = ComputeHash(value, ComputeHash(key, hash));
    return true;
  };
  for (const pb::KeyRangeList::Range& range : list.ranges()) {
    // A range without an end is one key, which the Bloom filters can answer.
    if (!range.end().empty()) {
      state.Scan(range.begin(), range.end(), add_record);
    } else if (const std::optional<std::string> value = state.Get(range.begin())) {
      add_record(range.begin(), *value);
    }
  }
  return hash;
}

}  // namespace

void ShardStateMachine::Reload() {
  state_.Reload();
  sessions_.Reload();
  intents_.Reload();
  locks_.Reload();
}

ShardStateMachine::Outcome ShardStateMachine::Apply(uint64_t index, pb::Command& command, WriteBatch& batch) {
  state_.BeginEntry(GetIndexOffset(state_) + index, command.time(), command.version());
  Outcome outcome;
  if (command.has_recovery()) {
    for (const pb::FinishIntent& finish : ListFinishedIntents(state_, command.recovery())) ApplyFinishIntent(finish);
    outcome.is_reloaded = ApplyRecoveryCommand(state_, intents_, command.recovery(), batch, outcome.result);
    if (outcome.is_reloaded && !IsRecovering(state_)) {
      RestartChangeLog(state_);
      RestartClasses(state_);
    }
  } else if (IsRecovering(state_) && !command.has_history() && !command.has_compare_records()) {
    outcome.result.set_error(pb::UNAVAILABLE);  // It was proposed before the restore began.
  } else {
    outcome.result = ApplyCommand(command);
  }
  outcome.effects = state_.FinishEntry(batch, outcome.result);
  if (outcome.is_reloaded) Reload();
  return outcome;
}

pb::CommandResult ShardStateMachine::ApplyCommand(pb::Command& command) {
  pb::CommandResult result;
  switch (command.kind_case()) {
    case pb::Command::kMutate:
      return ApplyMutation(*command.mutable_mutate());
    case pb::Command::kPrepare:
      return ApplyPrepare(*command.mutable_prepare());
    case pb::Command::kFinishIntent:
      ApplyFinishIntent(command.finish_intent());
      break;
    case pb::Command::kForgetDecisions:
      for (const pb::TransactionId& id : command.forget_decisions().transactions()) state_.Delete(MakeDecisionKey(id));
      break;
    case pb::Command::kCreateRoot:
      CreateRootDirectory(state_);
      break;
    case pb::Command::kOpenSession:
      sessions_.Open(command.open_session());
      break;
    case pb::Command::kCloseSession:
      sessions_.Close(command.close_session());
      locks_.RemoveSession(command.close_session());
      break;
    case pb::Command::kUpdateSessions:
      sessions_.Update(command.update_sessions());
      break;
    case pb::Command::kCollectOrphans:
      CollectOrphans(state_, command.collect_orphans());
      break;
    case pb::Command::kFinishUndeleteMarks:
      for (const Fid fid : command.finish_undelete_marks().fids()) state_.Delete(MakeKey(Table::kUndeleteMark, fid));
      break;
    case pb::Command::kCleanLayouts:
      for (const Fid fid : command.clean_layouts().fids()) CleanLayout(state_, fid);
      break;
    case pb::Command::kRelocateExtents: {
      const pb::CommitWrite& request = command.relocate_extents();
      ChangeInode(request.fid(), [&](pb::Inode& inode) { return CommitWrite(state_, {}, request, inode); }, result);
      break;
    }
    case pb::Command::kFenceChunks:
      FenceChunks(state_, command.fence_chunks());
      break;
    case pb::Command::kFencePlacements:
      FencePlacements(state_, command.fence_placements());
      break;
    case pb::Command::kTrimChunkEvents:
      TrimChunkEvents(state_, command.trim_chunk_events());
      break;
    case pb::Command::kHsm:
      hsm::ApplyCommand(state_, command.hsm(), *result.mutable_hsm());
      if (command.hsm().has_retention_ns())
        AdvanceExpiryClock(state_, intents_.GetIntents(), command.hsm().retention_ns());
      TrimDeletions(state_, command.hsm().trim_deletions());
      break;
    case pb::Command::kStage:
      result.set_error(hsm::ApplyStageCommand(state_, command.stage()));
      break;
    case pb::Command::kQuota:
      result.set_blocking_intent(quota::ApplyCommand(state_, intents_, command.quota()));
      break;
    case pb::Command::kChangeLog:
      result.set_error(ApplyChangeLogCommand(state_, command.change_log()));
      break;
    case pb::Command::kClasses:
      if (command.classes().has_expire()) {
        ApplyExpiry(*command.mutable_classes()->mutable_expire(), result);
      } else {
        result.set_error(ApplyClassCommand(state_, command.classes()));
      }
      break;
    case pb::Command::kRecovery:  // See Apply.
      break;
    case pb::Command::kHistory:
      ApplyHistory(command.history());
      break;
    case pb::Command::kRecordParents:
      ApplyRecordParents(state_, command.record_parents());
      break;
    case pb::Command::kIndexInventory:
      state_.mutable_inventory().IndexRecords(command.index_inventory());
      break;
    case pb::Command::kCompareRecords:
      result.set_record_hash(HashRecords(state_, command.compare_records()));
      break;
    case pb::Command::KIND_NOT_SET:
      AbortProcess(fmt::format("entry {} of shard {} has a command that this version does not know",
                               state_.entry_index(), state_.shard()));
  }
  return result;
}

void ShardStateMachine::ApplyHistory(const pb::HistoryCommand& command) {
  const bool has_uncounted_past = !state_.header().has_history() && state_.header().last_fid_sequence() != 0;
  CreateRootDirectory(state_);  // The first entry of a new shard begins a branch.
  ApplyHistoryCommand(state_, command);
  if (has_uncounted_past) state_.mutable_header();  // All that an earlier version has stored counts as one change.
}

pb::CommandResult ShardStateMachine::ApplyMutation(pb::MutateCommand& command) {
  if (std::optional<pb::CommandResult> earlier =
          sessions_.FindEarlierResult(command.session_id(), command.request_id())) {
    return std::move(*earlier);
  }
  pb::CommandResult result;
  if (IsChangeLogEnabled(state_)) state_.set_change_author(sessions_.GetChangeAuthor(command));
  ApplyNewMutation(command, result);
  if (result.blocking_intent() != 0 || result.is_plan_outdated()) return result;
  if (result.error() == pb::OK && command.has_decision()) {
    state_.Put(MakeDecisionKey(command.decision().transaction()), command.decision().SerializeAsString());
  }
  sessions_.StoreResult(command, result);
  return result;
}

void ShardStateMachine::ApplyNewMutation(pb::MutateCommand& command, pb::CommandResult& result) {
  const pb::Credentials& caller = command.caller();
  const pb::Mutation& mutation = command.mutation();
  if (command.error() != pb::OK) {
    result.set_error(command.error());
  } else if (HasLostLocks(command)) {
    result.set_error(pb::LOCK_LOST);
  } else if (mutation.has_set_lock()) {
    ApplySetLock(command.session_id(), mutation.set_lock().lock(), result);
  } else if (mutation.has_allocate()) {
    const pb::Allocate& request = mutation.allocate();
    ChangeContent(
        command, request.fid(), [&](pb::Inode& inode) { return Allocate(state_, caller, request, inode); }, result);
    LogWriteOfSameVersion(state_, result);
  } else if (mutation.has_set_xattr()) {
    const pb::SetXattr& request = mutation.set_xattr();
    result.set_blocking_intent(intents_.FindOverlap(MakeInodeLease(request.fid(), kAllInodeBits)));
    if (result.blocking_intent() != 0) return;
    const auto set = [&](pb::Inode& inode) {
      if (inode.attributes().has_partitions() && IsAclChange(request)) return pb::WRONG_PARTITION;
      return SetXattr(state_, caller, request, inode);
    };
    ChangeInode(request.fid(), set, result);
    if (result.error() == pb::OK) LogChange(state_, pb::ChangeRecord::SETATTR, request.fid());
  } else if (mutation.has_set_attributes()) {
    // An intent has checked the permissions, and its commit would overwrite the times.
    const pb::SetAttributes& request = mutation.set_attributes();
    result.set_blocking_intent(intents_.FindOverlap(MakeInodeLease(request.fid(), kAllInodeBits)));
    if (result.blocking_intent() != 0) return;
    const auto set = [&](pb::Inode& inode) {
      if (inode.attributes().has_partitions()) return pb::WRONG_PARTITION;
      return SetAttributes(state_, caller, request, inode, command.has_other_writer());
    };
    ChangeContent(command, request.fid(), set, result);
    if (request.has_size()) LogWriteOfSameVersion(state_, result);
    if (result.error() == pb::OK && !IsOnlyTruncation(request))
      LogChange(state_, pb::ChangeRecord::SETATTR, request.fid());
  } else if (mutation.has_commit_write()) {
    ApplyCommitWrite(command, result);
  } else if (mutation.has_remove_batch()) {
    ApplyRemoveBatch(caller, mutation.remove_batch(), *result.mutable_mutate());
  } else if (mutation.has_undelete_batch()) {
    ApplyUndeleteBatch(caller, mutation, *result.mutable_mutate());
  } else if (mutation.has_import_files()) {
    const pb::Import& request = mutation.import_files();
    result.set_blocking_intent(intents_.FindOverlap(MakeInodeLease(request.parent(), kAllInodeBits)));
    if (result.blocking_intent() == 0) result.set_error(ImportFiles(state_, caller, request, *result.mutable_mutate()));
  } else if (mutation.has_set_quota()) {
    result.set_error(quota::SetQuota(state_, caller, mutation.set_quota()));
  } else if (mutation.has_set_project()) {
    // An intent has checked the directory's project.
    const pb::SetProject& request = mutation.set_project();
    result.set_blocking_intent(intents_.FindOverlap(MakeInodeLease(request.directory(), kAllInodeBits)));
    if (result.blocking_intent() != 0) return;
    ChangeInode(
        request.directory(), [&](pb::Inode& inode) { return quota::SetProject(state_, caller, request, inode); },
        result);
  } else if (mutation.has_hsm()) {
    result.set_blocking_intent(FindPendingCreation(mutation.hsm()));
    if (result.blocking_intent() == 0) hsm::ApplyRequest(state_, command, *result.mutable_mutate());
  } else {
    // The leader has described the steps of a transaction, while it had those of all shards.
    if (IsChangeLogEnabled(state_) && !command.has_decision()) {
      DescribeChanges(state_.change_author(), *command.mutable_steps());
      // An equal request's transaction has made this change. See SharedTransactions::AdoptResult.
      if (command.steps().empty() && command.check_results().has_attributes())
        LogChange(state_, pb::ChangeRecord::SETATTR, command.check_results().attributes().fid());
    }
    ApplyLocalSteps(caller, *command.mutable_steps(), *command.mutable_check_results(), result);
  }
}

// A mkdir or an undelete across shards is answered before the intent that creates its inode is committed. The other
// requests that ignore intents follow an open, which has waited for it. A split has copied the directory's flags.
uint64_t ShardStateMachine::FindPendingCreation(const pb::Hsm& request) const {
  if (state_.entry_version() < pb::COMMAND_VERSION_DELETION_RECORDS) return 0;
  for (const pb::HsmFile& file : request.files()) {
    const uint64_t intent = intents_.FindOverlap(MakeInodeLease(file.fid(), pb::LEASE_PERM));
    if (intent == 0) continue;
    const bool is_split = intents_.GetIntents().at(intent).steps(0).has_split_directory();
    if (is_split || !state_.GetSharedInode(file.fid())) return intent;
  }
  return 0;
}

void ShardStateMachine::ApplyLocalSteps(const pb::Credentials& caller, Steps& steps, pb::CheckResults& check_results,
                                        pb::CommandResult& result) {
  result.set_blocking_intent(intents_.FindConflict(steps));
  if (result.blocking_intent() != 0) return;
  result.set_is_plan_outdated(IsInheritanceOutdated(state_, steps));
  if (result.is_plan_outdated()) return result.set_error(pb::UNAVAILABLE);
  CheckUndelete(state_, intents_.GetIntents(), caller, steps, check_results);
  CheckSteps(state_, caller, steps, check_results);
  CheckPreparedProjectMoves(state_, intents_.GetIntents(), steps, check_results);
  result.set_error(GetFinalError(check_results));
  if (result.error() != pb::OK) return;
  ApplySteps(state_, steps, check_results);
  if (check_results.has_attributes())
    result.mutable_mutate()->set_allocated_attributes(check_results.release_attributes());
}

void ShardStateMachine::ApplyExpiry(pb::ClassCommand::Expiry& expiry, pb::CommandResult& result) {
  if (!IsStillDue(state_, expiry)) return result.set_error(pb::ENTRY_CHANGED);
  ApplyLocalSteps(pb::Credentials(), *expiry.mutable_steps(), *expiry.mutable_check_results(), result);
  if (result.blocking_intent() != 0 || result.error() != pb::OK) return;
  RecordExpiredLinks(state_, expiry);
  if (!expiry.decision().intents().empty())
    state_.Put(MakeDecisionKey(expiry.decision().transaction()), expiry.decision().SerializeAsString());
}

void ShardStateMachine::ApplyCommitWrite(pb::MutateCommand& command, pb::CommandResult& result) {
  const pb::Credentials& caller = command.caller();
  const pb::CommitWrite& request = command.mutation().commit_write();
  const auto commit = [&](pb::Inode& inode) {
    if (!RemoveOvertakenBytes(state_, command, sessions_.GetClientId(command.session_id()), inode)) return pb::STALE;
    const ErrorCode error = CommitWrite(state_, caller, request, inode);
    if (error != pb::OK || !request.has_set_times()) return error;
    // The data never waits for an intent. The client sends the times again by themselves.
    const bool has_intent = intents_.FindOverlap(MakeInodeLease(request.fid(), kAllInodeBits)) != 0;
    result.mutable_mutate()->add_items()->set_error(
        has_intent ? pb::UNAVAILABLE : SetAttributes(state_, caller, request.set_times(), inode));
    return pb::OK;
  };
  ChangeContent(command, request.fid(), commit, result);
  if (!result.mutate().items().empty() && result.mutate().items(0).error() == pb::OK)
    LogChange(state_, pb::ChangeRecord::SETATTR, request.fid());
}

void ShardStateMachine::ApplyRemoveBatch(const pb::Credentials& caller, const pb::RemoveBatch& batch,
                                         pb::MutateResponse& response) {
  // A batch is usually one page of a listing.
  if (batch.entries_size() >= kMinPrefetchCount) {
    state_.PrefetchEntries(batch.parent(), batch.entries(0).name(), batch.entries_size());
  }
  for (const pb::DirectoryEntry& entry : batch.entries()) {
    ApplyBatchItem(caller, PlanRemove(batch.parent(), entry), *response.add_items());
  }
}

void ShardStateMachine::ApplyUndeleteBatch(const pb::Credentials& caller, const pb::Mutation& mutation,
                                           pb::MutateResponse& response) {
  for (const pb::Undelete& item : mutation.undelete_batch().items()) {
    ApplyBatchItem(caller, PlanUndelete(state_, item, mutation.keeps_parent_mtime()), *response.add_items());
  }
}

void ShardStateMachine::ApplyBatchItem(const pb::Credentials& caller, Result<Plan> plan, pb::ItemResult& item) {
  if (!plan.ok()) return item.set_error(plan.code());
  const auto is_local = [this](const pb::Step& step) { return GetStepShard(step) == state_.shard(); };
  if (!std::ranges::all_of(plan->steps, is_local)) return item.set_error(pb::UNAVAILABLE);
  if (IsChangeLogEnabled(state_)) DescribeChanges(state_.change_author(), plan->steps);
  pb::CommandResult result;
  ApplyLocalSteps(caller, plan->steps, plan->check_results, result);
  item.set_error(result.blocking_intent() != 0 ? pb::UNAVAILABLE : result.error());
  item.set_fid(result.mutate().attributes().fid());
}

void ShardStateMachine::ApplySetLock(uint64_t session_id, const pb::FileLock& lock, pb::CommandResult& result) {
  const std::optional<pb::Inode> inode = state_.GetInode(lock.fid());
  Result<pb::LockOutcome> outcome = inode || lock.type() == pb::LOCK_NONE ? locks_.Set(session_id, lock) : pb::STALE;
  result.set_error(outcome.code());
  if (!outcome.ok()) return;
  if (inode) *result.mutable_mutate()->mutable_attributes() = inode->attributes();
  *result.mutable_mutate()->mutable_lock() = std::move(*outcome);
}

void ShardStateMachine::ChangeInode(Fid fid, FunctionRef<ErrorCode(pb::Inode&)> change, pb::CommandResult& result) {
  std::optional<pb::Inode> inode = state_.GetInode(fid);
  result.set_error(inode ? change(*inode) : pb::STALE);
  if (result.error() != pb::OK) return;
  state_.PutInode(*inode);
  *result.mutable_mutate()->mutable_attributes() = inode->attributes();
}

void ShardStateMachine::ChangeContent(const pb::MutateCommand& command, Fid fid,
                                      FunctionRef<ErrorCode(pb::Inode&)> change, pb::CommandResult& result) {
  const auto change_and_record = [&](pb::Inode& inode) {
    const uint64_t size = inode.attributes().size();
    const uint64_t data_version = inode.attributes().data_version();
    const ErrorCode error = change(inode);
    if (error != pb::OK || state_.entry_version() < pb::COMMAND_VERSION_FORMAT_3) return error;
    UpdateChangeHistory(command, sessions_.GetClientId(command.session_id()), size, data_version, inode);
    result.mutable_mutate()->set_previous_data_version(data_version);
    return pb::OK;
  };
  ChangeInode(fid, change_and_record, result);
}

pb::CommandResult ShardStateMachine::ApplyPrepare(pb::PrepareRequest& prepare) {
  pb::CommandResult result;
  if (prepare.has_staging() &&
      sessions_.FindEarlierResult(prepare.staging().session_id(), prepare.origin().request_id())) {
    result.set_is_replay(true);
    return result;
  }
  uint64_t index = intents_.FindDuplicate(prepare);
  if (index == 0) {
    result.set_blocking_intent(intents_.FindConflict(prepare.steps()));
    if (result.blocking_intent() != 0) return result;
    if (prepare.logs_changes()) EnableNewChangeLog(state_);
    CheckUndelete(state_, intents_.GetIntents(), prepare.caller(), *prepare.mutable_steps(),
                  *prepare.mutable_check_results());
    CheckSteps(state_, prepare.caller(), *prepare.mutable_steps(), *prepare.mutable_check_results());
    CheckPreparedProjectMoves(state_, intents_.GetIntents(), prepare.steps(), *prepare.mutable_check_results());
    ReserveChanges(state_, *prepare.mutable_steps());
    intents_.Add(prepare);
    index = state_.entry_index();
  }
  pb::PrepareResponse& response = *result.mutable_prepare();
  response.mutable_intent()->set_shard(state_.shard());
  response.mutable_intent()->set_index(index);
  *response.mutable_check_results() = intents_.GetIntents().at(index).check_results();
  return result;
}

void ShardStateMachine::ApplyFinishIntent(const pb::FinishIntent& finish) {
  const auto intent = intents_.GetIntents().find(finish.index());
  if (intent != intents_.GetIntents().end() && finish.has_decision()) {
    state_.Put(MakeDecisionKey(finish.decision().transaction()), finish.decision().SerializeAsString());
    pb::MutateCommand request;
    request.set_session_id(intent->second.staging().session_id());
    request.set_request_id(intent->second.origin().request_id());
    request.set_lowest_live_request_id(intent->second.staging().lowest_live_request_id());
    // The client has usually had its reply by now, and may have moved past this request.
    if (!sessions_.FindEarlierResult(request.session_id(), request.request_id())) sessions_.StoreResult(request, {});
  }
  intents_.Finish(finish.index(), finish.commit(),
                  finish.has_decision() ? finish.decision() : finish.coordinator_decision());
}

std::vector<pb::Lease> GetReadLeases(const pb::Command& command) {
  std::vector<pb::Lease> leases;
  for (const pb::Step& step : command.has_prepare() ? command.prepare().steps() : command.mutate().steps()) {
    AppendReadLeases(step, leases);
  }
  const pb::Mutation& mutation = command.mutate().mutation();
  const auto add_inode = [&leases](Fid fid) { leases.push_back(MakeInodeLease(fid, kAllInodeBits)); };
  if (mutation.has_set_attributes()) add_inode(mutation.set_attributes().fid());
  if (mutation.has_commit_write()) add_inode(mutation.commit_write().fid());
  if (mutation.has_set_lock()) add_inode(mutation.set_lock().lock().fid());
  if (mutation.has_set_xattr()) add_inode(mutation.set_xattr().fid());
  if (mutation.has_set_project()) add_inode(mutation.set_project().directory());
  if (mutation.has_allocate()) add_inode(mutation.allocate().fid());
  if (mutation.has_remove_batch()) add_inode(mutation.remove_batch().parent());
  for (const pb::Undelete& item : mutation.undelete_batch().items()) add_inode(item.parent());
  if (mutation.has_import_files()) add_inode(mutation.import_files().parent());
  for (const pb::HsmFile& file : mutation.hsm().files()) add_inode(file.fid());
  return leases;
}

std::string MakeDecisionKey(const pb::TransactionId& transaction) {
  return MakeKey(Table::kDecision, transaction.term(), transaction.sequence());
}

}  // namespace firn::meta
