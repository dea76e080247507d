#pragma once

#include <optional>

#include "common/result.h"
#include "meta/state/shard_state.h"

// A shard's records of classes, and the conditions of expiry. No inode names its class. See journal/classes.md.
namespace firn::meta {

// The change_time_ms of a file whose class asks for its archive now.
inline constexpr uint64_t kExpeditedChangeTimeMs = 1;

pb::ClassRegistry ReadClassRegistry(const ShardState& state);
pb::ClassClock ReadClassClock(const ShardState& state);

// For a class with this period, an open is recorded unless the file has a recorded use of at most this age.
uint64_t GetUseResolutionMs(uint64_t period_ms);
// A file whose recorded use is this old has not been open for `period_ms`.
uint64_t GetMinUseAgeMs(uint64_t period_ms);
// The wall time of the last change or recorded open. No call can set it to a chosen value.
uint64_t GetRecordedUseMs(const pb::Inode& file);

// Whether the shard has had the epoch of `root` for `age_ms`.
bool IsEpochOlderThan(const pb::ClassClock& clock, const pb::ClassRoot& root, uint64_t age_ms);
// The files of the tree of `root` that were last used before this wall time are due. Has no value if none can be.
std::optional<uint64_t> GetExpiryCutoff(const ShardState& state, const pb::ClassRegistry& registry, Fid root);
// The conditions that the inode alone decides.
bool IsDueForExpiry(const ShardState& state, const pb::Inode& file, uint64_t cutoff_ms);

// Whether an applied class deletes files and forbids their archive.
bool HasExpiryWithoutArchives(const pb::ClassRegistry& registry);

// The class that is applied to `directory` itself, or that its deleted original had. Empty if there is none.
std::string GetDirectoryClass(const pb::ClassRegistry& registry, const pb::Attributes& directory);
// An undeleted directory whose original had a class that still exists. No walk enters it until `registry` has it.
bool AwaitsClass(const pb::ClassRegistry& registry, const pb::Attributes& directory);

// Notes in `inode`, whose link count is already updated, what expiry and undelete need to know about `change`.
void RecordLinkChangeForClasses(const ShardState& state, const pb::Step& change, pb::Inode& inode);

// These enclose the steps of `expiry`.
bool IsStillDue(const ShardState& state, const pb::ClassCommand::Expiry& expiry);
void RecordExpiredLinks(ShardState& state, const pb::ClassCommand::Expiry& expiry);

// For any command but an expiry.
ErrorCode ApplyClassCommand(ShardState& state, const pb::ClassCommand& command);

// After a restore or a rollback, which has lost recorded uses, every period starts again.
void RestartClasses(ShardState& state);

}  // namespace firn::meta
