#pragma once

#include <optional>

#include "common/command_rules.h"
#include "meta/state/keys.h"

namespace firn::meta {

// What the mechanisms that cover all tables do with each.
struct TableTraits {
  // A restore loads it from the backup. Otherwise it describes the processes or the log of the lost history.
  bool is_restored = true;
  // From this rule on, a write counts as a change of the history, which then needs a witness. It is unset only if no
  // user can see the loss of a write, or the same entry always writes a table that counts.
  std::optional<rules::Rule> change_rule;
  // CountRecord reads it, so that a copy of a store is refused if it lacks such records on all replicas.
  bool is_counted = false;
};

// The switch has no default, so a new table does not compile without its traits.
constexpr TableTraits GetTableTraits(Table table) {
  switch (table) {
    case Table::kInode:
    case Table::kEntry:
      return {.change_rule = rules::kVisibleRecordsCountAsChanges, .is_counted = true};
    case Table::kXattrs:
    case Table::kQuota:
    case Table::kStage:
      return {.change_rule = rules::kVisibleRecordsCountAsChanges};
    case Table::kIntent:
      return {.change_rule = rules::kIntentsCountAsChanges};
    case Table::kDirectoryLayout:
    case Table::kChangeConsumers:
    case Table::kClassRegistry:
    case Table::kStageShare:
    case Table::kStageFile:
    case Table::kImportedLine:
      return {.change_rule = rules::kSettingsCountAsChanges};

    // These change together with an inode or a counter of the header.
    case Table::kExtent:
    case Table::kChunk:
    case Table::kGroupChunk:
    case Table::kDigest:
    case Table::kOrphan:
    case Table::kAction:
    case Table::kPurge:
    case Table::kDetachedObject:
      return {.is_counted = true};
    case Table::kOverflowParent:
    case Table::kUsage:
    case Table::kTemporaryFile:
    case Table::kPurgeByObject:
    case Table::kPolicy:
    case Table::kPinTotal:
    case Table::kReclamation:
    case Table::kChange:
    case Table::kNameChange:
    case Table::kDeletion:
    case Table::kDeletionQueue:
    case Table::kUserQueue:
    case Table::kLastLink:
    // The progress of background work, which is repeated after its loss.
    case Table::kLayoutCleanup:
    case Table::kPropagation:
    case Table::kUndeleteMark:
    case Table::kClassClock:
      return {};

    // The header of a backup arrives with a restore's first command.
    case Table::kHeader:
    case Table::kOutcomeHash:
    case Table::kBranch:
    case Table::kFinding:
    case Table::kChunkEvent:
    case Table::kRemovedChunk:
    case Table::kSession:
    case Table::kReply:
    case Table::kLock:
    case Table::kDecision:
      return {.is_restored = false};
  }
  return {};  // The first byte of the key is no table.
}

inline TableTraits GetTableTraits(std::string_view key) { return GetTableTraits(static_cast<Table>(key.front())); }

}  // namespace firn::meta
