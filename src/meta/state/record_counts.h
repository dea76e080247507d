#pragma once

#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "proto/backup.pb.h"

// An absent record means a hole, an absent name or garbage. So a copy of a shard's store is valid only if it has as
// many records as its header and its other records count.
namespace firn::meta {

void CountRecord(std::string_view key, std::string_view value, pb::RecordCounts& counts);
void AddRecordCounts(const pb::RecordCounts& counts, pb::RecordCounts& total);

// `counts` covers the whole store that has `stored_header`. Fails with CORRUPTED if records are missing.
Status VerifyRecordCounts(ShardId shard, std::string_view stored_header, const pb::RecordCounts& counts);

}  // namespace firn::meta
