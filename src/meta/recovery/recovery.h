#pragma once

#include "meta/txn/intent_table.h"

// The transitions by which `firn backup restore` and `firn accept-history` rebuild a shard. Deterministic; see
// journal/backup.md.
namespace firn::meta {

// Whether the shard has nothing that a restore would replace.
bool IsEmptyShard(const ShardState& state);

// The intents that `command` ends, which the state machine does as in any other entry.
std::vector<pb::FinishIntent> ListFinishedIntents(const ShardState& state, const pb::RecoveryCommand& command);

// Adds to `batch` the changes that bypass `state`, because no counter or index may be derived from them again. If it
// returns true, what is kept in memory must be loaded again after the entry.
bool ApplyRecoveryCommand(ShardState& state, IntentTable& intents, const pb::RecoveryCommand& command,
                          WriteBatch& batch, pb::CommandResult& result);

// ---- In files.cc

// Whether `object` was archived after the backup, and after the object that its file names. A rollback takes it only
// for a file whose content is gone.
bool IsNewerObject(const ShardState& state, const pb::ObjectId& object);

void AdoptObject(ShardState& state, const pb::RecoveryCommand::Adoption& adoption);
// Also gives the file's actions new ids, because the lost history has used up their attempts.
void ApplyObjectCheck(ShardState& state, const pb::RecoveryCommand::ObjectCheck& check);
// Does nothing unless the file is deleted in the backup, and still has its archive object.
void RepeatUndelete(ShardState& state, const pb::UndeleteMark& mark);
void RelocateDeletedObject(ShardState& state, const pb::ArchiveObject& moved);
void ApplyExtentRelocation(ShardState& state, const pb::RecoveryCommand::ExtentRelocation& relocation);
void HandleLostChunks(ShardState& state, Fid fid, bool has_surviving_data);
// Does the same for each file that still needs one of `chunks`. All its other chunks count as stored.
void HandleLostChunks(ShardState& state, const google::protobuf::RepeatedPtrField<pb::ChunkId>& chunks);
void PutFinding(ShardState& state, const pb::RecoveryFinding& finding);
// Keeps an earlier finding of the same FID.
void AddFinding(ShardState& state, const pb::RecoveryFinding& finding);
void RecordFindingName(ShardState& state, const pb::RecoveryName& name);
void HandleRemovedNames(ShardState& state, Fid fid);
void HandleAddedName(ShardState& state, const pb::RecoveryName& name);
void RelinkInode(ShardState& state, const pb::RecoveryCommand::Relink& relink);

inline std::string MakeFindingKey(Fid fid) { return MakeKey(Table::kFinding, ~fid); }

// ---- In names.cc. The inodes of the files, which may be on other shards, do not change.

void RemoveName(ShardState& state, const pb::RecoveryName& name);
// Never replaces a name. The result has no parent if `name` is invalid or taken, or its directory does not exist.
pb::RecoveryName AddName(ShardState& state, pb::RecoveryName name);
// Adds /lost+found/UID/PARENT/NAME or, where a part is taken, a variant of it.
void AddLostFoundName(ShardState& state, const pb::RecoveryName& name, pb::RecoveryResult& result);

// Creates this shard's partition from the template `creation`, or gives it that layout and those permissions.
void RestorePartition(ShardState& state, pb::Step::CreatePartition creation);
void DeleteEmptyPartition(ShardState& state, Fid partition);

}  // namespace firn::meta
