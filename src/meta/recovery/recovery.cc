#include "meta/recovery/recovery.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/command_rules.h"
#include "common/limits.h"
#include "meta/hsm/records.h"
#include "meta/state/history.h"
#include "meta/state/record_page.h"
#include "meta/state/restrictions.h"
#include "meta/state/table_traits.h"

namespace firn::meta {
namespace {

void DropFindings(WriteBatch& batch) {
  batch.DeleteRange(MakeKey(Table::kFinding), GetPrefixEnd(MakeKey(Table::kFinding)));
}

void BeginGeneration(ShardState& state, uint32_t lost_generation) {
  AcceptHistory(state, lost_generation);
  pb::ShardHeader& header = state.mutable_header();
  header.mutable_recovery()->set_generation(header.history().position().generation());
  if (state.entry_version() >= pb::COMMAND_VERSION_FORMAT_3)
    header.mutable_recovery()->set_last_lost_fid_sequence(header.last_fid_sequence());
}

pb::RecoveryState DescribeBackup(const pb::ShardHeader& header) {
  pb::RecoveryState recovery;
  recovery.set_backup_fid_sequence(header.last_fid_sequence());
  recovery.set_backup_generation(header.history().position().generation());
  recovery.set_purge_clock_ns(header.purge_clock_ns());
  return recovery;
}

void BeginRecovery(ShardState& state, const pb::RecoveryCommand::Begin& begin, WriteBatch& batch) {
  pb::ShardHeader& header = state.mutable_header();
  pb::RecoveryState recovery = begin.is_rollback() ? DescribeBackup(header) : pb::RecoveryState();
  if (begin.header().empty()) {
    // An interrupted run has finished this shard, and perhaps not reported its findings.
    const bool has_unreported_findings = header.recovery().is_rollback() && header.recovery().has_totals();
    if (!begin.joins_rollback() || !has_unreported_findings) DropFindings(batch);
  } else {
    auto restored = ParseStored<pb::ShardHeader>(begin.header());
    recovery = DescribeBackup(restored);
    restored.set_last_fid_sequence(std::max(restored.last_fid_sequence(), header.last_fid_sequence()));
    restored.set_first_chunk_event(header.next_chunk_event());
    restored.set_next_chunk_event(header.next_chunk_event());
    restored.clear_fenced_placement_version();  // The cluster map may be a new one.
    *restored.mutable_history() = header.history();
    header = std::move(restored);
    batch.DeleteRange("\x01", "\xff");
  }
  recovery.set_phase(begin.is_rollback() ? pb::RecoveryState::RECONCILING : pb::RecoveryState::LOADING);
  recovery.set_backup_id(begin.backup_id());
  recovery.set_is_rollback(begin.is_rollback());
  if (begin.is_rollback() && rules::kRestrictionsAreWitnessed.AppliesTo(state.entry_version()))
    FindLostRestrictions(state, recovery);
  *header.mutable_recovery() = recovery;
  BeginGeneration(state, recovery.backup_generation());
}

// Begins the recovery, or takes it over from an earlier run.
void ApplyBegin(ShardState& state, const pb::RecoveryCommand& command, WriteBatch& batch) {
  const pb::RecoveryCommand::Begin& begin = command.begin();
  const pb::RecoveryState& recovery = state.header().recovery();
  const bool has_conflict = !state.header().history().conflicts().empty();
  if (IsRecovering(state) && recovery.is_rollback() == begin.is_rollback()) {
    if (recovery.backup_id() != begin.backup_id() || state.entry_version() < pb::COMMAND_VERSION_FORMAT_3) return;
    if (has_conflict) BeginGeneration(state, 0);
  } else {
    const bool is_restoring = IsRecovering(state) && !recovery.is_rollback();
    if (is_restoring || !(begin.is_rollback() ? has_conflict || begin.joins_rollback() : IsEmptyShard(state))) return;
    BeginRecovery(state, begin, batch);
  }
  state.mutable_header().mutable_recovery()->set_run_id(command.run_id());
}

void LoadPages(ShardState& state, const pb::RecoveryCommand::LoadPages& load, WriteBatch& batch) {
  pb::RecoveryState& recovery = *state.mutable_uncounted_header().mutable_recovery();
  if (load.first_number() != recovery.loaded_page_count()) return;
  for (const std::string& compressed : load.pages()) {
    const Result<std::string> page = DecompressPage(compressed);
    ForEachPageRecord(*page, [&batch](std::string_view key, std::string_view value) {
      if (GetTableTraits(key).is_restored) batch.Put(std::string(key), std::string(value));
    });
  }
  recovery.set_loaded_page_count(recovery.loaded_page_count() + load.pages_size());
}

// The lost history may have committed `intent`. Intents take their FIDs in the order of their indexes.
void RecordUndecidedFids(ShardState& state, const pb::PrepareRequest& intent) {
  if (!rules::kUndecidedFidsAreNewer.AppliesTo(state.entry_version())) return;
  for (const pb::Step& step : intent.steps()) {
    const Fid fid = step.create_inode().inode().attributes().fid();
    if (fid != 0 && step.create_inode().has_undelete_source())
      state.mutable_header().mutable_recovery()->add_undecided_fids(fid);
  }
}

void EndLoad(ShardState& state, IntentTable& intents, const pb::RecoveryCommand::EndLoad& end) {
  if (end.page_count() != state.header().recovery().loaded_page_count()) return;
  state.Reload();
  intents.Reload();
  while (!intents.GetIntents().empty()) {
    const uint64_t index = intents.GetIntents().begin()->first;
    const bool is_committed = std::ranges::count(end.committed_intents(), index) != 0;
    if (!is_committed) RecordUndecidedFids(state, intents.GetIntents().at(index));
    intents.Finish(index, is_committed);
  }
  state.mutable_header().mutable_recovery()->set_phase(pb::RecoveryState::RECONCILING);
}

void CloseDirectory(ShardState& state, uint64_t restricted_directory) {
  std::optional<pb::Inode> inode = state.GetInode(GetRestrictedFid(restricted_directory));
  if (!inode || !S_ISDIR(inode->attributes().mode())) return;
  pb::Attributes& attributes = *inode->mutable_attributes();
  pb::RecoveryFinding finding;
  finding.set_fid(attributes.fid());
  finding.set_kind(pb::RecoveryFinding::CLOSED);
  finding.set_uid(attributes.uid());
  if (attributes.fid() == kRootFid) finding.set_parent(kRootFid);  // It has no name to be found.
  finding = state.GetRecord<pb::RecoveryFinding>(MakeFindingKey(attributes.fid())).value_or(finding);
  // With an ACL the group bits are its mask, so a chmod brings the named entries back.
  attributes.set_mode(attributes.mode() & ~(S_IRWXG | S_IRWXO));
  if (MayHaveExcludedOwner(restricted_directory) && attributes.uid() != 0) {
    attributes.set_uid(0);
    finding.set_is_given_to_root(true);
  }
  state.PutInode(*inode);
  PutFinding(state, finding);
}

void Reconcile(ShardState& state, const pb::RecoveryCommand::Reconcile& command, pb::RecoveryResult& result) {
  for (const auto& adoption : command.adoptions()) AdoptObject(state, adoption);
  for (const auto& check : command.object_checks()) ApplyObjectCheck(state, check);
  for (const auto& object : command.purged_objects()) hsm::RemovePurgeRecord(state, object);
  for (const auto& object : command.moved_objects()) RelocateDeletedObject(state, object);
  for (const auto& mark : command.undeletes()) RepeatUndelete(state, mark);
  for (const Fid fid : command.fids_with_lost_chunks()) HandleLostChunks(state, fid, /*has_surviving_data=*/false);
  for (const auto& relocation : command.relocations()) ApplyExtentRelocation(state, relocation);
  HandleLostChunks(state, command.lost_chunks());
  for (const uint64_t directory : command.closed_directories()) CloseDirectory(state, directory);
  for (const auto& finding : command.added_findings()) AddFinding(state, finding);
  for (const auto& relink : command.relinks()) RelinkInode(state, relink);
  for (const auto& name : command.recorded_names()) RecordFindingName(state, name);
  for (const auto& bytes : command.restored_partitions())
    RestorePartition(state, ParseStored<pb::Step::CreatePartition>(bytes));
  for (const Fid partition : command.deleted_partitions()) DeleteEmptyPartition(state, partition);
  for (const auto& name : command.removed_names()) RemoveName(state, name);
  for (const Fid fid : command.unlinked_fids()) HandleRemovedNames(state, fid);
  for (const auto& name : command.added_names()) *result.add_names() = AddName(state, name);
  for (const auto& name : command.lost_found_names()) AddLostFoundName(state, name, result);
  for (const auto& finding : command.resolved_findings()) PutFinding(state, finding);
  for (const auto& name : command.linked_names()) HandleAddedName(state, name);
  if (command.stored_generation() >= state.header().recovery().generation())
    BeginGeneration(state, command.stored_generation());
}

void FinishRecovery(ShardState& state, const pb::RecoveryTotals& totals) {
  pb::RecoveryState& recovery = *state.mutable_header().mutable_recovery();
  recovery.set_phase(pb::RecoveryState::FINISHED);
  *recovery.mutable_totals() = totals;
  recovery.clear_undecided_fids();
}

void FinishInBatches(ShardState& state) {
  std::vector<std::string> keys;
  state.ScanPrefix(MakeKey(Table::kFinding), [&](std::string_view key, std::string_view /*value*/) {
    keys.emplace_back(key);
    return keys.size() < kMaxBatchSize;
  });
  if (keys.size() < kMaxBatchSize) state.mutable_header().mutable_recovery()->set_phase(pb::RecoveryState::FINISHED);
  for (std::string& key : keys) state.Delete(std::move(key));
}

void ContinueRecovery(ShardState& state, IntentTable& intents, const pb::RecoveryCommand& command, WriteBatch& batch,
                      pb::RecoveryResult& result) {
  const pb::RecoveryState::Phase phase = state.header().recovery().phase();
  if (phase == pb::RecoveryState::LOADING) {
    if (command.has_load_pages()) LoadPages(state, command.load_pages(), batch);
    if (command.has_end_load()) EndLoad(state, intents, command.end_load());
  } else if (phase == pb::RecoveryState::RECONCILING) {
    Reconcile(state, command.reconcile(), result);
    if (command.has_finish_with_totals()) FinishRecovery(state, command.finish_with_totals());
    if (command.finish()) FinishInBatches(state);
  }
}

}  // namespace

bool IsEmptyShard(const ShardState& state) {
  const pb::ShardHeader& header = state.header();
  const uint64_t root_count = state.shard() == kFirstShard ? 1 : 0;
  // Accepting the empty history has skipped FIDs.
  const bool is_accepted =
      header.history().position().generation() > 0 && (!header.has_recovery() || header.recovery().is_rollback());
  if (header.last_fid_sequence() > root_count && !is_accepted) return false;
  uint64_t record_count = 0;
  for (const Table table : {Table::kInode, Table::kEntry, Table::kPurge}) {
    state.ScanPrefix(MakeKey(table), [&](auto /*key*/, auto /*value*/) { return ++record_count <= root_count; });
  }
  return record_count <= root_count;
}

std::vector<pb::FinishIntent> ListFinishedIntents(const ShardState& state, const pb::RecoveryCommand& command) {
  const pb::RecoveryState& recovery = state.header().recovery();
  if (recovery.phase() != pb::RecoveryState::RECONCILING || command.run_id() != recovery.run_id()) return {};
  std::vector<pb::FinishIntent> finishes;
  for (const std::string& bytes : command.reconcile().finished_intents())
    finishes.push_back(ParseStored<pb::FinishIntent>(bytes));
  return finishes;
}

bool ApplyRecoveryCommand(ShardState& state, IntentTable& intents, const pb::RecoveryCommand& command,
                          WriteBatch& batch, pb::CommandResult& result) {
  const pb::RecoveryState::Phase phase = state.header().recovery().phase();
  const uint32_t generation = state.header().recovery().generation();
  if (command.has_confirm_generation()) {
    if (!IsHalted(state) && command.confirm_generation() == state.header().history().position().generation())
      state.mutable_header().mutable_history()->mutable_position()->set_confirmed_generation(
          command.confirm_generation());
  } else if (command.has_begin()) {
    ApplyBegin(state, command, batch);
  } else if (phase == pb::RecoveryState::FINISHED) {
    if (command.drop_findings()) {
      DropFindings(batch);
      state.mutable_uncounted_header().mutable_recovery()->clear_totals();
    }
  } else if (command.run_id() == state.header().recovery().run_id()) {
    ContinueRecovery(state, intents, command, batch, *result.mutable_recovery());
  }
  const pb::RecoveryState& recovery = state.header().recovery();
  *result.mutable_recovery()->mutable_state() = recovery;
  return recovery.phase() != phase || recovery.generation() != generation;
}

}  // namespace firn::meta
