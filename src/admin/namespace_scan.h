#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "admin/fsck_context.h"
#include "proto/meta_admin.pb.h"

namespace firn {

// Called for each page of a scan. The next page of the shard is requested once the task has ended.
using PageVisitor = std::function<Task<Status>(ShardId shard, const pb::ScanShardResponse& page)>;

// Scans `shards` concurrently. Returns false if one has failed, after it has added an error to the report.
Task<bool> ScanShards(FsckContext& context, std::vector<ShardId> shards, PageVisitor visitor);

// As ScanShards, for all shards and a visitor that does not wait.
Task<bool> ScanNamespace(FsckContext& context, std::function<void(const pb::ScanShardResponse& page)> visitor);

// A linearizable read. Returns no value if the inode does not exist.
Task<Result<std::optional<pb::Attributes>>> ReadInode(FsckContext& context, Fid fid);

void AddScanError(FsckContext& context, ShardId shard, const Status& error);

}  // namespace firn
