#include "meta/hsm/file_actions.h"

#include <algorithm>
#include <ranges>

#include "cluster/placement.h"
#include "common/command_rules.h"
#include "common/limits.h"
#include "common/sparse_map.h"
#include "meta/state/archive_state.h"
#include "meta/state/history.h"
#include "meta/state/layout.h"
#include "meta/state/pins.h"
#include "meta/state/policy_index.h"

namespace firn::meta::hsm {
namespace {

bool HasValidRuns(const pb::RestoredContent& content, const pb::Inode& inode) {
  if (content.chunk_size() == 0 || content.chunk_size() > kMaxChunkSize) return false;
  const uint64_t data_size = GetDataSize(inode.hsm().object());
  if (content.length() < std::min(inode.released_length(), data_size) || content.length() > data_size) return false;
  const uint64_t chunk_count = (content.length() + content.chunk_size() - 1) / content.chunk_size();
  uint64_t next_index = 0;
  for (const pb::RestoredContent::ChunkRun& run : content.runs()) {
    if (run.first_index() < next_index || run.first_index() > chunk_count) return false;
    if (run.count() > chunk_count - run.first_index()) return false;
    next_index = run.first_index() + run.count();
  }
  return true;
}

// The extents of a temporary file from the offset `begin` up to the inode's released_length.
struct RestoredRange {
  uint64_t begin = 0;
  std::vector<pb::Extent> extents;
};

// Covers the last chunks below released_length, enough for one step of the swap. No value if `content` does not match
// the inode's object.
std::optional<RestoredRange> BuildExtents(const ShardState& state, const pb::RestoredContent& content,
                                          const pb::Inode& inode) {
  if (!HasValidRuns(content, inode)) return std::nullopt;
  std::optional<SparseMap> map;
  if (inode.hsm().object().has_sparse()) {
    map = SparseMap::Decode(content.ranges(), inode.hsm().object().sparse());
    if (!map) return std::nullopt;
  }
  const auto is_needed = [&](uint64_t index) {
    const uint64_t offset = index * content.chunk_size();
    return (map ? map->GetFileOffset(offset) : offset) < inode.released_length();
  };
  RestoredRange range;
  pb::Extent extent;
  extent.mutable_chunk()->set_fid(inode.attributes().fid());
  extent.mutable_chunk()->set_epoch(inode.hsm().temporary_epoch());
  for (const pb::RestoredContent::ChunkRun& run : content.runs() | std::views::reverse) {
    const auto indexes = std::views::iota(run.first_index(), run.first_index() + run.count());
    for (uint64_t index = *std::ranges::partition_point(indexes, is_needed); index-- > run.first_index();) {
      if (range.extents.size() >= GetFillLimit(state)) {
        range.begin = range.extents.back().offset();
        break;
      }
      extent.set_offset(index * content.chunk_size());
      extent.set_length(std::min(content.chunk_size(), content.length() - extent.offset()));
      extent.mutable_chunk()->set_nonce(content.first_nonce() + index);
      if (rules::kExtentsHaveChunkLengths.AppliesTo(state.entry_version())) extent.set_chunk_length(extent.length());
      // One part beyond the limit tells FillReleasedRange where to stop.
      std::vector<pb::Extent> parts =
          map ? map->UnpackLastExtents(extent, inode.released_length(), GetFillLimit(state) + 1) : std::vector{extent};
      for (pb::Extent& part : parts | std::views::reverse) {
        if (part.offset() < inode.released_length()) range.extents.push_back(std::move(part));
      }
    }
  }
  std::ranges::reverse(range.extents);
  return range;
}

// An upper bound of the bytes that are only in the archive. It is not 0, because that stands for no waiting restore.
uint64_t GetMaxReleasedBytes(const pb::Inode& inode) {
  const uint64_t size = inode.attributes().size();
  return std::max<uint64_t>(1, std::min(inode.released_length(), size - std::min(size, inode.resident_bytes())));
}

void IncrementLayoutGeneration(pb::Inode& inode) {
  inode.mutable_attributes()->set_layout_generation(inode.attributes().layout_generation() + 1);
}

}  // namespace

FileActions::FileActions(ShardState& state, pb::Inode& inode)
    : state_(state), inode_(inode), fid_(inode.attributes().fid()) {
  if (inode.attributes().action() == pb::ACTION_NONE) return;
  std::optional<pb::Action> action = GetAction(state, fid_);
  FIRN_CHECK(action.has_value(), "fid {:#x} has no action record", fid_);
  action_ = std::move(*action);
  was_running_ = IsRunning();
  was_queued_ = !was_running_;
}

uint64_t FileActions::QueueRestore(uint32_t uid, RestoreCause cause) {
  action_.set_is_only_for_staging(cause == RestoreCause::kStaging &&
                                  (action_.restore_id() == 0 || action_.is_only_for_staging()));
  if (action_.restore_id() == 0) {
    AbandonAttempt();  // A running archive goes back to the queue, behind the restore.
    action_.set_restore_id(MakeActionId(GetUniqueEntryIndex(state_), pb::ACTION_RESTORE));
    action_.set_restore_uid(uid);
    action_.set_request_time_ms(ToEpochMilliseconds(state_.entry_time()));
    action_.set_size(inode_.hsm().object().size());
    UpdateReservation();
    *action_.mutable_locations() = inode_.hsm().object().locations();
    // Until its node has rebuilt it, the missing copy of an adopted object has the other's volume. Claims and
    // rejections name only the volume, and would mistake one for the other.
    auto& locations = *action_.mutable_locations();
    if (rules::kRestoresListEachVolumeOnce.AppliesTo(state_.entry_version()) && locations.size() > 1 &&
        locations[0].volume() == locations[1].volume()) {
      locations.RemoveLast();
    }
  }
  if (uid != action_.restore_uid() && rules::kRequestersMayCancel.AppliesTo(state_.entry_version()))
    action_.set_has_other_requester(true);
  if (cause == RestoreCause::kBlockedReader) action_.set_has_blocked_reader(true);
  return action_.restore_id();
}

bool FileActions::UpdateReservation() {
  const uint64_t unneeded_size = action_.size() - std::min(action_.size(), GetMaxReleasedBytes(inode_));
  if (!rules::kRestoreReservationsShrink.AppliesTo(state_.entry_version()) || unneeded_size == action_.unneeded_size())
    return false;
  action_.set_unneeded_size(unneeded_size);
  return true;
}

uint64_t FileActions::QueueArchive(uint32_t uid, const pb::HsmFile& file) {
  if (action_.archive_id() != 0) return action_.archive_id();
  action_.set_archive_id(MakeActionId(GetUniqueEntryIndex(state_), pb::ACTION_ARCHIVE));
  action_.set_archive_uid(uid);
  if (action_.restore_id() == 0) action_.set_request_time_ms(ToEpochMilliseconds(state_.entry_time()));
  action_.set_parent(file.parent());
  action_.set_name(file.name().substr(0, kMaxNameLength));
  if (inode_.attributes().is_released()) {
    QueueRestore(uid, RestoreCause::kRequest);
  } else {
    action_.set_size(inode_.attributes().size());
  }
  return action_.archive_id();
}

void FileActions::QueuePolicyArchive() {
  QueueArchive(inode_.attributes().uid(), inode_.tiering().name_hint());
  action_.set_is_by_policy(true);
}

pb::Claim FileActions::StartAttempt(NodeId mover) {
  action_.set_attempt(action_.attempt() + 1);
  action_.set_mover(mover);
  pb::Claim claim;
  *claim.mutable_attempt() = GetAttemptId();
  if (GetCurrentKind(action_) == pb::ACTION_ARCHIVE) {
    pb::Claim::Archive& archive = *claim.mutable_archive();
    *archive.mutable_attributes() = inode_.attributes();
    // The hint follows a rename while the request is queued.
    const pb::HsmFile& hint = inode_.tiering().name_hint();
    archive.set_parent(hint.parent() != 0 ? hint.parent() : action_.parent());
    archive.set_name(hint.parent() != 0 ? hint.name() : action_.name());
    return claim;
  }

  inode_.mutable_hsm()->set_temporary_epoch(state_.entry_index());
  state_.Put(MakeKey(Table::kTemporaryFile, fid_, state_.entry_index()), claim.attempt().SerializeAsString());
  state_.mutable_counters().set_temporary_files(state_.header().counters().temporary_files() + 1);
  pb::Claim::Restore& restore = *claim.mutable_restore();
  *restore.mutable_object() = GetObject(inode_);
  restore.set_released_length(inode_.released_length());
  restore.set_temporary_epoch(state_.entry_index());
  restore.set_has_blocked_reader(action_.has_blocked_reader());
  return claim;
}

void FileActions::CompleteRestore(const pb::RestoredContent& content) {
  std::optional<RestoredRange> range = BuildExtents(state_, content, inode_);
  if (GetCurrentKind(action_) != pb::ACTION_RESTORE || !range) {
    FailAttempt(pb::IO_ERROR);
    return;
  }
  if (content.placement_version() < state_.header().fenced_placement_version()) return FailAttempt(pb::CANCELED);
  if (content.has_computed_checksum()) {
    RecordComputedChecksum(*inode_.mutable_hsm()->mutable_object(), content.computed_checksum());
    // A rebuild has recorded another checksum since the claim. The next attempt verifies its copy against that one.
    if (inode_.hsm().object().checksum() != content.computed_checksum()) return FailAttempt(pb::CANCELED);
  }
  // A chunk that an earlier step has added is deleted once a change of the file removes its last extent.
  const auto may_be_deleted = [&](const pb::Extent& extent) {
    return extent.chunk().nonce() - content.first_nonce() >= action_.lowest_swapped_index() &&
           !state_.Get(MakeKey(Table::kChunk, ChunkId::FromProto(extent.chunk())));
  };
  if (action_.has_lowest_swapped_index() && std::ranges::any_of(range->extents, may_be_deleted)) {
    return FailAttempt(pb::CANCELED);
  }
  if (const auto chunk = FillReleasedRange(state_, inode_, std::move(range->extents), range->begin)) {
    const uint64_t index = chunk->nonce - content.first_nonce();
    action_.set_lowest_swapped_index(
        action_.has_lowest_swapped_index() ? std::min(index, action_.lowest_swapped_index()) : index);
  }
  if (inode_.released_length() != 0) return;  // The completion is applied again.
  FinishRestore(state_, inode_);
  // The restore has read one imported copy. An archive replaces the object by a verified copy on each node.
  if (IsArchivedAndClean(inode_) && NeedsOwnCopies(inode_)) QueueArchive(action_.restore_uid(), pb::HsmFile());
  ClearRestore();
}

void FileActions::CompleteArchive(const pb::ArchiveObject& object) {
  if (GetCurrentKind(action_) != pb::ACTION_ARCHIVE || GetFileSize(object) != inode_.attributes().size() ||
      object.locations().empty()) {
    FailAttempt(pb::IO_ERROR);
    return;
  }
  RetireObject(state_, inode_);
  // A change of content would have ended this attempt, so the object is of the current data_version.
  pb::HsmState& hsm = *inode_.mutable_hsm();
  hsm.set_archived_data_version(inode_.attributes().data_version());
  *hsm.mutable_object() = object;
  *hsm.mutable_object()->mutable_id() = GetAttemptId();
  hsm.mutable_object()->mutable_id()->clear_fid();

  pb::ShardCounters& counters = state_.mutable_counters();
  counters.set_archives_completed(counters.archives_completed() + 1);
  counters.set_archive_objects(counters.archive_objects() + 1);
  hsm.clear_archive_failure();
  action_.Clear();
}

void FileActions::RejectCopy(const pb::ArchiveLocation& location) {
  AbandonAttempt();
  // A copy that has been rebuilt elsewhere since the claim does not match, and stays.
  auto& locations = *action_.mutable_locations();
  const auto rejected = std::ranges::find_if(locations, [&](const pb::ArchiveLocation& candidate) {
    return candidate.volume() == location.volume() && candidate.offset() == location.offset();
  });
  if (rejected == locations.end()) return;
  locations.erase(rejected);
  if (locations.empty()) EndAll(pb::IO_ERROR);
}

void FileActions::FailAttempt(ErrorCode error) {
  AbandonAttempt();
  action_.set_last_error(error == pb::CANCELED ? pb::OK : error);
  if (error == pb::CANCELED || error == pb::UNAVAILABLE) return;
  action_.set_failure_count(action_.failure_count() + 1);
  if (action_.failure_count() < kMaxFailureCount) return;
  EndAll(error == pb::BUSY || error == pb::NO_SPACE || error == pb::FILE_TOO_LARGE ? error : pb::IO_ERROR);
}

void FileActions::EndUnneededRestore() {
  if (action_.restore_id() == 0) return;
  state_.mutable_counters().set_restores_cancelled(state_.header().counters().restores_cancelled() + 1);
  ClearRestore();
}

void FileActions::EndAll(ErrorCode error) {
  if (GetCurrentKind(action_) == pb::ACTION_NONE) return;
  AbandonAttempt();
  pb::HsmState& hsm = *inode_.mutable_hsm();
  pb::ShardCounters& counters = state_.mutable_counters();
  const int cancelled_count = error == pb::CANCELED || error == pb::STALE ? 1 : 0;
  if (cancelled_count == 0) state_.effects().failed_actions.emplace_back(fid_, GetCurrentKind(action_), error);
  if (action_.restore_id() != 0) {
    hsm.mutable_restore_failure()->set_action_id(action_.restore_id());
    hsm.mutable_restore_failure()->set_error(error);
    counters.set_restores_cancelled(counters.restores_cancelled() + cancelled_count);
    counters.set_restores_failed(counters.restores_failed() + 1 - cancelled_count);
    // Nothing else would release the steps of an unfinished swap. After IO_ERROR they may be all that is left.
    const bool is_partly_swapped = IsArchivedAndClean(inode_) && inode_.released_length() < inode_.attributes().size();
    if (is_partly_swapped && error != pb::IO_ERROR && error != pb::STALE &&
        rules::kAbortedRestoresReleaseTheirParts.AppliesTo(state_.entry_version()))
      ReleaseContent(state_, inode_);
  }
  if (action_.archive_id() != 0) {
    hsm.mutable_archive_failure()->set_action_id(action_.archive_id());
    hsm.mutable_archive_failure()->set_error(error);
    counters.set_archives_cancelled(counters.archives_cancelled() + cancelled_count);
    counters.set_archives_failed(counters.archives_failed() + 1 - cancelled_count);
  }
  action_.Clear();
}

void FileActions::RelocateCopy(const pb::ArchiveLocation& location, NodeId replaced_node) {
  auto& locations = *inode_.mutable_hsm()->mutable_object()->mutable_locations();
  ReplaceLocation(locations, location, replaced_node);
  // A node that was drained repacks copies whose locations no inode has. A claim could never use such a location.
  const bool is_surplus = std::ranges::count(locations, location.node(), &pb::ArchiveLocation::node) == 0;
  if (is_surplus && rules::kSurplusLocationsAreIgnored.AppliesTo(state_.entry_version())) return;
  if (action_.restore_id() == 0) return;
  // A restore that has rejected the copy on `replaced_node` no longer lists it, so `location` is added.
  const bool is_rejected = rules::kRelocationsRenewRejectedCopies.AppliesTo(state_.entry_version()) &&
                           std::ranges::count(action_.locations(), replaced_node, &pb::ArchiveLocation::node) == 0;
  ReplaceLocation(*action_.mutable_locations(), location, is_rejected ? 0 : replaced_node);
}

void FileActions::Store() {
  const pb::ActionKind kind = GetCurrentKind(action_);
  const bool exists = kind != pb::ACTION_NONE;
  if (!exists && !was_queued_ && !was_running_) return;
  inode_.mutable_attributes()->set_action(kind);
  if (exists) {
    state_.Put(MakeKey(Table::kAction, fid_), action_.SerializeAsString());
  } else {
    state_.Delete(MakeKey(Table::kAction, fid_));
  }
  pb::ShardCounters& counters = state_.mutable_counters();
  counters.set_actions_queued(counters.actions_queued() + int{exists && !IsRunning()} - int{was_queued_});
  counters.set_actions_running(counters.actions_running() + int{IsRunning()} - int{was_running_});
  state_.effects().changed_actions.push_back(fid_);
}

pb::ObjectId FileActions::GetAttemptId() const {
  return ObjectId{fid_, GetCurrentActionId(action_), action_.attempt()}.ToProto();
}

// Hands what the attempt may have written to the collectors. Chunks that a layout references by now are not garbage.
void FileActions::AbandonAttempt() {
  if (!IsRunning()) return;
  action_.set_mover(0);
  if (GetCurrentKind(action_) == pb::ACTION_ARCHIVE) {
    if (may_have_copies_) AddImmediatePurgeRecord(state_, GetAttemptId());
    return;
  }
  state_.Delete(MakeKey(Table::kTemporaryFile, fid_, inode_.hsm().temporary_epoch()));
  inode_.mutable_hsm()->clear_temporary_epoch();
  action_.clear_lowest_swapped_index();
  state_.mutable_counters().set_temporary_files(state_.header().counters().temporary_files() - 1);
}

// Leaves the archive, if there is one, as the queued action.
void FileActions::ClearRestore() {
  AbandonAttempt();
  action_.clear_restore_id();
  action_.clear_restore_uid();
  action_.clear_has_blocked_reader();
  action_.clear_has_other_requester();
  action_.clear_is_only_for_staging();
  action_.clear_locations();
  action_.clear_unneeded_size();
  action_.clear_failure_count();
  action_.clear_last_error();
  action_.set_size(inode_.attributes().size());
}

void ReplaceLocation(google::protobuf::RepeatedPtrField<pb::ArchiveLocation>& locations,
                     const pb::ArchiveLocation& location, NodeId replaced_node) {
  for (NodeId node : {location.node(), replaced_node}) {
    const auto existing = std::ranges::find(locations, node, &pb::ArchiveLocation::node);
    if (existing == locations.end()) continue;
    *existing = location;
    return;
  }
  // A node that reports a repair may have been replaced meanwhile.
  if (replaced_node == 0 && std::cmp_less(locations.size(), kArchiveCopyCount)) *locations.Add() = location;
}

void ReleaseContent(ShardState& state, pb::Inode& inode) {
  RemoveExtentsFrom(state, inode, 0);
  IncrementLayoutGeneration(inode);
  inode.set_released_length(inode.attributes().size());
  inode.mutable_attributes()->set_is_released(true);
  inode.mutable_attributes()->clear_append_count();
  inode.mutable_attributes()->clear_earlier_append_ranges();
  // Otherwise a repeated commit could reference a chunk whose removal this entry announces.
  inode.set_min_write_epoch(std::max(inode.min_write_epoch(), state.entry_index()));
}

ErrorCode ReleaseIfAllowed(ShardState& state, pb::Inode& inode, const pb::ReleaseCheck& check) {
  if ((inode.hsm_flags() & pb::HSM_NO_RELEASE) != 0) return pb::NOT_PERMITTED;
  if (IsStaged(state, inode)) return pb::STAGED;
  if (!IsArchivedAndClean(inode) || inode.attributes().action() == pb::ACTION_ARCHIVE) return pb::NOT_ARCHIVED;
  if (inode.hsm().object().is_checksum_computed()) return pb::NOT_ARCHIVED;
  if (check.error() != pb::OK) return check.error();
  if (!NamesObject(inode, check.confirmed_object())) return pb::NOT_ARCHIVED;
  ReleaseContent(state, inode);
  if (rules::kReleasesRemovePins.AppliesTo(state.entry_version()) &&
      !rules::kProtectionsAreKept.AppliesTo(state.entry_version()))
    RemovePins(inode, [](const pb::Pin&) { return true; });
  state.PutInode(inode);
  return pb::OK;
}

void FinishRestore(ShardState& state, pb::Inode& inode) {
  IncrementLayoutGeneration(inode);
  inode.clear_released_length();
  inode.mutable_hsm()->clear_restore_failure();
  inode.mutable_attributes()->set_is_released(false);
  state.mutable_counters().set_restores_completed(state.header().counters().restores_completed() + 1);
}

void RetireObject(ShardState& state, pb::Inode& inode) {
  if (!inode.hsm().has_object()) return;
  AddDelayedPurgeRecord(state, GetObject(inode));
  inode.mutable_hsm()->clear_object();
  inode.mutable_hsm()->clear_archived_data_version();
}

}  // namespace firn::meta::hsm
