// The transitions that the coordinator proposes. Each item checks its own precondition, so a late or repeated command
// changes nothing.
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/file_actions.h"
#include "meta/hsm/transitions.h"
#include "meta/state/archive_state.h"
#include "meta/state/extent_store.h"
#include "meta/state/imported_lines.h"
#include "meta/state/policy_index.h"

namespace firn::meta::hsm {
namespace {

void ApplyClaim(ShardState& state, NodeId mover, const pb::ClaimCommand::Item& item, pb::HsmResult& result) {
  std::optional<pb::Inode> inode = state.GetInode(item.fid());
  if (!inode || inode->attributes().action() == pb::ACTION_NONE || mover == 0) return;
  // The mover decides by hole_bytes whether to keep holes.
  if (inode->attributes().action() == pb::ACTION_ARCHIVE && GetMaxOvercount(*inode) != 0) return;
  FileActions actions(state, *inode);
  if (actions.IsRunning() || GetCurrentActionId(actions.action()) != item.action_id()) return;
  *result.add_claims() = actions.StartAttempt(mover);
  actions.Store();
  state.PutInode(*inode);
}

void ApplyCompletion(ShardState& state, const pb::Completion& completion, uint64_t restore_grace_ms) {
  std::optional<pb::Inode> inode = state.GetInode(completion.attempt().fid());
  if (!inode) return;
  FileActions actions(state, *inode);
  if (!IsCurrentAttempt(actions.action(), completion.attempt())) return;
  if (completion.has_sent_no_copy()) actions.RecordAbsenceOfCopies();
  if (completion.has_restored()) {
    actions.CompleteRestore(completion.restored());
    ExtendGraceTime(state, *inode, restore_grace_ms);
  } else if (completion.has_archived()) {
    actions.CompleteArchive(completion.archived());
  } else if (completion.has_moved_copy()) {
    actions.RelocateCopy(completion.moved_copy(), 0);
    actions.FailAttempt(pb::CANCELED);
  } else if (completion.has_bad_copy()) {
    actions.RejectCopy(completion.bad_copy());
  } else {
    actions.FailAttempt(completion.error());
  }
  actions.Store();
  state.PutInode(*inode);
}

void ApplyRelocation(ShardState& state, const pb::RelocateObjectsRequest::Relocation& relocation) {
  std::optional<pb::Inode> inode = FindObjectOwner(state, relocation.id());
  if (!inode) {
    return ChangeDeletedObject(state, relocation.id(), [&](pb::ArchiveObject& object) {
      ReplaceLocation(*object.mutable_locations(), relocation.location(), relocation.replaced_node());
      if (relocation.has_checksum()) RecordComputedChecksum(object, relocation.checksum());
    });
  }
  FileActions actions(state, *inode);
  actions.RelocateCopy(relocation.location(), relocation.replaced_node());
  if (relocation.has_checksum()) RecordComputedChecksum(*inode->mutable_hsm()->mutable_object(), relocation.checksum());
  actions.Store();
  state.PutInode(*inode);
}

void ApplyLostChunk(ShardState& state, const pb::LostChunkList::Item& item) {
  std::optional<pb::Inode> inode = state.GetInode(item.chunk().fid());
  if (!inode || !IsArchivedAndClean(*inode) || !NamesObject(*inode, item.confirmed_object())) return;
  const bool is_partly_restored = inode->attributes().is_released();
  if (is_partly_restored && state.entry_version() < pb::COMMAND_VERSION_FORMAT_4) return;
  if (!state.Get(MakeKey(Table::kChunk, ChunkId::FromProto(item.chunk())))) return;
  FileActions actions(state, *inode);
  if (!is_partly_restored) {
    actions.EndAll(pb::IO_ERROR);  // A clean file has an archive only to get its second copy.
  } else if (actions.IsRunning()) {
    actions.FailAttempt(pb::CANCELED);  // The next attempt restores the whole file.
  }
  ReleaseContent(state, *inode);
  if (actions.action().restore_id() != 0) actions.UpdateReservation();
  actions.Store();
  state.PutInode(*inode);
}

void ForgetObject(ShardState& state, const pb::ObjectId& object) {
  std::optional<pb::Inode> inode = FindObjectOwner(state, object);
  if (!inode || inode->attributes().is_released()) return;
  RetireObject(state, *inode);
  state.PutInode(*inode);
}

}  // namespace

void ApplyCommand(ShardState& state, const pb::HsmCommand& command, pb::HsmResult& result) {
  // The lists of the other kinds are empty.
  for (const auto& item : command.claim().items()) ApplyClaim(state, command.claim().mover(), item, result);
  for (const auto& completion : command.complete().completions()) {
    ApplyCompletion(state, completion, command.restore_grace_ms());
  }
  for (const auto& object : command.finish_purges().objects()) RemovePurgeRecord(state, object);
  for (const auto& relocation : command.relocate().relocations()) ApplyRelocation(state, relocation);
  for (const auto& item : command.release_lost_files().items()) ApplyLostChunk(state, item);
  for (const auto& object : command.forget_objects().objects()) ForgetObject(state, object);
  const pb::ImportedLines& lines = command.record_imported_lines();
  for (const uint64_t line_hash : lines.line_hashes()) RecordImportedLine(state, lines.directory_hash(), line_hash);
  if (lines.has_owner()) state.Put(MakeImportedOwnerKey(lines.directory_hash()), lines.owner().SerializeAsString());
  if (command.has_advance_purge_clock_ns()) {
    state.mutable_uncounted_header().set_purge_clock_ns(state.header().purge_clock_ns() +
                                                        command.advance_purge_clock_ns());
  }
  ApplyPolicyCommand(state, command.policy());
}

}  // namespace firn::meta::hsm
