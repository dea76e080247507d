#pragma once

#include "meta/state/shard_state.h"

// The shard's part of the change log. A change is recorded by the shard of its inode, in the batch that makes it.
// Table::kNameChange indexes the records that add or remove a name of an existing inode, from which a reader finds the
// paths of earlier times. See journal/change-log.md.
namespace firn::meta {

inline bool IsChangeLogEnabled(const ShardState& state) { return state.header().change_log().settings().is_enabled(); }

// Records a change of the current entry, by its ChangeAuthor. Does nothing while the log is disabled.
void LogChange(ShardState& state, pb::ChangeRecord::Type type, Fid fid);
void LogCreation(ShardState& state, Fid fid, Fid partition, const std::string& name);
// For ShardState::PutInode: records a write, an archive, a release, a restore or a change of flags.
void LogInodeChange(ShardState& state, const pb::Inode& previous, const pb::Inode& inode);

// Gives `record` its position and time. A transaction does so at its check, so that it precedes every change that
// follows its acknowledgement.
void ReserveChange(ShardState& state, pb::ChangeRecord& record);
// Reserves a position first, unless `record` has one.
void AppendChange(ShardState& state, pb::ChangeRecord record);

// Every consumer gets a gap that ends now.
void MarkChangeLogGap(ShardState& state);
// After the restore of a backup or a rollback, whose changes have no records.
void RestartChangeLog(ShardState& state);

void ConfigureChangeLog(ShardState& state, const pb::ChangeLogSettings& settings);
// A shard that was added after the registration starts its log with its first transaction, if that comes first.
void EnableNewChangeLog(ShardState& state);

bool NeedsTrimming(const pb::ChangeLogState& log, uint64_t max_bytes);
void TrimChangeLog(ShardState& state, uint64_t max_bytes);

// Visits the records in (after_sequence, end_sequence] until the visitor returns false.
void ScanChanges(const ShardState& state, uint64_t after_sequence, uint64_t end_sequence,
                 FunctionRef<bool(pb::ChangeRecord&)> visitor);
// The same for the indexed records of `fid`.
void ScanNameChanges(const ShardState& state, Fid fid, uint64_t after_sequence,
                     FunctionRef<bool(pb::ChangeRecord&)> visitor);

}  // namespace firn::meta
