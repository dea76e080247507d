#pragma once

#include <string>

#include "common/generation.h"
#include "meta/state/shard_state.h"
#include "proto/cluster.pb.h"

// The shard's record of its own history, for checking the claims of storage nodes. See journal/metadata-history.md.
namespace firn::meta {

void ApplyHistoryCommand(ShardState& state, const pb::HistoryCommand& command);

// Gives up the changes that the storage nodes have seen and the shard lacks. The new generation exceeds theirs and
// `min_generation`.
void AcceptHistory(ShardState& state, uint32_t min_generation = 0);

// Makes sure that neither `fid`, which a lost history has issued, nor its later FIDs are issued again.
void SkipFidsThrough(ShardState& state, Fid fid);

// Whether a restore or the acceptance of a rollback has begun and not ended.
bool IsRecovering(const ShardState& state);
bool IsHalted(const ShardState& state);

// After a restore or a rollback these are added to the shard's indexes and terms, because records, mounts and movers
// still have those of the lost log.
uint64_t GetIndexOffset(const ShardState& state);
uint64_t GetTermOffset(const ShardState& state);

// Whether the shard has all the changes up to `position`.
bool ContainsPosition(const ShardState& state, const pb::HistoryPosition& position);

// Whether `claim` proves that the shard has lost changes, and no operator has accepted that.
bool IsConflicting(const ShardState& state, uint64_t applied_index, const pb::HistoryClaim& claim);

// Why the shard has halted, and what an operator can do.
std::string DescribeHalt(const ShardState& state, const pb::ClusterMap& map);

// The id of the session that the entry at `index` opens. A mount can outlive a change of the metadata disks, and must
// not find another client's session, with its stored replies, under its own id.
uint64_t MakeSessionId(const ShardState& state, uint64_t index);

// Whether `epoch` was issued before the session was opened.
bool IsEpochBeforeSession(uint64_t epoch, uint64_t session_id);

// The index of the entry being applied, made distinct from the indexes of every history that an operator has given up.
uint64_t GetUniqueEntryIndex(const ShardState& state);

}  // namespace firn::meta
