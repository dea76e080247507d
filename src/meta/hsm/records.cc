#include "meta/hsm/records.h"

#include "common/checksum.h"
#include "common/generation.h"
#include "meta/hsm/detached_objects.h"

namespace firn::meta::hsm {
namespace {

std::string MakePurgeIndexKey(const pb::ObjectId& object) {
  return MakeKey(Table::kPurgeByObject, object.fid(), object.action_id(), object.attempt());
}

Fid GetObjectFid(const pb::Inode& inode) {
  const Fid stored_fid = inode.hsm().object().id().fid();
  return stored_fid != 0 ? stored_fid : inode.attributes().fid();
}

void AddPurgeRecord(ShardState& state, PurgeQueue queue, const pb::ObjectId& object, pb::PurgeRecord record) {
  *record.mutable_object() = object;
  record.set_time(state.entry_time());
  record.set_purge_clock_ns(state.header().purge_clock_ns());
  std::string key = MakeKey(Table::kPurge, static_cast<uint8_t>(queue), state.entry_index(), object.fid(),
                            object.action_id(), object.attempt());
  state.Put(MakePurgeIndexKey(object), key);
  state.Put(std::move(key), record.SerializeAsString());
  pb::ShardCounters& counters = state.mutable_counters();
  counters.set_pending_purges(counters.pending_purges() + 1);
}

}  // namespace

pb::ArchiveObject GetObject(const pb::Inode& inode) {
  pb::ArchiveObject object = inode.hsm().object();
  object.mutable_id()->set_fid(GetObjectFid(inode));
  return object;
}

bool NamesObject(const pb::Inode& inode, const pb::ObjectId& object) {
  const pb::ObjectId& stored_id = inode.hsm().object().id();
  return inode.hsm().has_object() && GetObjectFid(inode) == object.fid() &&
         stored_id.action_id() == object.action_id() && stored_id.attempt() == object.attempt();
}

void RecordComputedChecksum(pb::ArchiveObject& object, uint64_t checksum) {
  if (object.id().action_id() != 0 || object.checksum() != kUnknownChecksum) return;
  object.set_checksum(checksum);
  object.set_is_checksum_computed(true);
}

std::optional<pb::Action> GetAction(const ShardState& state, Fid fid) {
  return state.GetRecord<pb::Action>(MakeKey(Table::kAction, fid));
}

pb::ActionKind GetCurrentKind(const pb::Action& action) {
  if (action.restore_id() != 0) return pb::ACTION_RESTORE;
  return action.archive_id() != 0 ? pb::ACTION_ARCHIVE : pb::ACTION_NONE;
}

uint64_t GetCurrentActionId(const pb::Action& action) {
  return action.restore_id() != 0 ? action.restore_id() : action.archive_id();
}

bool IsCurrentAttempt(const pb::Action& action, const pb::ObjectId& attempt) {
  return action.mover() != 0 && GetCurrentActionId(action) == attempt.action_id() &&
         action.attempt() == attempt.attempt();
}

bool IsAttemptRunning(const ShardState& state, const pb::ObjectId& attempt) {
  const std::optional<pb::Action> action = GetAction(state, attempt.fid());
  return action && IsCurrentAttempt(*action, attempt);
}

std::optional<ErrorCode> GetOutcome(const ShardState& state, const pb::ActionReference& action) {
  const std::optional<pb::Inode> inode = state.GetInode(action.fid());
  const bool is_restore = IsRestoreId(action.action_id());
  if (inode && inode->attributes().action() != pb::ACTION_NONE) {
    const pb::Action current = GetAction(state, action.fid()).value_or(pb::Action());
    if (action.action_id() == (is_restore ? current.restore_id() : current.archive_id())) return std::nullopt;
  }
  // A restore of the metadata, or a rollback, has dropped the action or given it a new id.
  if (GetEntryGeneration(action.action_id() / 2) < state.header().history().position().generation())
    return is_restore && inode && !inode->attributes().is_released() ? pb::OK : pb::UNAVAILABLE;
  if (!inode) return pb::STALE;
  const pb::ActionFailure& failure = is_restore ? inode->hsm().restore_failure() : inode->hsm().archive_failure();
  return failure.action_id() >= action.action_id() ? failure.error() : pb::OK;
}

std::string GetPurgeQueuePrefix(PurgeQueue queue) { return MakeKey(Table::kPurge, static_cast<uint8_t>(queue)); }

void AddImmediatePurgeRecord(ShardState& state, const pb::ObjectId& object) {
  AddPurgeRecord(state, PurgeQueue::kImmediate, object, {});
}

void AddDelayedPurgeRecord(ShardState& state, const pb::ArchiveObject& object) {
  pb::PurgeRecord record;
  if (rules::kInventoriesAreIndexed.AppliesTo(state.entry_version()) && !HasDeletedObject(state, object.id()))
    *record.mutable_retired_object() = object;
  AddPurgeRecord(state, PurgeQueue::kDelayed, object.id(), std::move(record));
}

bool HasPurgeRecord(const ShardState& state, const pb::ObjectId& object) {
  return state.Get(MakePurgeIndexKey(object)).has_value();
}

void RemovePurgeRecord(ShardState& state, const pb::ObjectId& object) {
  std::string index_key = MakePurgeIndexKey(object);
  std::optional<std::string> key = state.Get(index_key);
  if (!key) return;
  pb::ShardCounters& counters = state.mutable_counters();
  counters.set_pending_purges(counters.pending_purges() - 1);
  if (key->starts_with(GetPurgeQueuePrefix(PurgeQueue::kDelayed))) {
    counters.set_archive_objects(counters.archive_objects() - 1);
    if (std::string detached = MakeDetachedObjectKey(object); state.Get(detached)) state.Delete(std::move(detached));
  }
  state.Delete(std::move(*key));
  state.Delete(std::move(index_key));
}

}  // namespace firn::meta::hsm
