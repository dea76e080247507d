#pragma once

#include "meta/state/shard_state.h"

// A rollback of one shard can undo the change that has closed a directory, while other shards keep what was written
// below it since. So the position, which the witnesses store, counts such changes and names the last few.
// See journal/bugs/partial-rollback.md.
namespace firn::meta {

// In an element of a list of restricted directories, whose other bits are the FID.
inline constexpr uint64_t kExcludedOwnerBit = uint64_t{1} << 63;

inline Fid GetRestrictedFid(uint64_t element) { return element & ~kExcludedOwnerBit; }
inline bool MayHaveExcludedOwner(uint64_t element) { return (element & kExcludedOwnerBit) != 0; }

// For ShardState. Counts the change of a directory from `before` to `after` if it may keep a user out.
void RecordRestriction(ShardState& state, const pb::Attributes& before, const pb::Attributes& after);

// Adds to `recovery` the restrictions that the claims of the shard's conflicts have, and its own position lacks.
void FindLostRestrictions(const ShardState& state, pb::RecoveryState& recovery);

}  // namespace firn::meta
