#pragma once

#include <optional>
#include <string>

#include "meta/state/shard_state.h"

// The transitions of staging requests, in the registry and in each shard's share. Each can be repeated. See
// journal/staging.md.
namespace firn::meta::hsm {

inline constexpr size_t kMaxStagesPerUser = 4096;

inline std::string MakeStageRecordKey(uint32_t uid, std::string_view name) { return MakeKey(Table::kStage, uid, name); }

// The record with the uid, the name and the id of `key`, even if it has expired.
std::optional<pb::StageRecord> FindStageRecord(const ShardState& state, const pb::StageKey& key);

// TOO_MANY_LINKS stands for a limit on the number of requests, of one user or of one file.
ErrorCode ApplyStageCommand(ShardState& state, const pb::StageCommand& command);

}  // namespace firn::meta::hsm
