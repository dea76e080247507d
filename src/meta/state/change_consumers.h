#pragma once

#include "meta/state/shard_state.h"

// The registry of the change log's consumers, on the first shard.
namespace firn::meta {

inline constexpr int kMaxChangeConsumerCount = 32;
inline constexpr uint64_t kDefaultChangeLogLimit = uint64_t{4} << 30;

pb::ChangeConsumers ReadChangeConsumers(const ShardState& state);

// Fails with NOT_FOUND for an unknown name, STALE for the cursor of another registration, and NO_SPACE for too many.
ErrorCode ApplyChangeLogCommand(ShardState& state, const pb::ChangeLogCommand& command);

pb::ChangeLogSettings GetChangeLogSettings(const pb::ChangeConsumers& registry, ShardId shard);

}  // namespace firn::meta
