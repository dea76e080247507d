// The transitions that clients cause: archive, release, restore and cancel requests, writes and unlinks.
#include <sys/stat.h>

#include "common/command_rules.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "meta/hsm/file_actions.h"
#include "meta/hsm/transitions.h"
#include "meta/state/archive_state.h"
#include "meta/state/deletions.h"
#include "meta/state/pins.h"

namespace firn::meta::hsm {
namespace {

// A reader may cancel what nobody else has requested.
bool IsOnlyRequester(const ShardState& state, const pb::Credentials& caller, const pb::Attributes& attributes) {
  if (!rules::kRequestersMayCancel.AppliesTo(state.entry_version())) return false;
  const std::optional<pb::Action> action = GetAction(state, attributes.fid());
  if (!action) return HasAccess(caller, attributes, kReadAccess);
  return action->archive_id() == 0 && action->restore_uid() == caller.uid() && !action->has_other_requester();
}

ErrorCode CheckRequest(const ShardState& state, const pb::MutateCommand& command, const pb::Inode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  const pb::Hsm& request = command.mutation().hsm();
  const pb::Credentials& caller = command.caller();
  if (request.verb() == pb::HSM_CHANGE_FLAGS) return attributes.has_partitions() ? pb::WRONG_PARTITION : pb::OK;
  if (S_ISDIR(attributes.mode())) return pb::IS_DIRECTORY;
  if (!S_ISREG(attributes.mode())) return pb::INVALID_ARGUMENT;
  if (attributes.link_count() == 0) return pb::STALE;
  if (request.verb() == pb::HSM_UNPIN) return pb::OK;
  const bool is_allowed = request.verb() == pb::HSM_RESTORE
                              ? request.has_blocked_reader() || HasAccess(caller, attributes, kReadAccess)
                              : IsOwnerOrSuperuser(caller, attributes) || HasAccess(caller, attributes, kWriteAccess);
  if (!is_allowed && (request.verb() != pb::HSM_CANCEL || !IsOnlyRequester(state, caller, attributes)))
    return pb::ACCESS_DENIED;
  const bool is_excluded = request.verb() == pb::HSM_ARCHIVE && (inode.hsm_flags() & pb::HSM_NO_ARCHIVE) != 0;
  return is_excluded && !IsArchivedAndClean(inode) ? pb::NOT_PERMITTED : pb::OK;
}

uint64_t RequestArchive(ShardState& state, pb::Inode& inode, uint32_t uid, const pb::HsmFile& file) {
  if (IsArchivedAndClean(inode) && !NeedsOwnCopies(inode)) return 0;
  FileActions actions(state, inode);
  OfferNameHint(state, inode, file);
  const uint64_t action_id = actions.QueueArchive(uid, file);
  actions.Store();
  state.PutInode(inode);
  return action_id;
}

// Returns false if the limits refuse the pin. The caller stores the inode.
bool RequestPin(const ShardState& state, pb::Inode& inode, const pb::MutateCommand& command, const pb::HsmFile& file) {
  const auto duration_ms = std::min<uint64_t>(file.pin_duration_ms(), ToMilliseconds(kMaxPinDuration));
  if (duration_ms != 0 && command.has_pin_limits()) {
    pb::Pin pin;
    pin.set_uid(command.caller().uid());
    pin.set_end_ms(ToEpochMilliseconds(state.entry_time()) + duration_ms);
    return AddPin(state, inode, pin, command.pin_limits()) == pb::OK;
  }
  ExtendGraceTime(state, inode, duration_ms);  // A pin in a stored entry without limits has no owner.
  return true;
}

void RequestUnpin(ShardState& state, pb::Inode& inode, const pb::Credentials& caller) {
  if (GetPinEnd(inode) == 0) return;
  RemovePins(inode, [&](const pb::Pin& pin) {
    return pin.stage_id() == 0 && (IsSuperuser(caller) || pin.uid() == caller.uid());
  });
  if (IsSuperuser(caller)) inode.mutable_tiering()->clear_grace_end_ms();
  state.PutInode(inode);
}

uint64_t RequestRestore(ShardState& state, pb::Inode& inode, uint32_t uid, const pb::HsmFile& file,
                        bool has_blocked_reader) {
  const bool is_use = RecordUseForExpiry(state, inode);
  if (!inode.attributes().is_released()) {
    if (is_use || file.pin_duration_ms() != 0) state.PutInode(inode);
    return 0;
  }
  const uint64_t action_id =
      StartRestore(state, inode, uid, file, has_blocked_reader ? RestoreCause::kBlockedReader : RestoreCause::kRequest);
  state.PutInode(inode);
  return action_id;
}

ErrorCode RequestRelease(ShardState& state, pb::Inode& inode, const pb::MutateCommand& command, int index) {
  if (inode.attributes().is_released()) {
    if (!IsArchivedAndClean(inode)) return pb::NOT_ARCHIVED;
    // Pins outlast a restore that has failed or was cancelled.
    if (!rules::kProtectionsAreKept.AppliesTo(state.entry_version()) &&
        (inode.attributes().action() == pb::ACTION_NONE ||
         rules::kReleasesUnpinDuringActions.AppliesTo(state.entry_version())))
      RequestUnpin(state, inode, pb::Credentials());
    return pb::OK;
  }
  if (index >= command.release_checks_size()) return pb::NOT_ARCHIVED;
  const pb::ReleaseCheck& check = command.release_checks(index);
  const ErrorCode error = ReleaseIfAllowed(state, inode, check);
  const bool awaits_rebuild =
      check.error() == pb::NOT_ARCHIVED && IsArchivedAndClean(inode) && NamesObject(inode, check.confirmed_object());
  return error == pb::NOT_ARCHIVED && awaits_rebuild ? pb::UNAVAILABLE : error;
}

void UnpinReleasedFile(ShardState& state, pb::Inode& inode, uint32_t uid) {
  if (!rules::kProtectionsAreKept.AppliesTo(state.entry_version()) || GetPinEnd(inode) == 0) return;
  RemovePinsForRelease(inode, uid);
  inode.mutable_tiering()->clear_grace_end_ms();
  state.PutInode(inode);
}

void RequestCancel(ShardState& state, pb::Inode& inode) {
  if (inode.attributes().action() == pb::ACTION_NONE) return;
  FileActions actions(state, inode);
  actions.EndAll(pb::CANCELED);
  actions.Store();
  state.PutInode(inode);
}

pb::ItemResult ApplyItem(ShardState& state, const pb::MutateCommand& command, int index) {
  const pb::Hsm& request = command.mutation().hsm();
  std::optional<pb::Inode> inode = state.GetInode(request.files(index).fid());
  pb::ItemResult result;
  result.set_error(inode ? CheckRequest(state, command, *inode) : pb::STALE);
  if (result.error() != pb::OK) return result;
  switch (request.verb()) {
    case pb::HSM_ARCHIVE:
      result.set_action_id(RequestArchive(state, *inode, command.caller().uid(), request.files(index)));
      // A skipped file counts as archived only if a node has confirmed a copy.
      if (result.action_id() == 0 && index < command.release_checks_size() &&
          NamesObject(*inode, command.release_checks(index).confirmed_object())) {
        result.set_error(command.release_checks(index).error());
      }
      break;
    case pb::HSM_RESTORE:
      if (!RequestPin(state, *inode, command, request.files(index))) {
        result.set_error(pb::PIN_LIMIT_EXCEEDED);
        break;
      }
      result.set_action_id(
          RequestRestore(state, *inode, command.caller().uid(), request.files(index), request.has_blocked_reader()));
      break;
    case pb::HSM_RELEASE:
      result.set_error(RequestRelease(state, *inode, command, index));
      if (result.error() == pb::OK) UnpinReleasedFile(state, *inode, command.caller().uid());
      break;
    case pb::HSM_CANCEL:
      RequestCancel(state, *inode);
      break;
    case pb::HSM_UNPIN:
      RequestUnpin(state, *inode, command.caller());
      break;
    case pb::HSM_CHANGE_FLAGS:
      result.set_error(ChangeFlags(state, command.caller(), command.pin_limits(), request.files(index), *inode));
      if (result.error() == pb::OK) state.PutInode(*inode);
      break;
    default:
      result.set_error(pb::INVALID_ARGUMENT);
  }
  return result;
}

}  // namespace

uint64_t StartRestore(ShardState& state, pb::Inode& inode, uint32_t uid, const pb::HsmFile& file, RestoreCause cause) {
  if (inode.released_length() == 0) {
    FinishRestore(state, inode);
    if (rules::kRestoredImportsAreArchived.AppliesTo(state.entry_version()) && IsArchivedAndClean(inode) &&
        NeedsOwnCopies(inode))
      RequestArchive(state, inode, uid, file);
    return 0;
  }
  FileActions actions(state, inode);
  OfferNameHint(state, inode, file);
  const uint64_t action_id = actions.QueueRestore(uid, cause);
  actions.Store();
  return action_id;
}

void UnpinFile(ShardState& state, Fid fid, FunctionRef<bool(const pb::Pin&)> predicate) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode) return;
  RemovePins(*inode, predicate);
  FileActions actions(state, *inode);
  if (inode->tiering().pins().empty() && actions.action().is_only_for_staging() && actions.action().archive_id() == 0) {
    actions.EndAll(pb::CANCELED);
    actions.Store();
  }
  state.PutInode(*inode);
}

ErrorCode ChangeFlags(const ShardState& state, const pb::Credentials& caller, const pb::PinLimits& pin_limits,
                      const pb::HsmFile& file, pb::Inode& inode) {
  if (!IsOwnerOrSuperuser(caller, inode.attributes())) return pb::ACCESS_DENIED;
  constexpr uint32_t kAllFlags = pb::HSM_NO_ARCHIVE | pb::HSM_NO_RELEASE;
  const uint32_t old_flags = inode.hsm_flags() & kAllFlags;
  const uint32_t new_flags = (old_flags | file.set_flags()) & ~file.clear_flags() & kAllFlags;
  uint32_t user_flags = FromUserFlags(inode.hsm_flags());
  if (IsSuperuser(caller) || !rules::kFlagsOfUsersAreTracked.AppliesTo(state.entry_version())) {
    user_flags &= ~file.set_flags();
  } else {
    if ((old_flags & ~user_flags & ~new_flags) != 0) return pb::NOT_PERMITTED;
    const uint32_t added_flags = new_flags & ~old_flags;
    if (added_flags != 0 && GetPinnedSize(inode) != 0 &&
        !FitsPinLimits(state, inode, inode.attributes().uid(), pin_limits)) {
      return pb::PIN_LIMIT_EXCEEDED;
    }
    user_flags |= added_flags;
  }
  const bool is_set_by_user = (!IsSuperuser(caller) && (file.set_flags() & pb::HSM_NO_ARCHIVE) != 0) ||
                              (inode.hsm_flags() & (pb::HSM_USER_NO_ARCHIVE | pb::HSM_FORMER_USER_NO_ARCHIVE)) != 0;
  const bool keeps_sparing = rules::kProtectionsAreKept.AppliesTo(state.entry_version()) && is_set_by_user &&
                             (new_flags & ~user_flags & pb::HSM_NO_ARCHIVE) != 0;
  inode.set_hsm_flags(new_flags | ToUserFlags(user_flags & new_flags) |
                      (keeps_sparing ? pb::HSM_FORMER_USER_NO_ARCHIVE : pb::HSM_NO_FLAG));
  return pb::OK;
}

void ApplyRequest(ShardState& state, const pb::MutateCommand& command, pb::MutateResponse& response) {
  for (int index = 0; index < command.mutation().hsm().files_size(); ++index) {
    *response.add_items() = ApplyItem(state, command, index);
  }
}

void HandleContentChange(ShardState& state, pb::Inode& inode) {
  if (inode.released_length() == 0) inode.mutable_attributes()->set_is_released(false);
  if (inode.attributes().link_count() == 0) RecordOrphanChange(state, inode);
  if (inode.attributes().action() == pb::ACTION_NONE) return;
  FileActions actions(state, inode);
  if (inode.attributes().action() == pb::ACTION_RESTORE) {
    if (!inode.attributes().is_released()) {
      actions.EndUnneededRestore();
    } else if (!actions.UpdateReservation()) {
      return;
    }
  } else {
    if (!actions.IsRunning()) return;
    actions.FailAttempt(pb::BUSY);
  }
  actions.Store();
}

void HandleLastUnlink(ShardState& state, pb::Inode& inode) {
  FileActions actions(state, inode);
  actions.EndAll(pb::STALE);
  actions.Store();
  RetireObject(state, inode);
}

}  // namespace firn::meta::hsm
