// The transitions that the tiering policy proposes. Each item checks again what made the leader select it.
#include <algorithm>

#include "meta/hsm/file_actions.h"
#include "meta/hsm/transitions.h"
#include "meta/state/pins.h"

namespace firn::meta::hsm {
namespace {

// Has no value if the file has changed, been used, pinned or flagged, or got an action since its selection.
std::optional<pb::Inode> GetDueInode(const ShardState& state, Fid fid, bool is_archive, uint64_t cutoff_ms) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  const std::optional<PolicyKey> key = inode ? GetPolicyKey(*inode) : std::nullopt;
  if (!key || key->time_ms > cutoff_ms) return std::nullopt;
  if (is_archive ? key->queue != kArchiveQueue : !key->IsForRelease()) return std::nullopt;
  return inode;
}

void ApplyArchive(ShardState& state, Fid fid, uint64_t cutoff_ms) {
  std::optional<pb::Inode> inode = GetDueInode(state, fid, /*is_archive=*/true, cutoff_ms);
  if (!inode) return;
  FileActions actions(state, *inode);
  actions.QueuePolicyArchive();
  actions.Store();
  state.PutInode(*inode);
}

void ApplyRelease(ShardState& state, Fid fid, const pb::ReleaseCheck& check, const pb::PolicyCommand& command) {
  std::optional<pb::Inode> inode = GetDueInode(state, fid, /*is_archive=*/false, command.cutoff_ms());
  if (!inode) return;
  const ErrorCode error = ReleaseIfAllowed(state, *inode, check);
  if (error == pb::OK) {
    state.mutable_counters().set_policy_releases(state.header().counters().policy_releases() + 1);
  } else if (error == pb::NOT_ARCHIVED) {
    // Until its copy is rebuilt, the file would stay the first candidate.
    ExtendGraceTime(state, *inode, command.retry_delay_ms());
    if (inode->hsm().object().is_checksum_computed() && (inode->hsm_flags() & pb::HSM_NO_ARCHIVE) == 0) {
      // The archive that followed its restore has failed or was cancelled.
      FileActions actions(state, *inode);
      actions.QueuePolicyArchive();
      actions.Store();
    }
    state.PutInode(*inode);
  }
}

void RecordUse(ShardState& state, Fid fid) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode || inode->resident_bytes() == 0) return;
  inode->mutable_tiering()->set_use_time_ms(ToEpochMilliseconds(state.entry_time()));
  state.PutInode(*inode);
}

void RecordAccess(ShardState& state, const pb::PolicyCommand::Access& access) {
  std::optional<pb::Inode> inode = state.GetInode(access.fid());
  if (!inode) return;
  inode->mutable_attributes()->set_atime(access.time());
  if (inode->resident_bytes() != 0) inode->mutable_tiering()->set_use_time_ms(ToEpochMilliseconds(state.entry_time()));
  // The leader has notified the clients. A revocation would make readers wait for one that is silent.
  std::vector<pb::Lease> changed_leases = std::move(state.effects().changed_leases);
  state.PutInode(*inode);
  state.effects().changed_leases = std::move(changed_leases);
}

void RemoveExceededPin(ShardState& state, const pb::PolicyCommand::FilePin& exceeded) {
  UnpinFile(state, exceeded.fid(), [&](const pb::Pin& pin) { return pin.uid() == exceeded.uid(); });
}

void RemoveExpiredPins(ShardState& state, Fid fid) {
  UnpinFile(state, fid, [&](const pb::Pin& pin) { return pin.end_ms() <= ToEpochMilliseconds(state.entry_time()); });
}

void CorrectTimes(ShardState& state, Fid fid) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode || !inode->has_tiering()) return;
  const uint64_t now_ms = ToEpochMilliseconds(state.entry_time());
  pb::TieringState& tiering = *inode->mutable_tiering();
  tiering.set_change_time_ms(std::min(tiering.change_time_ms(), now_ms));
  tiering.set_use_time_ms(std::min(tiering.use_time_ms(), now_ms));
  tiering.set_grace_end_ms(std::min(tiering.grace_end_ms(), now_ms));
  state.PutInode(*inode);
}

void RefuseRestore(ShardState& state, const pb::ActionReference& restore, ErrorCode error) {
  std::optional<pb::Inode> inode = state.GetInode(restore.fid());
  if (!inode) return;
  FileActions actions(state, *inode);
  if (actions.IsRunning() || actions.action().restore_id() != restore.action_id()) return;
  actions.EndAll(error);
  actions.Store();
  state.PutInode(*inode);
}

}  // namespace

void ApplyPolicyCommand(ShardState& state, const pb::PolicyCommand& command) {
  for (const Fid fid : command.used_fids()) RecordUse(state, fid);
  for (const pb::PolicyCommand::Access& access : command.accesses()) RecordAccess(state, access);
  for (const pb::PolicyCommand::FilePin& pin : command.exceeded_pins()) RemoveExceededPin(state, pin);
  for (const Fid fid : command.expired_pin_fids()) RemoveExpiredPins(state, fid);
  for (const Fid fid : command.future_fids()) CorrectTimes(state, fid);
  for (const Fid fid : command.archive_fids()) ApplyArchive(state, fid, command.cutoff_ms());
  for (int index = 0; index < std::min(command.release().files_size(), command.release_checks_size()); ++index) {
    ApplyRelease(state, command.release().files(index).fid(), command.release_checks(index), command);
  }
  for (const pb::ActionReference& restore : command.refused_restores()) RefuseRestore(state, restore, pb::NO_SPACE);
  for (const pb::ActionReference& restore : command.unreadable_restores()) RefuseRestore(state, restore, pb::IO_ERROR);
}

}  // namespace firn::meta::hsm
