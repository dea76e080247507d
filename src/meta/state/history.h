#pragma once

#include <string>

#include "meta/state/shard_state.h"
#include "proto/cluster.pb.h"

// The shard's record of its own history, against which the claims of storage nodes are checked. See docs/history.md.
namespace firn::meta {

void ApplyHistoryCommand(ShardState& state, const pb::HistoryCommand& command);

// Whether the shard has all the changes up to `position`.
bool ContainsPosition(const ShardState& state, const pb::HistoryPosition& position);

// Whether `claim` proves that the shard has lost changes, and no operator has accepted that.
bool IsConflicting(const ShardState& state, uint64_t applied_index, const pb::HistoryClaim& claim);

// Why the shard has halted, and what an operator can do.
std::string DescribeConflicts(const ShardState& state, const pb::ClusterMap& map);

// The id of the session that the entry at `index` opens. A mount can outlive a change of the metadata disks, and must
// not find another client's session, with its stored replies, under its own id.
uint64_t MakeSessionId(const ShardState& state, uint64_t index);

// The index of the entry being applied, made distinct from the indexes of every history that an operator has given up.
uint64_t GetUniqueEntryIndex(const ShardState& state);

}  // namespace firn::meta
