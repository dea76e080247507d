#pragma once

#include <optional>
#include <string>

#include "common/result.h"
#include "meta/state/archive_state.h"
#include "meta/state/shard_state.h"

// The coordinator's stored records; docs/reference/formats.md lists them.
namespace firn::meta::hsm {

// ---- Archive objects

// The object that `inode` names. Requires inode.hsm().has_object(). After an undelete its id has an earlier FID.
pb::ArchiveObject GetObject(const pb::Inode& inode);
bool NamesObject(const pb::Inode& inode, const pb::ObjectId& object);

using meta::NeedsOwnCopies;

// Stores `checksum`, which was computed from a copy, if the object was imported without one and still has none.
void RecordComputedChecksum(pb::ArchiveObject& object, uint64_t checksum);

// ---- Actions

enum class RestoreCause : uint8_t { kRequest, kBlockedReader, kStaging };

// One entry can queue both actions of a file, so the lowest bit of an id is its kind.
constexpr uint64_t MakeActionId(uint64_t entry_index, pb::ActionKind kind) {
  return entry_index * 2 + (kind == pb::ACTION_RESTORE ? 1 : 0);
}
constexpr bool IsRestoreId(uint64_t action_id) { return action_id % 2 == 1; }

std::optional<pb::Action> GetAction(const ShardState& state, Fid fid);

// Of the action that runs first.
pb::ActionKind GetCurrentKind(const pb::Action& action);
uint64_t GetCurrentActionId(const pb::Action& action);

// True if `attempt` is running, according to the `action` of its file.
bool IsCurrentAttempt(const pb::Action& action, const pb::ObjectId& attempt);
bool IsAttemptRunning(const ShardState& state, const pb::ObjectId& attempt);

// How `action` has ended, as in pb::ActionOutcome, or no value while it is queued or running. If a later action of its
// kind has ended too, that one's outcome counts.
std::optional<ErrorCode> GetOutcome(const ShardState& state, const pb::ActionReference& action);

// ---- Purge records

// Each queue is in log order, so its due records are a prefix.
enum class PurgeQueue : uint8_t {
  kImmediate = 0,  // Objects of abandoned attempts.
  kDelayed = 1,    // Objects that an inode has named. They are kept for purge_delay.
};

std::string GetPurgeQueuePrefix(PurgeQueue queue);
void AddImmediatePurgeRecord(ShardState& state, const pb::ObjectId& object);
void AddDelayedPurgeRecord(ShardState& state, const pb::ArchiveObject& object);
bool HasPurgeRecord(const ShardState& state, const pb::ObjectId& object);
// Does nothing if `object` has no record.
void RemovePurgeRecord(ShardState& state, const pb::ObjectId& object);

}  // namespace firn::meta::hsm
